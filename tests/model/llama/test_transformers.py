"""Compares the backend with the transformers library. Needs the extras `transformers` and `test-transformers`."""

import importlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from stagewire.config import ModelConfig, load_config
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from tests.support.commands import run_command
from tests.support.models import EXPERT_CHANGES

pytestmark = pytest.mark.extended

EXAMPLE_PATH = Path(__file__).parents[3] / "examples/smollm2.toml"
GRANITE_PATH = EXAMPLE_PATH.with_name("granite.toml")
MESSAGES = [{"role": "user", "content": "What is the capital of France?"}]
LOGIT_TOLERANCE = 5e-3  # Keys and values have 16 bits.
LLAMA3_ROPE = {
    "rope_type": "llama3",
    "rope_theta": 5e5,
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
YARN_ROPE = {"rope_type": "yarn", "rope_theta": 1e3, "factor": 4.0, "original_max_position_embeddings": 512}


@pytest.fixture
def torch():
    module = importlib.import_module("torch")
    with module.no_grad():
        yield module


@pytest.fixture
def transformers():
    return importlib.import_module("transformers")


@pytest.fixture
def save_random_model(torch, transformers, tmp_path):
    def save_model(model_type="llama", seed=0, **options):
        torch.manual_seed(seed)
        sizes = {"vocab_size": 90, "hidden_size": 64, "intermediate_size": 96, "num_hidden_layers": 3}
        config = transformers.AutoConfig.for_model(
            model_type, num_attention_heads=4, num_key_value_heads=2, **sizes, **options
        )
        model = transformers.AutoModelForCausalLM.from_config(config).eval()
        for parameter in model.parameters():
            parameter += 0.2 * torch.randn_like(parameter)
        for name, buffer in model.named_buffers():
            if name.endswith("e_score_correction_bias"):
                buffer += 0.2 * torch.randn_like(buffer)
        model.save_pretrained(tmp_path, max_shard_size="20KB")
        return model, create_backend(ModelConfig(backend="transformers", name=str(tmp_path), stage_count=3))

    return save_model


def compute_split_logits(backend, stage_count, token_ids):
    stages = [backend.load_stage(stage_index) for stage_index in range(stage_count)]
    activations, size = stages[0].embed_tokens(token_ids), backend.activation_bytes
    for stage in stages:
        stage.forward([cache := stage.create_cache([])], [len(token_ids)], activations)
        assert len(cache.read_block(0)) <= 16 * backend.kv_bytes_per_token
    rows = [activations[start : start + size] for start in range(0, len(activations), size)]
    return [logits.copy() for logits in stages[-1].compute_logits(rows)]


def compute_divergences(torch, expected_logits, logits):
    expected, actual = expected_logits.double().log_softmax(-1), torch.tensor(np.array(logits)).double().log_softmax(-1)
    return (expected.exp() * (expected - actual)).sum(-1)


def edit_json_file(path, **changes):
    """`...` removes a key."""
    content = json.loads(path.read_text()) | changes
    path.write_text(json.dumps({key: value for key, value in content.items() if value is not ...}))


@pytest.fixture
def assert_logits_agree(torch, transformers, tmp_path):
    """Both sides read the files in `tmp_path`."""

    def assert_agreement():
        token_ids = list(range(3, 83))
        model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path, dtype=torch.float32)
        backend = create_backend(ModelConfig(backend="transformers", name=str(tmp_path), stage_count=3))
        expected_logits = model(torch.tensor([token_ids])).logits[0]
        np.testing.assert_allclose(compute_split_logits(backend, 3, token_ids), expected_logits, atol=LOGIT_TOLERANCE)

    return assert_agreement


