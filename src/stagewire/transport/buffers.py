"""Reusable buffers for frames. A new `bytearray` would be zeroed first, and is less likely to be in the CPU's cache."""

import ctypes
from sys import getrefcount, version_info

from stagewire.transport.interface import Buffer

MIN_POOLED_BYTES = 2**14
MAX_POOLED_BYTES = 2**20 + 2**12
MAX_POOLED_COUNT = 16  # Of one size class.
MAX_CLASS_BYTES = 6 * 2**20
CACHE_LINE_BYTES = 64  # Vector instructions take up to 1.7 times as long on operands that straddle cache lines.

_HEADER_BYTES = MAX_POOLED_BYTES - 2**20  # By this much a frame may exceed the power of two of its size class.
_MIN_TAILROOM_BYTES = 512


class _Storage(bytearray):
    __slots__ = ("payload_size",)
    payload_size: int  # No view that `split_buffer` returned covers the bytes from this offset on.


_pools: list[list[_Storage]] = [[] for _ in range(MAX_POOLED_BYTES.bit_length())]  # By the exponent of the size class.
# The pool, the loop variable and, before Python 3.14, the argument of `getrefcount`. Any view adds a reference.
_UNUSED_REFERENCE_COUNT = 3 if version_info < (3, 14) else 2


def allocate_buffer(size: int) -> memoryview:
    """Return `size` writable bytes with arbitrary content. They are reused once no view of them remains."""
    if not MIN_POOLED_BYTES <= size <= MAX_POOLED_BYTES:
        return memoryview(bytearray(size))
    exponent = (size - _HEADER_BYTES - 1).bit_length()
    for storage in _pools[exponent]:
        if getrefcount(storage) == _UNUSED_REFERENCE_COUNT:
            break
    else:
        storage = _create_storage(exponent, size)
    storage.payload_size = size
    return memoryview(storage)[:size]


def allocate_aligned_buffer(size: int) -> memoryview:
    """Return `size` zero bytes that start at a cache line, from outside the pool."""
    return memoryview(_create_aligned_storage(size))[:size]


def _create_aligned_storage(size: int) -> _Storage:
    storage = _Storage(size + CACHE_LINE_BYTES)
    address = ctypes.addressof(ctypes.c_char.from_buffer(storage))
    del storage[: -address % CACHE_LINE_BYTES]  # This advances the start, and moves no byte.
    storage.payload_size = size
    return storage


def _create_storage(exponent: int, size: int) -> _Storage:
    pool, class_bytes = _pools[exponent], (1 << exponent) + _HEADER_BYTES
    is_pooled = len(pool) < min(MAX_POOLED_COUNT, MAX_CLASS_BYTES >> exponent)
    storage = _create_aligned_storage((class_bytes if is_pooled else size) + _MIN_TAILROOM_BYTES)
    if is_pooled:
        pool.append(storage)
    return storage


def split_buffer(buffer: memoryview, payload_size: int) -> tuple[memoryview, bytes]:
    """Return a view of the first `payload_size` bytes and a copy of the rest. The caller must then drop `buffer`."""
    if type(storage := buffer.obj) is _Storage:
        storage.payload_size = payload_size
    return buffer[:payload_size], buffer[payload_size:].tobytes()


def join_buffers(payload: Buffer, suffix: bytes) -> Buffer:
    """Return `payload + suffix`, valid until the next call. A whole payload from this module is not copied."""
    if type(payload) is memoryview and type(storage := payload.obj) is _Storage:
        payload_size = storage.payload_size
        size = payload_size + len(suffix)
        if len(payload) == payload_size and size <= len(storage):
            joined = memoryview(storage)[:size]
            joined[payload_size:] = suffix
            return joined
    return b"".join((payload, suffix))
