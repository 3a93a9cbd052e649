"""The compiled stage gives the same bits however it is run. Needs the extra `transformers`."""

import os
import platform
import random
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

pytest.importorskip("numba")

import filelock

from stagewire.errors import UsageError
from stagewire.model.llama import self_test
from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.kernels import compiler
from stagewire.model.llama.kernels.emitters import TARGET
from stagewire.model.llama.stage import LlamaStage
from tests.support.long_contexts import check_long_contexts
from tests.support.models import CONFIG_JSON, EXPERT_CHANGES

pytestmark = pytest.mark.extended

AVX2 = "+avx2,+fma,+f16c"
AVX512 = f"{AVX2},+avx512f,+avx512bw"
TOKEN_IDS = list(range(150))
EXPERT_MODELS = [pytest.param({"model_type": name, **changes}, id=name) for name, changes in EXPERT_CHANGES.items()]
INT8_SCRIPT = """
from stagewire.model.llama.self_test import check_arithmetic
check_arithmetic("int8", ["experts", "yarn"])
"""
SELF_TEST_SCRIPT = f"""{INT8_SCRIPT}
check_arithmetic("checkpoint", ["experts", "yarn"])
check_arithmetic("int4", ["experts", "Q4_K"])  # With int8, these have each code width and each kind of header.
from tests.support.long_contexts import check_long_contexts
check_long_contexts()
"""
# Only the products of integers depend on VNNI. These layouts have each code width.
INTEGER_SCRIPT = """
from stagewire.model.llama.self_test import FEATURE_DIGESTS, compute_feature_digest
assert all(compute_feature_digest("int8", name) == FEATURE_DIGESTS[name]["int8"] for name in ["Q8_0", "Q6_K", "Q4_0"])
"""
# The cache treats all kernels alike, and this one compiles quickly.
ROUNDING_SCRIPT = """
import numpy as np
from stagewire.model.llama.kernels.compiler import load_function
from stagewire.model.llama.kernels.weight_quantization import quantize_evenly
weights, codes, scale = np.ones(64, np.float32), np.zeros(64, np.uint8), np.zeros(1, np.int16)
load_function(quantize_evenly)(weights.ctypes.data, 1, 32, codes.ctypes.data, scale.ctypes.data)
assert codes.tolist() == [63] + [32] * 63
"""


@pytest.fixture(params=["checkpoint", "int8", "int4"])
def create_stage(request):
    def create(layer_indexes=range(6), thread_count=1, **changes):
        architecture = parse_architecture(CONFIG_JSON | changes)
        tensors = self_test.PseudorandomTensors()
        return LlamaStage(architecture, tensors, layer_indexes, None, request.param, thread_count)

    return create


def forward_tokens(stage, cache, token_ids):
    activations = stage.embed_tokens(token_ids)
    stage.forward([cache], [len(token_ids)], activations)
    return activations


def start_script(script, **variables):
    options = {"cwd": Path(__file__).parents[3], "env": os.environ | variables, "stdout": subprocess.PIPE}
    return subprocess.Popen([sys.executable, "-c", script], **options)