@pytest.mark.parametrize(
    ("model_type", "options"),
    [
        ("llama", {"attention_bias": True, "mlp_bias": True}),
        ("llama", {"rope_parameters": LLAMA3_ROPE, "tie_word_embeddings": True}),
        ("llama", {"rope_parameters": {"rope_type": "linear", "rope_theta": 1e4, "factor": 2.0}}),
        ("mistral", {}),
        ("qwen2", {}),
        ("qwen3", {"head_dim": 32}),
        ("qwen3", {"head_dim": 32, "rope_parameters": YARN_ROPE}),
        ("qwen2", {"rope_parameters": YARN_ROPE | {"truncate": False, "beta_fast": 16.0, "attention_factor": 0.9}}),
        ("llama", {"rope_parameters": YARN_ROPE | {"factor": None, "mscale": 2.0, "mscale_all_dim": 0.5}}),
        ("qwen3_moe", EXPERT_CHANGES["qwen3_moe"] | {"norm_topk_prob": True, "head_dim": 32, "attention_bias": True}),
        ("qwen3_moe", EXPERT_CHANGES["qwen3_moe"] | {"mlp_only_layers": [], "decoder_sparse_step": 2}),
        ("granitemoe", EXPERT_CHANGES["granitemoe"] | {"attention_bias": True, "tie_word_embeddings": True}),
        ("glm4_moe", EXPERT_CHANGES["glm4_moe"] | {"attention_bias": True, "use_qk_norm": True, "head_dim": 32}),
        ("glm4_moe", EXPERT_CHANGES["glm4_moe"] | {"n_group": 1, "topk_group": 1, "norm_topk_prob": False}),
        ("glm4_moe", EXPERT_CHANGES["glm4_moe"] | {"rope_parameters": YARN_ROPE, "first_k_dense_replace": 0}),
    ],
)
def test_logits_agree_for_each_architecture(save_random_model, assert_logits_agree, model_type, options):
    save_random_model(model_type, **options)
    assert_logits_agree()


@pytest.mark.parametrize(
    ("model_type", "options", "changes"),
    [
        ("llama", {"rope_parameters": LLAMA3_ROPE}, {"original_max_position_embeddings": 16}),
        ("llama", {"rope_parameters": LLAMA3_ROPE}, {"rope_scaling": {}}),
        ("llama", {"attention_bias": True, "mlp_bias": True}, {"attention_bias": ..., "mlp_bias": ...}),
        ("llama", {}, {"tie_word_embeddings": True, "hidden_act": "swish", "sliding_window": 8}),
        ("qwen3", {}, {"head_dim": ..., "max_position_embeddings": ...}),
        ("qwen2", {}, {"rope_parameters": ..., "rope_scaling": {"type": "yarn", "factor": 4.0}}),
        ("mixtral", {}, dict.fromkeys(["rope_parameters", "rms_norm_eps", "num_local_experts"], ...)),
        (
            "qwen3_moe",
            EXPERT_CHANGES["qwen3_moe"],
            {"num_local_experts": ..., "num_experts": 70, "norm_topk_prob": ...},
        ),
        ("glm4_moe", EXPERT_CHANGES["glm4_moe"], dict.fromkeys(["rope_parameters", "partial_rotary_factor"], ...)),
    ],
)
def test_config_is_read_as_in_transformers(
    save_random_model, assert_logits_agree, tmp_path, model_type, options, changes
):
    save_random_model(model_type, **options)
    edit_json_file(tmp_path / "config.json", **changes)
    assert_logits_agree()


@pytest.mark.parametrize(
    "variant", ["single file", "explicit file", "no prefix", "only lm_head", "float16", "bfloat16"]
)
def test_weights_are_read_as_in_transformers(torch, save_random_model, assert_logits_agree, tmp_path, variant):
    """The shards and the index of another model stay in the directory."""
    model, _ = save_random_model(seed=1, tie_word_embeddings=True)
    save_random_model(seed=2, tie_word_embeddings=True)
    tensors, file_name = dict(model.named_parameters()), "model.safetensors"
    if variant == "explicit file":
        edit_json_file(tmp_path / "config.json", transformers_weights=(file_name := "other.safetensors"))
    elif variant == "no prefix":
        tensors = {name.removeprefix("model."): tensor for name, tensor in tensors.items()}
    elif variant == "only lm_head":
        tensors["lm_head.weight"] = tensors.pop("model.embed_tokens.weight")
    elif variant != "single file":
        tensors = {name: tensor.to(getattr(torch, variant)) for name, tensor in tensors.items()}
    importlib.import_module("safetensors.torch").save_file(tensors, tmp_path / file_name, {"format": "pt"})
    assert_logits_agree()


