"""Converts a request's output tokens to the text that its client receives."""

from stagewire.model.interface import Detokenizer, SamplingParams


class OutputText:
    """`texts` has one element per token. An element never changes, so a possible stop string is held back."""

    def __init__(self, detokenizer: Detokenizer, sampling: SamplingParams) -> None:
        self.texts: list[str] = []
        self.is_stopped = False  # A stop string matched.
        self._detokenizer = detokenizer
        self._stop_strings = [stop for stop in sampling.stop if stop]
        self._max_tokens = sampling.max_tokens
        self._held_text = ""

    def append_token(self, token_id: int) -> None:
        text = self._detokenizer.decode_token(token_id)
        self.texts.append(self._apply_stop_strings(text) if self._stop_strings else text)

    def get_held_text(self) -> str:
        """Return the text that remains to be sent after an end of sequence."""
        return self._held_text

    def _apply_stop_strings(self, token_text: str) -> str:
        if self.is_stopped:
            return ""
        text, self._held_text = self._held_text + token_text, ""
        match_indexes = [index for stop in self._stop_strings if (index := text.find(stop)) >= 0]
        if match_indexes:
            self.is_stopped = True
            return text[: min(match_indexes)]
        if len(self.texts) + 1 < self._max_tokens:
            for start in range(len(text)):
                suffix = text[start:]
                if any(stop.startswith(suffix) for stop in self._stop_strings):
                    self._held_text = suffix
                    return text[:start]
        return text
