"""Reusable buffers for frames. A new `bytearray` would be zeroed first, and is less likely to be in the CPU's cache."""

from sys import getrefcount, version_info

from stagewire.transport.interface import Buffer

MIN_POOLED_BYTES = 2**14
MAX_POOLED_BYTES = 2**20 + 2**14
MAX_POOLED_COUNT = 8

_MIN_TAILROOM_BYTES = 512
_CAPACITY_MASK = 2**12 - 1  # Rounds capacities up, so that frames with different headers share a storage.


class _Storage(bytearray):
    __slots__ = ("payload_size",)
    payload_size: int  # No view that `split_buffer` returned covers the bytes from this offset on.


_pool: list[_Storage] = []
# The pool, the loop variable and, before Python 3.14, the argument of `getrefcount`. Any view adds a reference.
_UNUSED_REFERENCE_COUNT = 3 if version_info < (3, 14) else 2


def allocate_buffer(size: int) -> memoryview:
    """Return `size` writable bytes with arbitrary content. They are reused once no view of them remains."""
    if not MIN_POOLED_BYTES <= size <= MAX_POOLED_BYTES:
        return memoryview(bytearray(size))
    capacity = (size + _MIN_TAILROOM_BYTES) | _CAPACITY_MASK
    for storage in _pool:
        if getrefcount(storage) == _UNUSED_REFERENCE_COUNT and len(storage) == capacity:
            break
    else:
        storage = _Storage(capacity)
        _pool[:] = storage, *_pool[: MAX_POOLED_COUNT - 1]
    storage.payload_size = size
    return memoryview(storage)[:size]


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
