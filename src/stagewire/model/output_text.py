"""Converts a request's output tokens to the text that its client receives."""

from typing import Literal

from stagewire.model.interface import BufferingDetokenizer, Detokenizer, SamplingParams

_FIRST_PLACEHOLDER = 0xD800  # Decoded text has no surrogates.
_SCALING_MESSAGE = (
    "The model wrote a number that the schema excludes, and only further digits or an exponent could make it valid. "
    "State the schema's `multipleOf` and bounds in the prompt."
)


class OutputText:
    """`texts` has one element per token. An element never changes, so a possible stop string is held back."""

    def __init__(self, detokenizer: Detokenizer, sampling: SamplingParams) -> None:
        self.texts: list[str] = []
        # By token index: how many decoded characters, if any, are missing from `texts` up to that token.
        self.withheld_counts: dict[int, int] = {}
        self.omitted_indexes: set[int] = set()  # Of the special tokens, which add no text to any later token either.
        self.is_stopped = False  # A stop string matched, or `error_message` is set.
        self.stop_string: str | None = None  # The one that matched.
        self.error_message: str | None = None  # The text is unusable, so the request must not complete.
        self._detokenizer = detokenizer
        self._stop_strings = {stop: stop for stop in sampling.stop if stop}  # Each spelling, with the request's.
        # While stop strings are matched, one character stands for each special token that they spell.
        self._placeholders: dict[int, str] = {}
        variants = self._stop_strings
        for index, (token_id, text) in enumerate(sorted(sampling.stop_tokens, key=lambda item: -len(item[1]))):
            self._placeholders[token_id] = chr(_FIRST_PLACEHOLDER + index)
            variants = {key.replace(text, self._placeholders[token_id]): stop for key, stop in variants.items()}
        self._stop_strings |= variants
        self._stop_start_index = sampling.stop_start_index
        self._last_index = sampling.max_tokens - 1
        self._forced_count = len(sampling.forced_token_ids)
        self._held_text = ""
        self._scaling_token_id = sampling.scaling_token_id
        reasoning_ids: tuple[int | None, int | None] = sampling.reasoning_token_ids or (None, None)
        self._reasoning_start_id, self._reasoning_end_id = reasoning_ids
        # Blank text may precede the reasoning, and newlines separate it from the answer.
        self._section: Literal["blank", "reasoning", "newlines", "answer"] = "answer"
        if sampling.reasoning_token_ids:
            self._section = "reasoning" if self._reasoning_start_id is None else "blank"
        self._blank_text = ""  # It is withheld until a token shows whether it belongs to the answer.

    def append_token(self, token_id: int) -> None:
        if len(self.texts) < self._forced_count:
            self.texts.append("")
            return
        text = ""
        if token_id == self._scaling_token_id and not self.is_stopped:
            self.error_message, self.is_stopped = _SCALING_MESSAGE, True
        if not self.is_stopped:
            try:
                text = self._decode_token(token_id) or self._placeholders.get(token_id, "")
                if len(self.texts) == self._last_index:
                    text += self._get_pending_text()
            except Exception as error:
                self.error_message = f"The detokenizer raised {type(error).__name__} at token {len(self.texts)}."
                self.is_stopped = True
        self.texts.append(self._release_text(token_id, text) if self._stop_strings and not self.is_stopped else text)

    def get_held_text(self) -> str:
        """Return the text that remains to be sent after an end of sequence."""
        if self.is_stopped or len(self.texts) > self._last_index:
            return ""
        text = self._blank_text + self._held_text + self._get_pending_text()
        return self._remove_placeholders(text[: self._find_stop_string(text)])

    def _decode_token(self, token_id: int) -> str:
        text = self._detokenizer.decode_token(token_id)
        if not text and getattr(self._detokenizer, "is_token_omitted", False):
            self.omitted_indexes.add(len(self.texts))
        return text

    def _get_pending_text(self) -> str:
        detokenizer = self._detokenizer
        return detokenizer.get_pending_text() if isinstance(detokenizer, BufferingDetokenizer) else ""

    def _release_text(self, token_id: int, text: str) -> str:
        """Stop strings apply to the answer. Only one that equals the reasoning's closing token ends the reasoning."""
        if self._section == "blank":
            if not text.strip(" \n") and token_id != self._reasoning_start_id and len(self.texts) < self._last_index:
                self._blank_text += text
                self.withheld_counts[len(self.texts)] = len(self._blank_text)
                return ""
            text, self._blank_text = self._blank_text + text, ""
            self._section = "reasoning" if token_id == self._reasoning_start_id else "answer"
        if self._section == "reasoning":
            if token_id == self._reasoning_end_id:
                self._section = "newlines"
            if self._section == "reasoning" or text not in self._stop_strings:
                return self._remove_placeholders(text)
        elif self._section == "newlines":
            answer = text.lstrip("\n")
            self._section = "answer" if answer else "newlines"
            return text.removesuffix(answer) + self._apply_stop_strings(answer)
        return self._apply_stop_strings(text)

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
        """Return the index of the first stop string in `text` that ends after its prefix `_held_text`.

        This sets `stop_string`.
        """
        if len(self.texts) < self._stop_start_index:
            return None
        held_count = len(self._held_text)
        matches = (
            (text.find(key, max(0, held_count - len(key) + 1)), stop) for key, stop in self._stop_strings.items()
        )
        index, self.stop_string = min((match for match in matches if match[0] >= 0), default=(None, None))
        return index
