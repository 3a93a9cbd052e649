"""The real model on a slow device. `[compute]` cannot provide one, because it applies only to the synthetic model."""

import time

from stagewire.model.llama.backend import TransformersBackend

PASS_DELAY_S = 0.04


class SlowBackend(TransformersBackend):
    def load_stage(self, stage_index):
        stage = super().load_stage(stage_index)
        forward = stage.forward

        def forward_slowly(*arguments):
            time.sleep(PASS_DELAY_S)
            forward(*arguments)

        stage.forward = forward_slowly
        return stage
