"""Samples the positions of a sequence's draft tokens in order, with the calls that single tokens would make."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Future

from stagewire.model.interface import Sample, SamplingState
from stagewire.model.llama.masks import SLOWEST_MASK_S
from stagewire.model.llama.sampling import TokenSampler
from stagewire.model.llama.token_weights import Logits


class Verification:
    """The sampler sees only sampled tokens, so no grammar or penalty needs a rollback.

    Accepted drafts are in `state.token_ids` until the result is ready. Ending early is always correct, because the next
    lap samples the next position. So an error is reported only for the first position, after all tokens before it.
    """

    def __init__(self, sampler: TokenSampler, state: SamplingState, draft_ids: Sequence[int]) -> None:
        self._sampler = sampler
        self._state = state
        self._draft_ids = draft_ids
        self._token_count = len(state.token_ids)
        self._samples: list[Sample] = []
        self._deadline = time.monotonic() + SLOWEST_MASK_S  # Slow masks must not withhold the earlier tokens.

    def sample_rows(self, rows: Iterator[Logits]) -> list[Sample] | Future[list[Sample]]:
        """`rows` has the logits of the last token and of each draft. It is not used after this call."""
        if (pending := self._sample_ready_rows(rows)) is None:
            return self._take_samples()
        result = Future[list[Sample]]()
        self._await_sample(pending, iter([row.copy() for row in rows]), result)
        return result

    def _sample_ready_rows(self, rows: Iterator[Logits]) -> Future[Sample] | None:
        """Return the sample that waits for its mask, or None once the samples are complete."""
        for logits in rows:
            try:
                sample = self._sampler.start_sample(self._state, logits)
            except Exception:
                if self._samples:
                    return None
                raise
            if isinstance(sample, Future):
                return sample
            if not self._add_sample(sample):
                break
        return None

    def _add_sample(self, sample: Sample) -> bool:
        """Return whether it equals its draft."""
        index = len(self._samples)
        self._samples.append(sample)
        if index == len(self._draft_ids) or sample.token_id != self._draft_ids[index]:
            return False
        self._state.token_ids.append(self._draft_ids[index])
        return True

    def _await_sample(self, pending: Future[Sample], rows: Iterator[Logits], result: Future[list[Sample]]) -> None:
        """`result` stays pending until it is complete, so that its cancellation reaches the mask."""

        def handle_sample(_: object) -> None:
            if pending.cancelled():
                return
            error = pending.exception()
            is_accepted = error is None and self._add_sample(pending.result())
            if is_accepted and time.monotonic() < self._deadline and (later := self._sample_ready_rows(rows)):
                self._await_sample(later, rows, result)
            elif result.set_running_or_notify_cancel():
                if self._samples:
                    result.set_result(self._take_samples())
                else:
                    result.set_exception(error)

        result.add_done_callback(lambda _: pending.cancel())
        pending.add_done_callback(handle_sample)

    def _take_samples(self) -> list[Sample]:
        del self._state.token_ids[self._token_count :]
        return self._samples
