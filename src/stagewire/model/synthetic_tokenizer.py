"""The vocabulary and the chat format of the synthetic model."""

from array import array
from collections.abc import Mapping, Sequence

from xxhash import xxh3_64_intdigest

from stagewire.model.chat import SegmentCache

_SYLLABLES = ("ba", "de", "fi", "go", "hu", "ka", "le", "mi", "no", "pu", "ra", "se", "ti", "vo", "zé", "波")
VOCABULARY_SIZE = len(_SYLLABLES) ** 3
_UNKNOWN_PIECE_ID_COUNT = 2**30
_MAX_PIECE_CHARACTERS = 8


class SyntheticTokenizer:
    vocabulary_size = VOCABULARY_SIZE + _UNKNOWN_PIECE_ID_COUNT  # Of prompts. An output has only the first ids.

    def __init__(self) -> None:
        words = [first + second + third for first in _SYLLABLES for second in _SYLLABLES for third in _SYLLABLES]
        self._token_ids = {word: token_id for token_id, word in enumerate(words)}
        self._token_texts = [" " + word for word in words]

    def encode_text(self, text: str) -> list[int]:
        pieces: list[str] = []
        for word in text.split():
            if len(word) <= _MAX_PIECE_CHARACTERS:
                pieces.append(word)
            else:
                starts = range(0, len(word), _MAX_PIECE_CHARACTERS)
                pieces += [word[start : start + _MAX_PIECE_CHARACTERS] for start in starts]
        known_ids = self._token_ids
        return [
            known_ids[piece]
            if piece in known_ids
            else VOCABULARY_SIZE + xxh3_64_intdigest(piece.encode()) % _UNKNOWN_PIECE_ID_COUNT
            for piece in pieces
        ]

    def encode_chat(self, messages: Sequence[Mapping[str, str]], cache: SegmentCache | None = None) -> list[int]:
        segments = [*(f"{message['role']}: {message['content']} " for message in messages), "assistant:"]
        if cache is None:
            return self.encode_text("".join(segments))
        token_ids = array("I")
        for index, packed_ids in enumerate(cache.find_segments(list(map(str.encode, segments)))):
            if packed_ids is None:
                cache.add_segment(index, packed_ids := array("I", self.encode_text(segments[index])).tobytes())
            token_ids.frombytes(packed_ids)
        return token_ids.tolist()

    def create_detokenizer(self) -> "SyntheticTokenizer":
        return self  # Every token is a whole word, so decoding needs no state.

    def decode_token(self, token_id: int) -> str:
        return self._token_texts[token_id]
