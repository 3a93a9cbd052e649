"""The single-process run, which defines the correct output of a cluster."""

from collections.abc import Iterator, Sequence

import msgspec

from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
from stagewire.model.chat import OutputSyntax
from stagewire.model.interface import FinishReason, SamplingParams, SamplingState, wait_for_sample
from stagewire.model.output_parser import Delta, OutputParser
from stagewire.model.output_text import OutputText

_CHUNK_BYTES = 2**16  # Small enough for a chunk to stay in the CPU cache from the first stage to the last.


class ReferenceOutput(msgspec.Struct, frozen=True):
    token_ids: list[int]
    texts: list[str]  # One element per token.
    text: str  # All of `texts`, then any text that was held back at the end of the sequence.
    finish_reason: FinishReason
    logprobs: list[bytes] = []  # One element per token.
    withheld_counts: dict[int, int] = {}  # This field and the following ones are as in `OutputText`.
    omitted_indexes: set[int] = set()
    stop_string: str | None = None

    def parse_output(self, syntax: OutputSyntax) -> tuple[OutputParser, list[list[Delta]]]:
        """Return the parser after the whole output, and the deltas of each token and of the ending."""
        parser = OutputParser(syntax)
        counts = (self.withheld_counts.get(index, 0) for index in range(len(self.texts)))
        omissions = (index in self.omitted_indexes for index in range(len(self.texts)))
        deltas = list(map(parser.parse_token, self.token_ids, self.texts, counts, omissions))
        is_truncated = self.finish_reason != "stop" or self.stop_string is not None
        return parser, [*deltas, parser.parse_ending(self.text[sum(map(len, self.texts)) :], is_truncated=is_truncated)]


class ReferenceModel:
    """All stages of one model. An instance must not be used by two threads at once."""

    def __init__(self, config: ModelConfig) -> None:
        self.backend = create_backend(msgspec.structs.replace(config, draft=None))
        self.tokenizer = self.backend.load_tokenizer()
        self._stages = [self.backend.load_stage(stage_index) for stage_index in range(config.stage_count)]

    def generate(self, prompt_ids: Sequence[int], sampling: SamplingParams) -> ReferenceOutput:
        output = OutputText(self.tokenizer.create_detokenizer(), sampling)
        token_ids, logprobs = [], []
        for token_id, token_logprobs in self._generate_tokens(prompt_ids, sampling):
            token_ids.append(token_id)
            logprobs.append(token_logprobs)
            output.append_token(token_id)
            if output.error_message:
                raise RuntimeError(output.error_message)
            if output.is_stopped:
                break
        is_truncated = len(token_ids) == sampling.max_tokens and not output.is_stopped
        text = "".join(output.texts) + output.get_held_text()
        reason: FinishReason = "length" if is_truncated else "stop"
        return ReferenceOutput(
            token_ids,
            output.texts,
            text,
            reason,
            logprobs,
            output.withheld_counts,
            output.omitted_indexes,
            output.stop_string,
        )

    def _generate_tokens(self, prompt_ids: Sequence[int], sampling: SamplingParams) -> Iterator[tuple[int, bytes]]:
        if not prompt_ids:
            raise ValueError("prompt_ids is empty")
        activation_bytes = self.backend.activation_bytes
        chunk_positions = max(1, _CHUNK_BYTES // activation_bytes)
        steps = [(stage.forward, stage.create_cache(())) for stage in self._stages]
        pending_ids = prompt_ids
        state = SamplingState(sampling, list(prompt_ids), len(prompt_ids))
        for _ in range(sampling.max_tokens):
            for start in range(0, len(pending_ids), chunk_positions):
                activations = self._stages[0].embed_tokens(pending_ids[start : start + chunk_positions])
                for forward, cache in steps:
                    forward([cache], [len(activations) // activation_bytes], activations)
            sample = wait_for_sample(self._stages[-1].sample_tokens([state], [activations[-activation_bytes:]])[0])
            if (token_id := sample.token_id) is None:
                return
            yield token_id, sample.logprobs
            state.token_ids.append(token_id)
            pending_ids = [token_id]
