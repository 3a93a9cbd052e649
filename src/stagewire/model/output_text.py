"""Converts a request's output tokens to the text that its client receives."""

from stagewire.model.interface import BufferingDetokenizer, Detokenizer, SamplingParams

_FIRST_PLACEHOLDER = 0xD800  # Decoded text has no surrogates.


class OutputText:
    """`texts` has one element per token. An element never changes, so a possible stop string is held back."""

    def __init__(self, detokenizer: Detokenizer, sampling: SamplingParams) -> None:
        self.texts: list[str] = []
        # By token index: how many decoded characters, if any, are missing from `texts` up to that token.
        self.withheld_counts: dict[int, int] = {}
        self.omitted_indexes: set[int] = set()  # Of the special tokens, which add no text to any later token either.
        self.is_stopped = False  # A stop string matched, or `error_message` is set.
        self.error_message: str | None = None  # The detokenizer failed, so the request must not complete.
        self._detokenizer = detokenizer
        self._stop_strings = [stop for stop in sampling.stop if stop]
        # While stop strings are matched, one character stands for each special token that they spell.
        self._placeholders: dict[int, str] = {}
        variants = self._stop_strings
        for index, (token_id, text) in enumerate(sorted(sampling.stop_tokens, key=lambda item: -len(item[1]))):
            self._placeholders[token_id] = chr(_FIRST_PLACEHOLDER + index)
            variants = [stop.replace(text, self._placeholders[token_id]) for stop in variants]
        self._stop_strings += [stop for stop in variants if stop not in sampling.stop]
        self._stop_start_index = sampling.stop_start_index
        self._last_index = sampling.max_tokens - 1
        self._held_text = ""

    def append_token(self, token_id: int) -> None:
        text = ""
        if not self.is_stopped:
            try:
                text = self._decode_token(token_id) or self._placeholders.get(token_id, "")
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
        return self._remove_placeholders(text[: self._find_stop_string(text)])

    def _decode_token(self, token_id: int) -> str:
        text = self._detokenizer.decode_token(token_id)
        if not text and getattr(self._detokenizer, "is_token_omitted", False):
            self.omitted_indexes.add(len(self.texts))
        return text

    def _get_pending_text(self) -> str:
        detokenizer = self._detokenizer
        return detokenizer.get_pending_text() if isinstance(detokenizer, BufferingDetokenizer) else ""

    def _apply_stop_strings(self, token_text: str) -> str:
        text = self._held_text + token_text
        end = self._find_stop_string(text)
        if end is None:
            end = self._find_stop_prefix(text)
        else:
            self.is_stopped = True
        self._held_text = text[end:]
        if self._held_text:
            self.withheld_counts[len(self.texts)] = len(self._remove_placeholders(self._held_text))
        return self._remove_placeholders(text[:end])

    def _remove_placeholders(self, text: str) -> str:
        for placeholder in self._placeholders.values():
            text = text.replace(placeholder, "")
        return text

    def _find_stop_prefix(self, text: str) -> int:
        """Return the index of the longest suffix of `text` that a later token may extend to a stop string."""
        if len(self.texts) < self._last_index:
            for start in range(max(0, len(text) - max(map(len, self._stop_strings))), len(text)):
                suffix = text[start:]
                if any(stop.startswith(suffix) and stop != suffix for stop in self._stop_strings):
                    return start
        return len(text)

    def _find_stop_string(self, text: str) -> int | None:
        """Return the index of the first stop string in `text` that ends after its prefix `_held_text`."""
        if len(self.texts) < self._stop_start_index:
            return None
        indexes = (text.find(stop, max(0, len(self._held_text) - len(stop) + 1)) for stop in self._stop_strings)
        return min((index for index in indexes if index >= 0), default=None)
