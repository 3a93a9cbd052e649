"""Compiles kernels with numba, and caches the machine code for other processes."""

import contextlib
import ctypes
import functools
import hashlib
import os
import shutil
import sys
import typing
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated, Any, TypeVar, cast

import filelock
import llvmlite
import numba
from numba import types
from numba.core.compiler_lock import global_compiler_lock
from xxhash import xxh3_128_digest

from stagewire.model.llama.kernels.amx import HAS_AMX
from stagewire.model.llama.kernels.emitters import TARGET
from stagewire.model.llama.kernels.intrinsics import Pointer
from stagewire.model.llama.records import read_record, write_record

Float32Pointer = Annotated[Pointer, types.float32]
Int16Pointer = Annotated[Pointer, types.int16]
Int32Pointer = Annotated[Pointer, types.int32]
Int64Pointer = Annotated[Pointer, types.int64]
BytePointer = Annotated[Pointer, types.int8]

_Function = TypeVar("_Function", bound=Callable[..., Any])
_OPTIONS = {"error_model": "numpy", "_nrt": False}  # No exceptions and no allocation, so nothing needs the GIL.
LOCK_TIMEOUT_S = 10.0  # Twice the time that the slowest kernel takes to compile.
_CHECKSUMS_SUFFIX = ".checksums"
_blocked_directories: set[Path] = set()  # A paused process may hold their locks, so later kernels do not wait again.


def inline(function: _Function) -> _Function:
    """Make `function` callable from kernels, and only from them."""
    options = {"forceinline": True, "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(_Function, numba.njit(**options, **_OPTIONS)(function))


def convert_annotation(annotation: Any) -> Any:
    """Return the numba type of `int`, `float`, a NamedTuple, or `Annotated[Pointer, element_type]`."""
    if typing.get_origin(annotation) is Annotated:
        return types.CPointer(convert_annotation(annotation.__metadata__[0]))
    if hasattr(annotation, "_fields"):
        return types.BaseTuple.from_types(_convert_annotations(annotation), annotation)
    return {int: types.int64, float: types.float64}.get(annotation, annotation)


def compile_function(function: Callable[..., None]) -> int:
    """Return the address of a C function with the signature that the annotations of `function` give."""
    address: int = _compile_function(function).address
    return address


@functools.cache
def load_function(function: Callable[..., None]) -> Callable[..., None]:
    """Return a compiled `function` that Python can call, with an address for each pointer. It releases the GIL."""
    scalar_types: dict[Any, Any] = {types.int64: ctypes.c_int64, types.float64: ctypes.c_double}
    argument_types = [scalar_types.get(argument, ctypes.c_void_p) for argument in _convert_annotations(function)]
    return ctypes.CFUNCTYPE(None, *argument_types)(compile_function(function))


def _convert_annotations(owner: Any) -> list[Any]:
    return [convert_annotation(value) for name, value in owner.__annotations__.items() if name != "return"]


@functools.cache
def _compile_function(function: Callable[..., None]) -> Any:
    signature = types.void(*_convert_annotations(function))
    # An unusable cache costs only time: the directory may be read-only, full or locked, or a file unreadable.
    with contextlib.suppress(Exception), _lock_cache_entry(function.__name__) as directory:
        _delete_damaged_entry(directory)
        kernel = numba.cfunc(signature, cache=True, **_OPTIONS)(function)
        if not kernel.cache_hits:
            write_record(directory.with_suffix(_CHECKSUMS_SUFFIX), _compute_checksums(directory))
        return kernel
    return numba.cfunc(signature, **_OPTIONS)(function)


def _delete_damaged_entry(directory: Path) -> None:
    """numba runs whatever machine code its files have. Raises `OSError` if a damaged file remains."""
    with contextlib.suppress(OSError):
        if _compute_checksums(directory) == read_record(directory.with_suffix(_CHECKSUMS_SUFFIX), dict[str, bytes]):
            return
    if directory.exists():
        shutil.rmtree(directory)


def _compute_checksums(directory: Path) -> dict[str, bytes]:
    """numba creates one subdirectory for each installation of this package."""
    subdirectories = directory.iterdir()  # Unlike `glob`, it raises if a directory is unreadable.
    paths = (path for subdirectory in subdirectories for path in subdirectory.iterdir())
    return {str(path.relative_to(directory)): xxh3_128_digest(path.read_bytes()) for path in paths}


def get_cache_directory() -> Path:
    """numba's own key omits the files of the functions that a kernel calls."""
    root = os.environ.get("NUMBA_CACHE_DIR") or os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache"
    return Path(root, "stagewire", "kernels", _compute_build_digest())


@functools.cache
def _compute_build_digest() -> str:
    digest = hashlib.sha256(repr((TARGET, HAS_AMX, sys.version, numba.__version__, llvmlite.__version__)).encode())
    for path in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:16]


def is_cached(function: Callable[..., None]) -> bool:
    return (get_cache_directory() / f"{function.__name__}{_CHECKSUMS_SUFFIX}").exists()


def create_cache_lock(name: str) -> filelock.BaseFileLock:
    """The lock is reentrant. Raises `OSError`."""
    get_cache_directory().mkdir(parents=True, exist_ok=True)
    return filelock.FileLock(get_cache_directory() / f"{name}.lock", is_singleton=True)


@contextlib.contextmanager
def _lock_cache_entry(name: str) -> Iterator[Path]:
    """Direct numba to the directory of the kernels named `name`. While one process compiles, the others wait for it.

    numba's index of a function is unsafe with two writers. Its other locators would select unverified directories.
    """
    directory = get_cache_directory()
    try:
        lock = create_cache_lock(name).acquire(0 if directory in _blocked_directories else LOCK_TIMEOUT_S)
    except filelock.Timeout:
        _blocked_directories.add(directory)
        raise
    with lock, global_compiler_lock:
        config = numba.config
        previous_settings = config.CACHE_DIR, config.CACHE_LOCATOR_CLASSES
        config.CACHE_DIR, config.CACHE_LOCATOR_CLASSES = str(directory / name), "UserProvidedCacheLocator"
        try:
            yield directory / name
        finally:
            config.CACHE_DIR, config.CACHE_LOCATOR_CLASSES = previous_settings
