"""The parsed output of a request that can have reasoning, tool calls or logprobs."""

import hashlib
from collections.abc import Iterator

from stagewire.entry.requests.request_state import RequestState
from stagewire.model.chat import OutputSyntax
from stagewire.model.output_parser import Delta, OutputParser


class Answer:
    """Parses the tokens of `state` on demand, always from the first, so a resumed stream equals an unbroken one."""

    def __init__(self, state: RequestState, syntax: OutputSyntax) -> None:
        self.parser = OutputParser(syntax)
        self.items = self.parser.items
        self._state = state
        self._token_count = 0
        self._has_ended = False

    def parse_tokens(self, token_count: int) -> Iterator[tuple[int, list[Delta]]]:
        """Yield the index and the deltas of each token below `token_count` that has not been parsed."""
        while (index := self._token_count) < token_count:
            self._token_count += 1
            token_id, output = self._state.token_ids[index], self._state.output_text
            withheld_count, is_omitted = output.withheld_counts.get(index, 0), index in output.omitted_indexes
            yield index, self.parser.parse_token(token_id, self._state.texts[index], withheld_count, is_omitted)

    def parse_ending(self) -> list[Delta]:
        """Call this after all tokens are parsed. A second call returns nothing."""
        has_ended, self._has_ended = self._has_ended, True
        outcome, stop_string = self._state.outcome, self._state.output_text.stop_string
        is_truncated = outcome is None or outcome.finish_reason != "stop" or stop_string is not None
        return [] if has_ended else self.parser.parse_ending(self._state.final_text, is_truncated=is_truncated)

    def derive_call_id(self, item_index: int, prefix: str = "call_") -> str:
        return prefix + hashlib.sha256(f"{self._state.record.request_id}/{item_index}".encode()).hexdigest()[:24]
