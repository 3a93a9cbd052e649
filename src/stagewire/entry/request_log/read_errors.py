"""Detects SQLite's failed reads, which it reports with the code of a damaged file.

The module `sqlite3` does not expose `sqlite3_system_errno`, so these functions use the calling thread's `errno`.
"""

import ctypes
import errno
import os
import sys

_READ_ERROR_NUMBERS = (errno.EIO, errno.ENXIO)

_get_errno_pointer = ctypes.PyDLL(None)["__error" if sys.platform == "darwin" else "__errno_location"]
_get_errno_pointer.restype = ctypes.POINTER(ctypes.c_int)


def clear_read_error() -> None:
    _get_errno_pointer()[0] = 0


def get_read_error() -> str | None:
    """Describe this thread's failed read since `clear_read_error`. Another failed system call may have hidden it."""
    error_number = _get_errno_pointer()[0]
    return os.strerror(error_number) if error_number in _READ_ERROR_NUMBERS else None
