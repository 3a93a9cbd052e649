"""GGUF files and FP8 checkpoints. Needs the extras `transformers` and `test-transformers`."""

import importlib
import json
import shutil

import numpy as np
import pytest

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from tests.support.hub import select_hub, serve_hub
from tests.support.models import CONFIG_JSON, EXPERT_CHANGES

pytestmark = pytest.mark.extended
gguf = pytest.importorskip("gguf")

import ml_dtypes  # noqa: E402
from huggingface_hub import constants, hf_hub_download  # noqa: E402
from safetensors.numpy import load_file, save_file  # noqa: E402

from stagewire.model.llama.checkpoint import convert_to_floats  # noqa: E402
from stagewire.model.llama.gguf.unpacking import unpack_rows  # noqa: E402
from stagewire.model.llama.model_source import open_model_files  # noqa: E402
from stagewire.model.llama.tokenizer import TransformersTokenizer  # noqa: E402
from tests.support import gguf_files, tiny_models  # noqa: E402

Type = gguf.GGMLQuantizationType
LLAMA3_ROPE = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
YARN_ROPE = {"rope_type": "yarn", "factor": 4.0}
ROPE_BASE = {"rope_theta": 1e3, "original_max_position_embeddings": 64}
SIZES = {key: value for key, value in CONFIG_JSON.items() if key != "model_type"} | {"num_hidden_layers": 2}


def save_random_model(directory, model_type="llama", **options):
    """Return the content of config.json, and the tensors."""
    torch, transformers = map(importlib.import_module, ("torch", "transformers"))
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.for_model(model_type, **SIZES | options)
    )
    for name, tensor in model.state_dict().items():
        tensor += (0.2 if tensor.dim() == 1 or "embed" in name else tensor.shape[-1] ** -0.5) * torch.randn_like(tensor)
    model.save_pretrained(directory)
    return json.loads((directory / "config.json").read_text()), load_file(directory / "model.safetensors")


def convert_model(directory, config, tensors, metadata=None, further_tensors=None, **options):
    architecture, own_metadata = gguf_files.translate_config(config)
    tensors = gguf_files.translate_tensors(config, architecture, tensors) | (further_tensors or {})
    typed_tensors = {name: item if isinstance(item, tuple) else (item, None) for name, item in tensors.items()}
    path = directory / "model.gguf"
    return gguf_files.write_gguf(path, architecture, own_metadata | (metadata or {}), typed_tensors, **options)


def open_backend(name, **options):
    return create_backend(ModelConfig("transformers", str(name), stage_count=2, **{"weight_cache_mib": 0} | options))


def compute_logits(name, **options):
    backend = open_backend(name, **options)
    stages, size = [backend.load_stage(index) for index in range(2)], backend.activation_bytes
    activations = stages[0].embed_tokens(range(3, 43))
    for stage in stages:
        stage.forward([stage.create_cache([])], [40], activations)
    rows = [activations[start : start + size] for start in range(0, len(activations), size)]
    return np.array([logits.copy() for logits in stages[-1].compute_logits(rows)])


def compute_relative_error(logits, expected_logits):
    return np.linalg.norm(logits - expected_logits) / np.linalg.norm(expected_logits)


@pytest.fixture(scope="module")
def llama(tmp_path_factory):
    return save_random_model(tmp_path_factory.mktemp("llama"), hidden_size=256, intermediate_size=256)


@pytest.mark.parametrize("type_name", ["Q8_0", "Q5_0", "Q4_0", "Q4_K", "Q5_K", "Q6_K", "Q4_1", "Q3_K", "IQ4_XS"])
def test_blocks_are_unpacked_as_by_the_gguf_library(type_name):
    data = gguf_files.create_random_blocks(np.random.default_rng(0), (3, 768), Type[type_name])
    weights = convert_to_floats(unpack_rows(data, type_name))
    assert (weights.dtype == ml_dtypes.bfloat16) == (type_name in ("Q4_1", "Q3_K", "IQ4_XS"))
    assert np.array_equal(weights, gguf.dequantize(data, Type[type_name]).astype(weights.dtype))


