"""Converts a request's output tokens to the text that its client receives."""

from stagewire.model.interface import BufferingDetokenizer, Detokenizer, SamplingParams


class OutputText:
    """`texts` has one element per token. An element never changes, so a possible stop string is held back."""

    def __init__(self, detokenizer: Detokenizer, sampling: SamplingParams) -> None:
        self.texts: list[str] = []
        self.is_stopped = False  # A stop string matched, or `error_message` is set.
        self.error_message: str | None = None  # The detokenizer failed, so the request must not complete.
        self._detokenizer = detokenizer
        self._stop_strings = [stop for stop in sampling.stop if stop]
        self._stop_start_index = sampling.stop_start_index
        self._last_index = sampling.max_tokens - 1
        self._held_text = ""

    def append_token(self, token_id: int) -> None:
        text = ""
        if not self.is_stopped:
            try:
                text = self._detokenizer.decode_token(token_id)
                if len(self.texts) == self._last_index:
                    text += self._get_pending_text()
            except Exception as error:
                self.error_message = f"The detokenizer raised {type(error).__name__} at token {len(self.texts)}."
                self.is_stopped = True
        self.texts.append(self._apply_stop_strings(text) if self._stop_strings and not self.is_stopped else text)

    def get_held_text(self) -> str:
        """Return the text that remains to be sent after an end of sequence."""
        if self.is_stopped or len(self.texts) > self._last_index:
            return ""
        text = self._held_text + self._get_pending_text()
        return text[: self._find_stop_string(text)]

    def _get_pending_text(self) -> str:
        detokenizer = self._detokenizer
        return detokenizer.get_pending_text() if isinstance(detokenizer, BufferingDetokenizer) else ""

    def _apply_stop_strings(self, token_text: str) -> str:
        text = self._held_text + token_text
        match_index = self._find_stop_string(text)
        self._held_text = ""
        if match_index is not None:
            self.is_stopped = True
            return text[:match_index]
        if len(self.texts) < self._last_index:
            for start in range(len(text)):
                suffix = text[start:]
                if any(stop.startswith(suffix) and stop != suffix for stop in self._stop_strings):
                    self._held_text = suffix
                    return text[:start]
        return text

    def _find_stop_string(self, text: str) -> int | None:
        """Return the index of the first stop string in `text` that ends after its prefix `_held_text`."""
        if len(self.texts) < self._stop_start_index:
            return None
        indexes = (text.find(stop, max(0, len(self._held_text) - len(stop) + 1)) for stop in self._stop_strings)
        return min((index for index in indexes if index >= 0), default=None)
