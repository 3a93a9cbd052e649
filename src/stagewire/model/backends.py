"""Selects the model backend that the configuration names."""

import pkgutil

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.model.interface import ModelBackend

# `NAME@COMMIT`, for a model without `revision`. A node sets it when it restarts with the commit of its cluster.
COMMIT_VARIABLE = "STAGEWIRE_MODEL_COMMIT"
BUILTIN_BACKENDS = {
    "synthetic": "stagewire.model.synthetic:SyntheticBackend",
    "transformers": "stagewire.model.llama.backend:TransformersBackend",
}


def create_backend(config: ModelConfig) -> ModelBackend:
    """Call the factory that `config.backend` names: a built-in name, or `MODULE:FACTORY`."""
    factory_name = BUILTIN_BACKENDS.get(config.backend, config.backend)
    if ":" not in factory_name:
        raise UsageError(
            f"unknown model.backend {config.backend!r}: expected {', '.join(BUILTIN_BACKENDS)} or MODULE:FACTORY"
        )
    try:
        factory = pkgutil.resolve_name(factory_name)
    except (ImportError, AttributeError, ValueError) as error:
        hint = f"; install stagewire's {config.backend!r} extra" if config.backend in BUILTIN_BACKENDS else ""
        raise UsageError(f"cannot import model.backend {config.backend!r}: {error}{hint}") from error
    backend: ModelBackend = factory(config)
    return backend
