"""Reading config.json and dividing layers, which need only numpy."""

import itertools

import pytest

from stagewire.errors import UsageError
from stagewire.model.llama.families import parse_architecture
from tests.support.models import CONFIG_JSON, EXPERT_CHANGES


@pytest.mark.parametrize("vocab_size", [100, 3000, 100_000])
def test_each_layer_belongs_to_one_stage(vocab_size):
    architecture = parse_architecture(CONFIG_JSON | {"num_hidden_layers": 30, "vocab_size": vocab_size})
    for stage_count in range(1, 31):
        stages = architecture.split_layers(stage_count)
        assert len(stages) == stage_count and all(stages)
        assert list(itertools.chain(*stages)) == list(range(30))
    with pytest.raises(UsageError, match="30 layers"):
        architecture.split_layers(31)


@pytest.mark.parametrize("vocab_size", [10, 380, 600, 1500, 9000])
def test_no_division_has_a_smaller_largest_stage(vocab_size):
    architecture = parse_architecture(CONFIG_JSON | {"num_hidden_layers": 14, "vocab_size": vocab_size})

    def compute_largest_cost(starts):
        return max(
            *(stop - start for start, stop in itertools.pairwise(starts)), 14 - starts[-1] + architecture.logit_cost
        )

    expected = min(compute_largest_cost([0, *starts]) for starts in itertools.combinations(range(1, 14), 3))
    assert compute_largest_cost([layers.start for layers in architecture.split_layers(4)]) == expected


@pytest.mark.parametrize("stage_count", [1, 2, 4, 7])
@pytest.mark.parametrize(
    "changes",
    [
        {"model_type": "qwen3_moe", **EXPERT_CHANGES["qwen3_moe"], "mlp_only_layers": [0, 1, 2, 7, 8]},
        {"model_type": "glm4_moe", **EXPERT_CHANGES["glm4_moe"], "first_k_dense_replace": 5, "vocab_size": 100},
    ],
)
def test_no_division_of_unequal_layers_has_a_smaller_share_of_stored_or_active_weights(changes, stage_count):
    architecture = parse_architecture(CONFIG_JSON | {"num_hidden_layers": 12} | changes)
    attention_width, networks = 2 * (architecture.query_size + architecture.kv_size), architecture.list_feed_forwards()
    measures = [
        [getattr(item, name) + attention_width for item in networks] for name in ("stored_width", "active_width")
    ]
    for widths in measures:
        widths[-1] += architecture.vocab_size

    def compute_largest_share(starts):
        bounds = list(itertools.pairwise([*starts, 12]))
        return max(sum(widths[start:stop]) / sum(widths) for widths in measures for start, stop in bounds)

    stages = architecture.split_layers(stage_count)
    assert list(itertools.chain(*stages)) == list(range(12)) and len(stages) == stage_count and all(stages)
    divisions = ([0, *starts] for starts in itertools.combinations(range(1, 12), stage_count - 1))
    assert compute_largest_share([layers.start for layers in stages]) == min(map(compute_largest_share, divisions))


def test_expert_usage_counts_only_the_layers_of_the_stage():
    architecture = parse_architecture(CONFIG_JSON | {"model_type": "qwen3_moe", **EXPERT_CHANGES["qwen3_moe"]})
    assert architecture.compute_expert_usage(range(1, 2)) == (1, 0)
    active_width = 2 * 2 * (48 + 24) + 3 * 80 + 70 + 4 * 3 * 24  # Attention, the dense layer, the router, the experts.
    assert architecture.compute_expert_usage(range(2)) == (4 / 70, 66 * 3 * 24 / active_width)


def test_last_stage_has_few_layers_if_its_head_outweighs_the_active_experts():
    """Qwen3-30B-A3B's head has half the weights of a layer, and five times those that a token reads in it."""
    sizes = {"vocab_size": 151936, "hidden_size": 2048, "num_hidden_layers": 48, "num_attention_heads": 32}
    changes = {"model_type": "qwen3_moe", "num_key_value_heads": 4, "head_dim": 128, **sizes}
    lengths = list(map(len, parse_architecture(CONFIG_JSON | changes).split_layers(8)))
    assert (max(lengths), lengths[-1]) == (7, 2)


