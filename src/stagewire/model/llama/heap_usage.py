"""The size of the C heap, in which llguidance keeps its states."""

import ctypes
import functools
from collections.abc import Callable

_FIELDS = ("arena", "ordblks", "smblks", "hblks", "hblkhd", "usmblks", "fsmblks", "uordblks", "fordblks", "keepcost")


class _Mallinfo2(ctypes.Structure):
    _fields_ = tuple((name, ctypes.c_size_t) for name in _FIELDS)


@functools.cache
def _load_mallinfo2() -> Callable[[], _Mallinfo2] | None:
    if function := getattr(ctypes.CDLL(None), "mallinfo2", None):
        function.restype = _Mallinfo2
    return function


def read_heap_bytes() -> int | None:
    """Return the allocated bytes of all threads, or None unless the allocator is that of glibc 2.33 or later."""
    if (mallinfo2 := _load_mallinfo2()) is None:
        return None
    usage = mallinfo2()
    return usage.uordblks + usage.hblkhd or None
