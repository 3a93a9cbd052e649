"""Reading config.json and dividing layers, which need only numpy."""

import itertools

import pytest

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import parse_architecture
from tests.support.models import CONFIG_JSON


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
        ({"rope_scaling": {"type": "yarn"}}, "yarn"),
        ({"rope_scaling": {}, "rope_parameters": {"rope_type": "yarn"}}, "yarn"),
        ({"rope_parameters": {"full_attention": {"rope_theta": 5.0}}}, "nested"),
        ({"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
        ({"layer_types": ["linear_attention"]}, "linear_attention"),
        ({"quantization_config": {"bits": 4}}, "quantized"),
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