@pytest.mark.parametrize(
    ("change", "expected_tokens"),
    [
        ({"model_type": "llama", "sliding_window": 100}, 9000),
        ({"model_type": "mistral"}, 4096),
        ({"model_type": "mistral", "sliding_window": None}, 9000),
        ({"model_type": "mistral", "sliding_window": 100, "use_sliding_window": False}, 100),
        ({"model_type": "qwen2", "sliding_window": 100}, 9000),
        ({"model_type": "qwen2", "use_sliding_window": True}, 9000),
        ({"model_type": "qwen2", "use_sliding_window": True, "max_window_layers": 5}, 4096),
        ({"model_type": "qwen3", "use_sliding_window": True, "layer_types": ["sliding_attention"] * 6}, 4096),
        ({"model_type": "mixtral"}, 9000),
        ({"model_type": "mixtral", "sliding_window": 100}, 100),
        ({"model_type": "qwen3_moe", "use_sliding_window": True}, 4096),
        ({"rope_scaling": {"type": "yarn", "factor": 4, "original_max_position_embeddings": 8000}}, 32000),
        ({"rope_scaling": {"type": "yarn", "original_max_position_embeddings": 3000}}, 9000),
    ],
)
def test_context_is_limited_to_the_window_that_transformers_applies(change, expected_tokens):
    architecture = parse_architecture(CONFIG_JSON | {"max_position_embeddings": 9000} | change)
    assert architecture.max_context_tokens == expected_tokens


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ({"model_type": "gpt2"}, "gpt2"),
        ({"hidden_act": "gelu"}, "gelu"),
        ({"rope_scaling": {"type": "dynamic"}}, "dynamic"),
        ({"rope_scaling": {}, "rope_parameters": {"rope_type": "longrope"}}, "longrope"),
        ({"rope_parameters": {"full_attention": {"rope_theta": 5.0}}}, "nested"),
        ({"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
        ({"layer_types": ["linear_attention"]}, "linear_attention"),
        ({"quantization_config": {"bits": 4}}, "quant_method None"),
        ({"quantization_config": {"quant_method": "mxfp4"}}, "mxfp4"),
        ({"model_type": "qwen2_moe"}, "qwen2_moe"),
        ({"model_type": "mixtral", "num_experts_per_tok": 9}, "num_experts_per_tok 9"),
        ({"model_type": "glm4_moe", "n_group": 3}, "n_group 3"),
        ({"model_type": "glm4_moe", "n_group": 2, "topk_group": 3}, "topk_group 3"),
        ({"model_type": "glm4_moe", "n_group": 32}, "num_experts_per_tok 8: expected at most 4"),
        ({"model_type": "glm4_moe", "partial_rotary_factor": 0.25}, "partial_rotary_factor 0.25"),
        ({"hidden_size": None}, "hidden_size"),
        ({"num_attention_heads": 0}, "num_attention_heads"),
        ({"num_key_value_heads": 3}, "3 KV heads"),
    ],
)
def test_unsupported_architecture_is_refused(change, expected_message):
    with pytest.raises(UsageError, match=expected_message):
        parse_architecture(CONFIG_JSON | change)


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("architectures", ["LlamaForSequenceClassification"]),
        ("auto_map", {"AutoModelForCausalLM": "modeling.Custom"}),
        ("is_causal", False),
    ],
)
def test_other_model_with_a_supported_model_type_is_refused(key, value):
    parse_architecture(CONFIG_JSON | {"architectures": ["LLaMAForCausalLM"], "auto_map": {"AutoTokenizer": []}})
    with pytest.raises(UsageError, match=key):
        parse_architecture(CONFIG_JSON | {key: value})
