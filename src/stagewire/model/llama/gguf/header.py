"""Parses the metadata and the tensor list at the start of a GGUF file.

The gguf library's reader needs the whole file on disk, and takes seconds for a vocabulary.
"""

import hashlib
import math
import struct
from collections.abc import Iterator
from typing import Any

import msgspec
from gguf.constants import GGML_QUANT_SIZES, GGUF_DEFAULT_ALIGNMENT, GGMLQuantizationType, GGUFValueType

from stagewire.errors import UsageError

MAX_HEADER_BYTES = 2**28
_VERSIONS = (2, 3)
_MAX_DIMENSIONS = 4
_SCALAR_CODES = dict(zip([*range(8), 10, 11, 12], "BbHhIif?Qqd", strict=True))  # By `GGUFValueType`.
_LENGTH = struct.Struct("<Q")


class GgufTensor(msgspec.Struct, array_like=True):
    type_name: str
    shape: tuple[int, ...]  # With the contiguous dimension last.
    offset: int  # In the file.


class GgufHeader(msgspec.Struct):
    digest: str
    metadata: dict[str, Any]
    tensors: dict[str, GgufTensor]


class _Reader:
    def __init__(self, chunks: Iterator[bytes]) -> None:
        self.buffer = bytearray()
        self.offset = 0
        self._chunks = chunks

    def read_scalars(self, code: str, count: int) -> tuple[Any, ...]:
        start = self._advance(count * struct.calcsize(f"<{code}"))
        return struct.unpack_from(f"<{count}{code}", self.buffer, start)

    def read_scalar(self, code: str) -> Any:
        return self.read_scalars(code, 1)[0]

    def read_string(self) -> str:
        (length,) = _LENGTH.unpack_from(self.buffer, self._advance(_LENGTH.size))
        return self.buffer[self._advance(length) : self.offset].decode()

    def read_value(self) -> Any:
        value_type, count = self.read_scalar("I"), None
        if value_type == GGUFValueType.ARRAY:
            value_type, count = self.read_scalar("I"), self.read_scalar("Q")
        if value_type == GGUFValueType.STRING:
            return self.read_string() if count is None else [self.read_string() for _ in range(count)]
        if value_type not in _SCALAR_CODES:
            raise ValueError(f"its metadata has the unsupported value type {value_type}")
        code = _SCALAR_CODES[value_type]
        return self.read_scalar(code) if count is None else list(self.read_scalars(code, count))

    def _advance(self, byte_count: int) -> int:
        start, self.offset = self.offset, self.offset + byte_count
        while len(self.buffer) < self.offset:
            if self.offset > MAX_HEADER_BYTES:
                raise ValueError(f"its header is longer than {MAX_HEADER_BYTES} bytes")
            if (chunk := next(self._chunks, None)) is None:
                raise ValueError("it ends inside its header")
            self.buffer += chunk
        return start


def parse_header(chunks: Iterator[bytes], description: str) -> GgufHeader:
    """Consume only as many of a file's `chunks` as the header needs."""
    try:
        return _parse_header(_Reader(chunks))
    except ValueError as error:
        raise UsageError(f"cannot read {description}: {error}") from error


def compute_row_bytes(type_name: str, row_size: int) -> int:
    block_size, block_bytes = GGML_QUANT_SIZES[GGMLQuantizationType[type_name]]
    if row_size % block_size:
        raise ValueError(f"a {type_name} tensor has rows of {row_size} values, expected a multiple of {block_size}")
    return int(row_size // block_size * block_bytes)


def compute_tensor_bytes(tensor: GgufTensor) -> int:
    return math.prod(tensor.shape[:-1]) * compute_row_bytes(tensor.type_name, tensor.shape[-1])


def _parse_header(reader: _Reader) -> GgufHeader:
    if bytes(reader.read_scalars("B", 4)) != b"GGUF":
        raise ValueError("it is no GGUF file")
    if (version := reader.read_scalar("I")) not in _VERSIONS:
        raise ValueError(f"it has the GGUF version {version}, expected one of {_VERSIONS} in little-endian order")
    tensor_count, value_count = reader.read_scalars("Q", 2)
    metadata = {reader.read_string(): reader.read_value() for _ in range(value_count)}
    tensors = dict(_parse_tensor(reader) for _ in range(tensor_count))
    alignment = metadata.get("general.alignment", GGUF_DEFAULT_ALIGNMENT)
    if not isinstance(alignment, int) or alignment < 1:
        raise ValueError(f"it has general.alignment {alignment!r}")
    for tensor in tensors.values():
        tensor.offset += -(-reader.offset // alignment) * alignment
    return GgufHeader(hashlib.sha256(reader.buffer[: reader.offset]).hexdigest(), metadata, tensors)


def _parse_tensor(reader: _Reader) -> tuple[str, GgufTensor]:
    name, dimension_count = reader.read_string(), reader.read_scalar("I")
    if not 1 <= dimension_count <= _MAX_DIMENSIONS or 0 in (shape := reader.read_scalars("Q", dimension_count)[::-1]):
        raise ValueError(f"tensor {name} has no values, or more than {_MAX_DIMENSIONS} dimensions")
    if (type_number := reader.read_scalar("I")) not in GGML_QUANT_SIZES:
        raise ValueError(f"tensor {name} has the unsupported type number {type_number}")
    tensor = GgufTensor(GGMLQuantizationType(type_number).name, shape, reader.read_scalar("Q"))
    compute_tensor_bytes(tensor)
    return name, tensor