@pytest.mark.parametrize("chunk_size", [1, 2, 3, 5, 7, 16, 33])
@pytest.mark.parametrize("restored_count", [1, 5, 32, 47])
def test_replay_is_bit_identical_for_any_chunk_size(create_stage, chunk_size, restored_count):
    stage = create_stage()
    cache = stage.create_cache([])
    expected = forward_tokens(stage, cache, TOKEN_IDS)

    source = stage.create_cache([])
    forward_tokens(stage, source, TOKEN_IDS[:restored_count])
    blocks = [bytes(source.read_block(index)) for index in range(restored_count // 16)]
    rows = b"".join(source.read_rows(position, position + 1) for position in range(16 * len(blocks), restored_count))
    restored = stage.create_cache(blocks, rows)
    starts = range(restored_count, len(TOKEN_IDS), chunk_size)
    actual = b"".join(forward_tokens(stage, restored, TOKEN_IDS[start : start + chunk_size]) for start in starts)
    assert actual == bytes(expected[restored_count * 48 * 4 :])
    assert [restored.read_block(index) for index in range(9)] == [cache.read_block(index) for index in range(9)]


@pytest.mark.parametrize("thread_count", [1, 2, 7])
@pytest.mark.parametrize("changes", [{"num_key_value_heads": 1}, {"num_key_value_heads": 4}, *EXPERT_MODELS])
def test_result_is_independent_of_the_batch_and_the_threads(create_stage, thread_count, changes):
    alone = create_stage(**changes)
    stage, generator = create_stage(thread_count=thread_count, **changes), random.Random(0)
    cache_pairs = [(stage.create_cache([]), alone.create_cache([])) for _ in range(25)]
    for batch_size in [1, 2, 3, 4, 5, 6, 13, 25]:
        pairs = generator.sample(cache_pairs, batch_size)
        chunks = [generator.sample(range(1000), generator.choice([1, 1, 2, 30])) for _ in pairs]
        expected = [forward_tokens(alone, cache, chunk) for (_, cache), chunk in zip(pairs, chunks, strict=True)]
        activations = stage.embed_tokens([token_id for chunk in chunks for token_id in chunk])
        stage.forward([cache for cache, _ in pairs], list(map(len, chunks)), activations)
        assert activations == b"".join(expected)
        rows = [activation[-48 * 4 :] for activation in expected]
        expected_logits = [next(alone.compute_logits([row])).tobytes() for row in rows]
        assert [logits.tobytes() for logits in stage.compute_logits(rows)] == expected_logits


def test_result_is_independent_of_the_stage_boundaries(create_stage):
    whole, first, second = create_stage(), create_stage(range(1)), create_stage(range(1, 6))
    activations = forward_tokens(first, first.create_cache([]), [1, 2, 3])
    second.forward([second.create_cache([])], [3], activations)
    assert activations == forward_tokens(whole, whole.create_cache([]), [1, 2, 3])


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("changes", [{}, *EXPERT_MODELS])
def test_non_finite_activation_stays_visible_and_harms_no_other_sequence(create_stage, value, changes):
    stage = create_stage(**changes)
    expected = forward_tokens(stage, stage.create_cache([]), [1, 2, 3])
    activations = stage.embed_tokens([1, 1, 2, 3])
    np.frombuffer(activations, np.float32)[0] = value
    stage.forward([stage.create_cache([]), stage.create_cache([])], [1, 3], activations)
    assert not np.isfinite(next(stage.compute_logits([activations[: 48 * 4]]))).any()
    assert activations[48 * 4 :] == expected == forward_tokens(stage, stage.create_cache([]), [1, 2, 3])


def test_wrong_sizes_are_refused_before_a_kernel_runs(create_stage):
    stage = create_stage()
    with pytest.raises(ValueError, match="KV block has 3 bytes"):
        stage.create_cache([b"abc"])
    with pytest.raises(ValueError, match="257 positions"):
        forward_tokens(stage, stage.create_cache([]), [1] * 257)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="names x86 instruction sets")
@pytest.mark.parametrize("features", ["", AVX2, f"{AVX2},+avxvnni", AVX512, f"{AVX512},+avx512vnni"])
def test_self_test_digest_is_independent_of_the_instruction_set(features):
    if not set(re.findall(r"\+\w+", features)) <= set(TARGET[2].split(",")):
        pytest.skip("this CPU lacks the instructions")
    script = INTEGER_SCRIPT if "vnni" in features else SELF_TEST_SCRIPT
    with start_script(script, NUMBA_CPU_NAME="x86-64", NUMBA_CPU_FEATURES=features) as process:
        assert process.wait() == 0


def test_long_contexts_have_the_bits_of_earlier_releases():
    check_long_contexts()


@pytest.mark.parametrize("weight_format", self_test.ARITHMETIC_DIGESTS)
def test_self_test_passes_with_every_feature(weight_format):
    self_test.check_arithmetic(weight_format, list(self_test.FEATURE_DIGESTS))


def test_self_test_refuses_other_results(monkeypatch):
    monkeypatch.setitem(self_test.ARITHMETIC_DIGESTS, "int8", "other")
    with pytest.raises(UsageError, match="self-test"):
        self_test.check_arithmetic("int8")


def test_self_test_covers_the_experts(monkeypatch):
    monkeypatch.setitem(self_test.FEATURE_DIGESTS["experts"], "int8", "other")
    self_test.check_arithmetic("int8")
    with pytest.raises(UsageError, match="self-test"):
        self_test.check_arithmetic("int8", ["experts"])


def test_concurrent_processes_compile_once_and_survive_a_damaged_cache(tmp_path):
    variables = {"NUMBA_CACHE_DIR": str(tmp_path), "NUMBA_DEBUG_CACHE": "1"}
    processes = [start_script(INT8_SCRIPT, **variables) for _ in range(3)]
    output = b"".join(process.communicate()[0] for process in processes)
    assert [process.returncode for process in processes] == [0, 0, 0]
    assert output.count(b"data saved") == len(list(tmp_path.rglob("*.nbc"))) > 0
    for path in tmp_path.rglob("*.nbc"):
        path.write_bytes(b"")
    with start_script(ROUNDING_SCRIPT, NUMBA_CACHE_DIR=str(tmp_path)) as process:
        assert process.wait() == 0


def test_kernels_compile_without_a_writable_cache(tmp_path):
    (tmp_path / "file").touch()
    with start_script(ROUNDING_SCRIPT, NUMBA_CACHE_DIR=str(tmp_path / "file")) as process:
        assert process.wait() == 0


def test_locked_cache_delays_only_the_first_kernel(tmp_path, monkeypatch):
    def write_one(target: compiler.Int64Pointer) -> None:
        target[0] = 1

    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    with filelock.FileLock(compiler.create_cache_lock("write_one").lock_file):
        for timeout_s in (0.1, 3600):
            monkeypatch.setattr(compiler, "LOCK_TIMEOUT_S", timeout_s)
            assert compiler._compile_function.__wrapped__(write_one).address
    assert not list(tmp_path.rglob("*.nbc"))


@pytest.mark.parametrize("suffix", [".nbc", ".nbi", ".checksums"])
def test_cache_file_with_a_flipped_bit_is_compiled_again(tmp_path, suffix):
    def count_compilations():
        with start_script(ROUNDING_SCRIPT, NUMBA_CACHE_DIR=str(tmp_path), NUMBA_DEBUG_CACHE="1") as process:
            output = process.communicate()[0]
        assert process.returncode == 0
        return output.count(b"data saved")

    assert count_compilations() == 1
    [path] = tmp_path.rglob(f"*{suffix}")
    content = bytearray(path.read_bytes())
    content[content.find(b"\x7fELF") + 70] ^= 1  # In a data file, the machine code follows a header of 64 bytes.
    path.write_bytes(content)
    assert [count_compilations(), count_compilations()] == [1, 0]