@pytest.mark.parametrize(
    ("model_type", "options"),
    [
        ("llama", {"attention_bias": True, "mlp_bias": True, "tie_word_embeddings": True}),
        ("llama", {"rope_parameters": LLAMA3_ROPE | ROPE_BASE, "head_dim": 24}),
        ("qwen2", {"rope_parameters": YARN_ROPE | ROPE_BASE}),
        ("qwen3", {"head_dim": 32}),
        ("qwen3_moe", EXPERT_CHANGES["qwen3_moe"] | {"norm_topk_prob": True, "num_experts": 6, "mlp_only_layers": []}),
        ("mixtral", EXPERT_CHANGES["mixtral"]),
        ("granitemoe", EXPERT_CHANGES["granitemoe"]),
        ("glm4_moe", EXPERT_CHANGES["glm4_moe"] | {"attention_bias": True, "use_qk_norm": True, "head_dim": 32}),
    ],
)
def test_gguf_file_computes_the_logits_of_its_checkpoint(tmp_path, model_type, options):
    config, tensors = save_random_model(tmp_path, model_type, **options)
    further_tensors = {}
    if config["rope_parameters"]["rope_type"] == "llama3":
        cycles = 1e3 ** (np.arange(0, -24, -2) / 24) * 64 / (2 * np.pi)
        shares = np.clip((cycles - 1) / 3, 0, 1)
        further_tensors["rope_freqs.weight"] = (1 / (shares + (1 - shares) / 8)).astype(np.float32)
    path = convert_model(tmp_path, config, tensors, further_tensors=further_tensors, split_tensor_count=9)
    assert compute_relative_error(compute_logits(path), compute_logits(tmp_path)) < 1e-4


@pytest.mark.parametrize("type_names", [("Q8_0", "Q4_0", "Q5_0", "Q4_1"), ("Q4_K", "Q6_K", "Q5_K")])
def test_quantized_gguf_file_computes_the_logits_of_its_dequantized_weights(tmp_path, llama, type_names):
    """The products round their inputs to 8 bits, which gives about 1%. Rounding the weights to 4 bits gives 10%."""
    generator, quantized = np.random.default_rng(0), {}
    for index, (name, values) in enumerate(gguf_files.translate_tensors(llama[0], "llama", llama[1]).items()):
        if values.ndim == 2:
            tensor_type = Type[type_names[index % len(type_names)]]
            factor = {Type.Q4_K: 3e-4, Type.Q5_K: 1e-4, Type.Q6_K: 5e-5}.get(tensor_type, 6e-4)
            quantized[name] = gguf_files.create_random_blocks(generator, values.shape, tensor_type, factor), tensor_type
    floats = {name: gguf.dequantize(*item) for name, item in quantized.items()}
    expected_logits = compute_logits(convert_model(tmp_path, *llama, further_tensors=floats))
    path = convert_model(tmp_path, *llama, further_tensors=quantized)
    assert compute_relative_error(compute_logits(path), expected_logits) < 0.02


@pytest.mark.parametrize("family", ["qwen", "mistral"])
def test_gguf_file_has_the_tokenizer_of_its_checkpoint(tmp_path, llama, family):
    model = tiny_models.TinyModel(tmp_path, family)
    # Without this key, the text after a control token gets a space, as in llama.cpp.
    scheme = {"tokenizer.ggml.metaspace.prepend_scheme": "first"} if family == "mistral" else {}
    path = convert_model(tmp_path, *llama, gguf_files.translate_tokenizer(tmp_path) | scheme)
    tokenizer, expected = TransformersTokenizer(open_model_files(str(path), None)), model.tokenizer
    text = f"Hello there, the 12 Parisians\n\n are <think> [INST] fine: 波浪 {tiny_models.FAMILIES[family][1][1]}"
    assert (token_ids := tokenizer.encode_text(text)) == expected.encode_text(text)
    decoders = tokenizer.create_detokenizer(), expected.create_detokenizer()
    assert list(map(decoders[0].decode_token, token_ids)) == list(map(decoders[1].decode_token, token_ids))
    messages = [{"role": "user", "content": text}]
    assert tokenizer.encode_chat(messages) == expected.encode_chat(messages)
    for name in ("vocabulary_size", "special_tokens", "_eos_token_ids", "has_token_bytes"):
        assert getattr(tokenizer, name) == getattr(expected, name)


@pytest.mark.parametrize(
    ("metadata", "tensors", "expected_message"),
    [
        ({"tokenizer.ggml.pre": "falcon"}, {}, "tokenizer.ggml.pre 'falcon'"),
        ({"tokenizer.ggml.model": "bert"}, {}, "tokenizer.ggml.model 'bert'"),
        ({"llama.attention.sliding_window": 8}, {}, "llama.attention.sliding_window 8"),
        ({"llama.rope.scaling.type": "longrope"}, {}, "rope_type 'longrope'"),
        ({"llama.attention.head_count": [4, 2]}, {}, r"head_count \[4, 2\]"),
        ({"split.count": 2}, {}, "is one of 2 files"),
        ({}, {"blk.0.attn_sinks.weight": np.ones(4, np.float32)}, "has the tensor .*attn_sinks"),
        ({}, {"position_embd.weight": np.ones(4, np.float32)}, "has the tensor position_embd"),
        ({}, {"blk.0.attn_v.weight": np.ones((128, 256), np.int16)}, "blk.0.attn_v.weight .* type I16"),
        ({}, {"blk.0.attn_v.weight": np.ones((64, 256), np.float32)}, r"shape \(64, 256\), expected \(128, 256\)"),
    ],
)
def test_unsupported_gguf_content_is_refused_by_name(tmp_path, llama, metadata, tensors, expected_message):
    with pytest.raises(UsageError, match=expected_message):
        compute_logits(convert_model(tmp_path, *llama, metadata, tensors))