@pytest.mark.parametrize("is_published_layout", [True, False])
@pytest.mark.parametrize(
    ("model_type", "published_name"),
    [
        ("qwen3_moe", "mlp.experts.69.gate_proj.weight"),
        ("mixtral", "block_sparse_moe.experts.3.w3.weight"),
        ("granitemoe", "block_sparse_moe.input_linear.weight"),
        ("glm4_moe", "mlp.experts.11.down_proj.weight"),
    ],
)
def test_experts_agree_in_each_tensor_layout(
    save_random_model, assert_logits_agree, tmp_path, model_type, published_name, is_published_layout
):
    """The other layout is the one that transformers has in memory, with two tensors for all experts."""
    model, _ = save_random_model(model_type, **EXPERT_CHANGES[model_type])
    if not is_published_layout:
        model.save_pretrained(tmp_path, max_shard_size="20KB", save_original_format=False)
    weight_map = json.loads((tmp_path / "model.safetensors.index.json").read_text())["weight_map"]
    assert (f"model.layers.2.{published_name}" in weight_map) == is_published_layout
    assert_logits_agree()


def test_layer_for_multi_token_prediction_is_ignored(save_random_model, torch, tmp_path):
    model, _ = save_random_model("glm4_moe", **EXPERT_CHANGES["glm4_moe"])
    edit_json_file(tmp_path / "config.json", num_hidden_layers=2)
    del model.model.layers[2]
    backend = create_backend(ModelConfig(backend="transformers", name=str(tmp_path), stage_count=2))
    expected_logits = model(torch.tensor([token_ids := list(range(3, 23))])).logits[0]
    np.testing.assert_allclose(compute_split_logits(backend, 2, token_ids), expected_logits, atol=LOGIT_TOLERANCE)


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [({"n_shared_experts": 0}, "has the tensor .*shared_experts"), ({"first_k_dense_replace": 0}, "no tensor .*gate")],
)
def test_experts_that_differ_from_the_config_are_refused(save_random_model, tmp_path, changes, expected_message):
    save_random_model("glm4_moe", **EXPERT_CHANGES["glm4_moe"])
    edit_json_file(tmp_path / "config.json", **changes)
    with pytest.raises(UsageError, match=expected_message):
        create_backend(ModelConfig(backend="transformers", name=str(tmp_path), stage_count=1)).load_stage(0)


def test_granite_agrees_with_transformers_in_each_layer(torch, transformers):
    """Each layer gets the reference's input, because a near tie in one router changes all later layers."""
    from stagewire.model.llama.families import parse_architecture
    from stagewire.model.llama.files import CONFIG_FILE, read_json_file
    from stagewire.model.llama.model_source import open_model_files
    from stagewire.model.llama.safetensors_checkpoint import SafetensorsCheckpoint
    from stagewire.model.llama.stage import LlamaStage

    config = load_config(GRANITE_PATH).model
    token_ids, files = (
        create_backend(config).load_tokenizer().encode_chat(MESSAGES),
        open_model_files(config.name, None),
    )
    architecture = parse_architecture(read_json_file(files.find_file(CONFIG_FILE), dict))
    checkpoint, expected_states = SafetensorsCheckpoint(files, architecture), []
    model = transformers.AutoModelForCausalLM.from_pretrained(config.name, dtype=torch.float32)
    for layer in model.model.layers:
        layer.register_forward_hook(lambda _, __, output: expected_states.append(output[0].numpy().copy()))
    expected_logits = model(torch.tensor([token_ids])).logits[0]
    for index, expected in enumerate(expected_states):
        stage = LlamaStage(architecture, checkpoint, range(index, index + 1), None)
        activations = expected_states[index - 1].copy().data.cast("B") if index else stage.embed_tokens(token_ids)
        stage.forward([stage.create_cache([])], [len(token_ids)], activations)
        hidden = np.frombuffer(activations, np.float32).reshape(expected.shape)
        errors = np.linalg.norm(hidden - expected, axis=1) / np.linalg.norm(expected, axis=1)
        assert (errors > 1e-3).sum() <= 1, f"more than one near tie in layer {index}"
    logits = [row.copy() for row in stage.compute_logits([row.data.cast("B") for row in expected_states[-1]])]
    np.testing.assert_allclose(logits, expected_logits, atol=1e-3)


def test_int8_weights_stay_close_to_float32(torch, save_random_model, tmp_path):
    model, _ = save_random_model()
    config = ModelConfig(backend="transformers", name=str(tmp_path), stage_count=3, weight_format="int8")
    token_ids = list(range(3, 83))
    logits = compute_split_logits(create_backend(config), 3, token_ids)
    assert 1e-6 < compute_divergences(torch, model(torch.tensor([token_ids])).logits[0], logits).mean() < 1e-2


