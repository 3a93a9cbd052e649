"""Fills an empty kernel cache from several processes, because numba compiles one function at a time in each.

As a program, it takes the weight format and the features, and compiles those kernels that no other process does.
"""

import contextlib
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from subprocess import DEVNULL

from stagewire.model.llama.kernels import attention, packing, projections, quantization
from stagewire.model.llama.kernels.compiler import compile_function, create_cache_lock, is_cached
from stagewire.model.llama.load_monitor import count_cores
from stagewire.model.llama.weight_formats import MATRIX_FORMATS, WEIGHT_FORMATS, FloatFormat, MatrixFormat

MAX_PROCESS_COUNT = 6  # Each takes about 200 MiB.


@contextlib.contextmanager
def compile_in_parallel(weight_format: str, features: Sequence[str]) -> Iterator[None]:
    """Run the self-test inside. It waits for a kernel that another process compiles, and compiles any other itself."""
    missing_count = sum(not is_cached(kernel) for kernel in _list_slow_kernels(weight_format, features))
    process_count = min(missing_count, count_cores(), MAX_PROCESS_COUNT)
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError, NotImplementedError):
            if process_count > 1:
                stack.enter_context(create_cache_lock("processes").acquire(0))  # One stage of a machine starts them.
                for _ in range(process_count):
                    command = [sys.executable, "-P", "-m", __name__, weight_format, *features]
                    process = subprocess.Popen(command, stdin=DEVNULL, stdout=DEVNULL, stderr=DEVNULL)
                    stack.callback(stack.enter_context(process).kill)
        yield


def _list_slow_kernels(weight_format: str, features: Sequence[str]) -> list[Callable[..., None]]:
    """Return those that take a second or more to compile, the slowest first."""
    formats: list[MatrixFormat] = [item for item in WEIGHT_FORMATS[weight_format] if item]
    uses_floats = not formats or "experts" in features
    formats += [MATRIX_FORMATS[feature] for feature in features if feature in MATRIX_FORMATS]
    kernels: list[Callable[..., None]] = [attention.attend_segment, *(item.kernel for item in formats)]
    kernels.append(projections.store_projections)
    kernels.extend((packing.interleave_codes, quantization.quantize_strips) if formats else ())
    kernels += [item.kernel for item in MATRIX_FORMATS.values() if uses_floats and isinstance(item, FloatFormat)]
    return list(dict.fromkeys(kernels))


if __name__ == "__main__":
    for slow_kernel in _list_slow_kernels(sys.argv[1], sys.argv[2:]):
        with contextlib.suppress(TimeoutError), create_cache_lock(slow_kernel.__name__).acquire(0):
            compile_function(slow_kernel)