def test_wrong_gguf_file_is_refused_with_its_cause(tmp_path, llama):
    with pytest.raises(UsageError, match=r"general\.architecture 'gemma3'"):
        open_backend(gguf_files.write_gguf(tmp_path / "gemma.gguf", "gemma3", {}, {}))
    content = (path := convert_model(tmp_path, *llama)).read_bytes()
    with pytest.raises(UsageError, match=r"set model.file to one of gemma.gguf, model.gguf"):
        open_backend(tmp_path)
    cases = {"no GGUF file": b"<html>", "inside its header": content[:200], "truncated": content[:-999]}
    for message, wrong_content in (cases | {"header is longer": content[:24] + b"\xff" * 99}).items():
        path.write_bytes(wrong_content)
        with pytest.raises(UsageError, match=message):
            compute_logits(path)
    first_path = convert_model(tmp_path, *llama, split_tensor_count=12)
    first_path.with_name("model-00002-of-00002.gguf").unlink()
    with pytest.raises(UsageError, match=r"model-00002-of-00002\.gguf"):
        open_backend(first_path)


def test_gguf_file_on_the_hub_is_downloaded_only_by_the_stages_that_need_it(tmp_path, llama, monkeypatch):
    first_path = convert_model(tmp_path, *llama, split_tensor_count=3)
    files = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
    with serve_hub({"a" * 40: files}) as variables:
        select_hub(monkeypatch, variables)
        backend = open_backend("owner/model", file=first_path.name)
        assert not any(tmp_path.glob("hub/*/snapshots/*/*"))
        backend.load_stage(0)
        assert 0 < len(list(tmp_path.glob("hub/*/snapshots/*/*"))) < len(files)
        assert np.array_equal(compute_logits("owner/model", file=first_path.name), compute_logits(first_path))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    assert open_backend("owner/model", file=first_path.name).fingerprint == backend.fingerprint
    shutil.rmtree(next(tmp_path.glob("hub/*/stagewire/*/headers")))
    assert open_backend("owner/model", file=first_path.name).fingerprint == backend.fingerprint


FP8_CONFIGS = {
    "blocks": ({"quant_method": "fp8", "weight_block_size": [32, 32]}, "_scale_inv", (32, 32)),
    "tensor": ({"quant_method": "fp8"}, "_scale", (1000, 1000)),
    "rows": ({"quant_method": "compressed-tensors", "format": "float-quantized"}, "_scale", (1, 1000)),
}


