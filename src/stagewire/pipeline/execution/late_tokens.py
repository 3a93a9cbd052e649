"""Delivers the tokens whose samples were not ready when their micro-batch left the last stage."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any

from stagewire.pipeline.execution.forward_pass import WorkItem, record_samples
from stagewire.pipeline.execution.sequence import Sequence
from stagewire.pipeline.messages import EndReason, Token
from stagewire.pipeline.stage_messages import Batch

NO_BATCH_NUMBER = -1  # Stage 0 accepts the tokens of a micro-batch that it does not know.


def watch_late_samples(
    work: WorkItem, add_output: Callable[[WorkItem], None], fail_sequence: Callable[[str, EndReason], None]
) -> None:
    """Call this once `work` has been sent. Each token becomes an output of its own, which must pass the fence."""
    batch = Batch(work.batch.pipeline, work.batch.epoch, NO_BATCH_NUMBER, [])

    def handle_sample(sequence: Sequence, future: asyncio.Future[Any]) -> None:
        has_failed = future.cancelled() or future.exception() is not None
        if sequence.is_closed:
            return
        if has_failed:
            fail_sequence(sequence.spec.attempt_id, EndReason.MODEL_ERROR)
        else:
            tokens: list[Token] = []
            record_samples(sequence, future.result(), tokens)
            add_output(WorkItem(batch, [], None, 0, 0, 0, tokens=tokens))

    for sequence, future in work.late_samples:
        sequence.late_sample = future
        if sequence.is_closed:
            future.cancel()
        asyncio.wrap_future(future).add_done_callback(partial(handle_sample, sequence))
