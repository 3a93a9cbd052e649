"""Backends with the synthetic model's fingerprint, for stage nodes that cannot serve."""

import threading

from stagewire.model.synthetic import SyntheticBackend


class LoadingBackend(SyntheticBackend):
    is_blocking = True

    def load_stage(self, *arguments, **options):
        threading.Event().wait()


class UnloadableBackend(SyntheticBackend):
    def load_stage(self, *arguments, **options):
        raise OSError("the weights are missing")