def test_smollm2_logits_agree_with_the_unsplit_model(torch, transformers):
    config = load_config(EXAMPLE_PATH).model
    backend = create_backend(config)
    token_ids = backend.load_tokenizer().encode_chat(MESSAGES)
    tokenizer = transformers.AutoTokenizer.from_pretrained(config.name)
    assert token_ids == tokenizer.apply_chat_template(MESSAGES, add_generation_prompt=True)["input_ids"]
    model = transformers.AutoModelForCausalLM.from_pretrained(config.name, dtype=torch.float32)
    expected_logits = model(torch.tensor([token_ids])).logits[0]
    logits = compute_split_logits(backend, 8, token_ids)
    assert compute_divergences(torch, expected_logits, logits).max() < 1e-5
    np.testing.assert_allclose(logits, expected_logits, atol=1e-2)  # As docs/models.md states.
    int8_logits = compute_split_logits(create_backend(replace(config, weight_format="int8")), 8, token_ids)
    assert compute_divergences(torch, expected_logits, int8_logits).mean() < 5e-3
    int4_logits = compute_split_logits(create_backend(replace(config, weight_format="int4")), 8, token_ids)
    assert compute_divergences(torch, expected_logits, int4_logits).mean() < 0.5  # It is 0.36 for this small model.


def test_stage_needs_only_its_own_shards(save_random_model, tmp_path):
    _, backend = save_random_model()
    weight_map = json.loads((tmp_path / "model.safetensors.index.json").read_text())["weight_map"]
    own_files = {file_name for name, file_name in weight_map.items() if name.startswith("model.layers.1.")}
    for file_name in set(weight_map.values()) - own_files:
        (tmp_path / file_name).unlink()
    backend.load_stage(1)
    with pytest.raises(UsageError, match="safetensors"):
        backend.load_stage(0)


def test_later_load_ends_the_earlier_one_before_it_reads_a_tensor(save_random_model, monkeypatch):
    from stagewire.model.llama.checkpoint import Checkpoint
    from stagewire.model.llama.load_monitor import LoadSupersededError

    _, backend = save_random_model()
    load_tensor, is_loading, checkpoints = Checkpoint.load_tensor, threading.Event(), []

    def load_tensor_slowly(checkpoint, *arguments, **options):
        checkpoints.append(checkpoint)
        if checkpoint is checkpoints[0]:
            is_loading.set()
            time.sleep(0.5)
        return load_tensor(checkpoint, *arguments, **options)

    monkeypatch.setattr(Checkpoint, "load_tensor", load_tensor_slowly)
    with ThreadPoolExecutor(1) as executor:
        earlier_load = executor.submit(backend.load_stage, 0)
        is_loading.wait()
        backend.load_stage(1)
    assert isinstance(earlier_load.exception(), LoadSupersededError)
    assert checkpoints == sorted(checkpoints, key=lambda checkpoint: checkpoint is not checkpoints[0])


def test_changed_weights_are_never_served_under_the_old_fingerprint(save_random_model):
    backends = [save_random_model(seed=seed)[1] for seed in (0, 0, 1)]
    assert backends[0].fingerprint == backends[1].fingerprint != backends[2].fingerprint
    with pytest.raises(UsageError, match="changed after"):
        backends[0].load_stage(0)


def test_detokenizer_never_splits_a_character():
    tokenizer = create_backend(load_config(EXAMPLE_PATH).model).load_tokenizer()
    text = " Café , 波浪 🦜\n\n  don't"
    texts = list(map(tokenizer.create_detokenizer().decode_token, tokenizer.encode_text(text)))
    assert "".join(texts) == text
    assert "" in texts


def test_reference_answers_in_english_and_restarts_offline():
    arguments = ["reference", "--config", EXAMPLE_PATH, "--chat", MESSAGES[0]["content"], "--max-tokens", 12]
    online = run_command(*arguments)
    assert "Paris" in online.stdout
    assert run_command(*arguments, HF_HUB_OFFLINE="1").stdout == online.stdout


@pytest.mark.timeout(900)
def test_demo_survives_the_loss_of_a_stage():
    result = run_command("demo", "--config", EXAMPLE_PATH)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "byte-identical" in result.stdout


def test_layer_with_a_tensor_of_another_architecture_is_refused(save_random_model, tmp_path):
    save_random_model("qwen3", head_dim=16)
    edit_json_file(tmp_path / "config.json", model_type="llama", architectures=...)
    with pytest.raises(UsageError, match="k_norm"):
        create_backend(ModelConfig(backend="transformers", name=str(tmp_path), stage_count=3)).load_stage(1)