@pytest.mark.parametrize("granularity", FP8_CONFIGS)
@pytest.mark.parametrize("model_type", ["llama", "granitemoe"])
def test_fp8_checkpoint_computes_the_logits_of_its_dequantized_weights(tmp_path, model_type, granularity):
    """The sizes are no multiples of the blocks, and Granite stacks its experts in three dimensions."""
    config, tensors = save_random_model(tmp_path, model_type, **EXPERT_CHANGES.get(model_type, {}))
    (quantization_config, suffix, (height, width)), stored = FP8_CONFIGS[granularity], dict(tensors)
    for name, values in tensors.items():
        if "layers" in name and values.ndim > 1:
            *stack_shape, row_count, row_size = values.shape
            grid = *stack_shape, -(-row_count // height), -(-row_size // width)
            scales = np.random.default_rng(0).uniform(0.005, 0.05, grid).astype(np.float32)
            factors = scales.repeat(height, -2).repeat(width, -1)[..., :row_count, :row_size]
            stored[name] = (values / factors).astype(ml_dtypes.float8_e4m3fn)
            stored[name + suffix] = scales.reshape(stack_shape) if granularity == "tensor" else scales
            stored[name.replace(".weight", ".input_scale")] = np.ones(1, np.float32)
            tensors[name] = (stored[name].astype(np.float32) * factors).astype(ml_dtypes.bfloat16)
    save_file(tensors, tmp_path / "model.safetensors")
    expected_logits = compute_logits(tmp_path)
    save_file(stored, tmp_path / "model.safetensors")
    with pytest.raises(UsageError, match="F8_E4M3"):
        compute_logits(tmp_path)
    (tmp_path / "config.json").write_text(json.dumps(config | {"quantization_config": quantization_config}))
    assert np.array_equal(compute_logits(tmp_path), expected_logits)


def test_fp8_blocks_of_an_ambiguous_size_are_refused(tmp_path):
    """Two blocks of 128 cover 192 rows, and so do two of 96."""
    config, tensors = save_random_model(tmp_path, intermediate_size=192)
    name = "model.layers.0.mlp.up_proj.weight"
    tensors |= {name: tensors[name].astype(ml_dtypes.float8_e4m3fn), f"{name}_scale_inv": np.ones((2, 1), np.float32)}
    save_file(tensors, tmp_path / "model.safetensors")
    (tmp_path / "config.json").write_text(json.dumps(config | {"quantization_config": {"quant_method": "fp8"}}))
    with pytest.raises(UsageError, match="weight_block_size"):
        compute_logits(tmp_path)


@pytest.mark.parametrize(
    ("quantization_config", "expected_message"),
    [
        ({"quant_method": "awq"}, "'awq'"),
        ({"quant_method": "compressed-tensors", "format": "pack-quantized"}, "'pack-"),
    ],
)
def test_other_quantization_is_refused_by_name(tmp_path, quantization_config, expected_message):
    (tmp_path / "config.json").write_text(json.dumps(CONFIG_JSON | {"quantization_config": quantization_config}))
    with pytest.raises(UsageError, match=expected_message):
        open_backend(tmp_path)


@pytest.mark.parametrize("module", ["self_attn.o_proj", "self_attn.v_proj", "mlp.down_proj"])
def test_single_bias_of_a_gguf_file_is_applied(tmp_path, module):
    config, tensors = save_random_model(tmp_path, attention_bias=True, mlp_bias=True)
    tensors = {name: item for name, item in tensors.items() if "bias" not in name or f"1.{module}" in name}
    save_file(tensors, tmp_path / "model.safetensors")
    assert (
        compute_relative_error(compute_logits(convert_model(tmp_path, config, tensors)), compute_logits(tmp_path))
        < 1e-5
    )


@pytest.mark.parametrize(
    ("model_type", "metadata", "tensor_name", "expected_message"),
    [
        ("llama", {"llama.rope.scaling.yarn_attn_factor": 0.9}, None, "yarn_attn_factor"),
        ("granitemoe", {"granitemoe.rope.scaling.finetuned": False}, None, "rope.scaling.finetuned False"),
        ("llama", {}, "blk.1.post_attention_norm.weight", "post_attention_norm"),
        ("llama", {}, "blk.2.attn_norm.weight", "blk.2.attn_norm"),
        ("qwen2", {}, "blk.1.attn_output.bias", "o_proj.bias"),
        ("qwen2", {}, "blk.1.ffn_down.bias", "down_proj.bias"),
    ],
)
def test_gguf_content_that_would_be_ignored_is_refused(tmp_path, model_type, metadata, tensor_name, expected_message):
    tensors = {tensor_name: np.ones(SIZES["hidden_size"], np.float32)} if tensor_name else {}
    with pytest.raises(UsageError, match=expected_message):
        model = save_random_model(tmp_path, model_type, **EXPERT_CHANGES.get(model_type, {}))
        compute_logits(convert_model(tmp_path, *model, metadata, tensors))


def test_gguf_file_that_another_program_has_cached_loads_offline(tmp_path, llama, monkeypatch):
    path = convert_model(tmp_path, *llama)
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
    with serve_hub({"a" * 40: {path.name: path.read_bytes()}}) as variables:
        select_hub(monkeypatch, variables)
        hf_hub_download("owner/model", path.name)
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    assert np.array_equal(compute_logits("owner/model", file=path.name), compute_logits(path))


@pytest.mark.parametrize(
    "options", [{"quant_method": "fp8"}, {"quant_method": "compressed-tensors", "format": "naive-quantized"}]
)
def test_fp8_checkpoint_may_have_exponents_as_scales_and_activation_scales(tmp_path, options):
    config, tensors = save_random_model(tmp_path)
    stored = dict(tensors)
    for name in [name for name in tensors if name.endswith("_proj.weight")]:
        stored[name] = (tensors[name] * 64).astype(ml_dtypes.float8_e4m3fn)
        stored[f"{name}_scale_inv"] = np.full((1, 1), 1 / 64, ml_dtypes.float8_e8m0fnu)
        stored[name.replace(".weight", ".activation_scale")] = np.ones(1, np.float32)
        tensors[name] = (stored[name].astype(np.float32) / 64).astype(ml_dtypes.bfloat16)
    save_file(tensors, tmp_path / "model.safetensors")
    expected_logits = compute_logits(tmp_path)
    save_file(stored, tmp_path / "model.safetensors")
    (tmp_path / "config.json").write_text(json.dumps(config | {"quantization_config": options}))
    assert np.array_equal(compute_logits(tmp_path), expected_logits)
