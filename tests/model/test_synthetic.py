import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stagewire.config import ModelConfig, parse_config
from stagewire.entry.scheduler import load_models
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.model.reference import ReferenceModel

SMALL_CONFIG = ModelConfig(stage_count=3, activation_bytes=64, kv_bytes_per_token=16)


def generate_output(config, prompt, **sampling):
    model = ReferenceModel(config)
    return model.generate(model.tokenizer.encode_text(prompt), SamplingParams(**sampling))


@pytest.mark.parametrize(
    ("sizes", "prompt", "seed", "expected_text"),
    [
        ((8, 65536, 256), "Hello, world", 0, " tifika kazévo pubaka lenora timipu mirati"),
        ((3, 64, 64), "internationalization 波波波 " * 20, 2**64 - 1, " 波fihu goka波 voleka sepufi serago mizé波"),
        ((1, 4, 4), "x", 7, " tikaba gofivo zéleka zékazé hugose dehu波"),
    ],
    ids=["default", "several blocks", "smallest"],
)
def test_output_equals_the_golden_text(sizes, prompt, seed, expected_text):
    config = ModelConfig(stage_count=sizes[0], activation_bytes=sizes[1], kv_bytes_per_token=sizes[2])
    assert generate_output(config, prompt, max_tokens=6, seed=seed).text == expected_text


def test_token_ids_equal_the_golden_ids():
    tokenizer = create_backend(SMALL_CONFIG).load_tokenizer()
    expected_ids = [0, 4095, 435255552, 518493527, 63987233, 753999027]
    assert tokenizer.encode_text("bababa 波波波\tinternationalization\u00a0é") == expected_ids
    assert tokenizer.encode_chat([{"role": "user", "content": "hi"}]) == [250538502, 401243802, 632345085, 585093117]


@pytest.mark.parametrize(
    ("sampling", "expected_count", "expected_reason"),
    [
        ({"max_tokens": 239}, 237, "stop"),
        ({"max_tokens": 237}, 237, "length"),
        ({"max_tokens": 239, "min_tokens": 237}, 237, "stop"),
        ({"max_tokens": 239, "min_tokens": 238}, 239, "length"),
        ({"max_tokens": 239, "ignore_eos": True}, 239, "length"),
        ({"max_tokens": 1, "stop": (" ",)}, 1, "stop"),
    ],
)
def test_finish_reason(sampling, expected_count, expected_reason):
    output = generate_output(SMALL_CONFIG, "Hello", **sampling)
    assert (len(output.token_ids), output.finish_reason) == (expected_count, expected_reason)


@settings(max_examples=30)
@given(st.lists(st.integers(0, 2**30), min_size=2 * BLOCK_POSITIONS + 1, max_size=70), st.integers(0, 2))
def test_decode_from_restored_blocks_equals_one_chunk(token_ids, block_count):
    stage = create_backend(SMALL_CONFIG).load_stage(0)
    cache, expected = stage.create_cache([]), stage.embed_tokens(token_ids)
    stage.forward([cache], [len(token_ids)], expected)

    blocks = [cache.read_block(index) for index in range(block_count)]
    restored = stage.create_cache(blocks)
    for position in range(block_count * BLOCK_POSITIONS, len(token_ids)):
        activation = stage.embed_tokens([token_ids[position]])
        stage.forward([restored], [1], activation)
        assert activation == expected[64 * position : 64 * (position + 1)]
    assert len(blocks) == block_count
    assert all(restored.read_block(index) is block for index, block in enumerate(blocks))


def test_truncated_activation_is_refused():
    stage = create_backend(SMALL_CONFIG).load_stage(1)
    with pytest.raises(ValueError, match="100 bytes"):
        stage.forward([stage.create_cache([])], [1], memoryview(bytearray(100)))


@pytest.mark.parametrize("change", [{"stage_count": 4}, {"activation_bytes": 512}, {"kv_bytes_per_token": 4}])
def test_fingerprint_covers_each_size(change):
    assert create_backend(ModelConfig(**change)).fingerprint != create_backend(ModelConfig()).fingerprint


def test_backend_is_loaded_by_import_path():
    config = ModelConfig(backend="stagewire.model.synthetic:SyntheticBackend", name="custom")
    assert create_backend(config).model_id == "custom"


@pytest.mark.parametrize("name", ["synthetc", "no_such_module:Backend", "stagewire:NoSuchBackend"])
def test_unknown_backend_is_named(name):
    with pytest.raises(UsageError, match=name):
        create_backend(ModelConfig(backend=name))


@pytest.mark.parametrize(
    "change", [{"name": "owner/model"}, {"name": "."}, {"revision": "main"}, {"weight_format": "int8"}]
)
def test_settings_of_a_real_model_are_refused(change):
    with pytest.raises(UsageError, match=f'model.{next(iter(change))} .* backend = "transformers"'):
        create_backend(ModelConfig(**change))


def test_name_without_a_backend_is_refused_only_if_it_names_a_real_model(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path.parent)
    assert create_backend(parse_config('[model]\nname = "label"').model).model_id == "label"
    for name in ("owner/model", tmp_path.name):
        with pytest.raises(UsageError, match='set backend = "transformers"'):
            create_backend(parse_config(f'[model]\nname = "{name}"').model)
        config = parse_config(f'[previous_model]\nname = "{name}"')
        with pytest.raises(UsageError, match='set backend = "transformers"'):
            load_models(config, create_backend(config.model))
