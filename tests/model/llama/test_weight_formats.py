"""Each matrix format multiplies correctly. Needs the extra `transformers`."""

import numpy as np
import pytest

pytest.importorskip("numba")

from stagewire.model.llama.families import parse_architecture
from stagewire.model.llama.feed_forward import StoredMatrix
from stagewire.model.llama.kernels.layouts import BLOCK_LAYOUTS
from stagewire.model.llama.self_test import PseudorandomTensors, generate_blocks, multiply_rows
from stagewire.model.llama.stage import LlamaStage
from stagewire.model.llama.weight_formats import MATRIX_FORMATS, WEIGHT_FORMATS, WeightFormat
from tests.support.models import CONFIG_JSON

pytestmark = pytest.mark.extended

ROW_COUNTS = [1, 2, 3, 4, 5, 6, 7, 16, 17, 50]


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


def generate_normal(*shape):
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


@pytest.mark.parametrize("name", BLOCK_LAYOUTS)
def test_blocks_are_multiplied_without_requantization(name):
    layout = BLOCK_LAYOUTS[name]
    blocks = generate_blocks(layout, 70, 3 * layout.block_size)
    inputs = np.random.default_rng(0).integers(-127, 128, (max(ROW_COUNTS), 3 * layout.block_size)).astype(np.float32)
    inputs[:, :: layout.group_size] = 127  # Rounding to 8 bits then changes no input.
    actual = multiply_rows(MATRIX_FORMATS[name], blocks, inputs)
    assert compute_relative_error(actual, inputs.astype(np.float64) @ blocks.dequantize().T) < 1e-6
    for row_count in ROW_COUNTS:
        assert multiply_rows(MATRIX_FORMATS[name], blocks, inputs[:row_count]).tobytes() == actual[:row_count].tobytes()


@pytest.mark.parametrize(("name", "max_error"), [("int8", 0.009), ("int6", 0.026), ("int4", 0.085)])
@pytest.mark.parametrize("magnitude", [1e-12, 1.0, 1e12])
def test_rounding_error_matches_the_number_of_bits(name, max_error, magnitude):
    weights, inputs = generate_normal(100, 1000) * np.float32(magnitude), generate_normal(50, 1000)
    actual = multiply_rows(MATRIX_FORMATS[name], weights, inputs)
    assert compute_relative_error(actual, inputs.astype(np.float64) @ weights.T) < max_error


@pytest.mark.parametrize("name", ["int8", "int6", "int4"])
def test_zero_weights_give_zeros_and_non_finite_weights_stay_visible(name):
    weights = generate_normal(4, 128)
    weights[0], weights[1, 70], weights[2, 5] = 0, np.nan, -np.inf
    (actual,) = multiply_rows(MATRIX_FORMATS[name], weights, generate_normal(1, 128))
    assert actual[0] == 0
    assert np.isfinite(actual).tolist() == [True, False, False, True]


@pytest.mark.parametrize(
    ("weight_format", "layout_name", "is_sensitive", "expected_name"),
    [
        ("checkpoint", "Q8_0", False, "Q8_0"),
        ("int8", "Q8_0", False, "Q8_0"),
        ("int8", "Q4_K", True, "Q4_K"),
        ("int4", "Q4_0", False, "Q4_0"),
        ("int4", "Q6_K", True, "Q6_K"),
        ("int4", "Q8_0", False, "int4"),
    ],
)
def test_blocks_are_converted_only_to_fewer_bits(weight_format, layout_name, is_sensitive, expected_name):
    blocks, inputs = generate_blocks(BLOCK_LAYOUTS[layout_name], 70, 256), generate_normal(9, 256)
    stored = StoredMatrix("weight", (70, 256), 70, is_sensitive=is_sensitive)
    matrix_format = WEIGHT_FORMATS[weight_format].select_format(stored, blocks)
    assert matrix_format.name == expected_name
    assert compute_relative_error(multiply_rows(matrix_format, blocks, inputs), inputs @ blocks.dequantize().T) < 0.1


@pytest.mark.parametrize(("kv_head_count", "attention_names"), [(4, ["v_proj"]), (2, ["k_proj", "v_proj"])])
def test_int4_keeps_the_sensitive_matrices_in_6_bits(monkeypatch, kv_head_count, attention_names):
    """The self-test has too few layers to notice another rule, so a change here needs other digests for int4."""

    def record_format(weight_format, stored, weights):
        matrix_format = select_format(weight_format, stored, weights)
        names.setdefault(matrix_format.name, set()).add(stored.tensor_name)
        return matrix_format

    names, select_format = {}, WeightFormat.select_format
    monkeypatch.setattr(WeightFormat, "select_format", record_format)
    architecture = parse_architecture(CONFIG_JSON | {"num_hidden_layers": 12, "num_key_value_heads": kv_head_count})
    LlamaStage(architecture, PseudorandomTensors(), range(1, 12), None, "int4")
    expected = {f"model.layers.{layer}.self_attn.{name}.weight" for layer in range(1, 12) for name in attention_names}
    expected |= {f"model.layers.{layer}.mlp.down_proj.weight" for layer in (1, 10, 11)}
    assert names.keys() == {"int4", "int6"}
    assert names["int6"] == {*expected, "lm_head.weight"}
