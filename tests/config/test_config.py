from pathlib import Path

import pytest

from stagewire.config import Config, ModelConfig, StageConfig, format_config, load_config, parse_config
from stagewire.errors import UsageError


def test_empty_file_gives_the_defaults():
    config = parse_config("")
    assert config == load_config(None)
    assert (config.model.stage_count, config.model.activation_bytes, config.compute.delay_ms) == (8, 65536, 5.0)


@pytest.mark.parametrize("name", ['C:\\models\\"波"', "line\nbreak \U0001f600", "\x7f"])
def test_formatted_config_parses_to_itself(name):
    config = Config(model=ModelConfig(name=name), stage=StageConfig(kv_budget_mib=1e-05), previous_model=ModelConfig())
    assert parse_config(format_config(config)) == config


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("[model]\nstage_cuont = 2", "unknown key 'model.stage_cuont'; did you mean 'model.stage_count'?"),
        ("[previous_model]\nnmae = 2", "did you mean 'previous_model.name'?"),
        ("[previous_model]\nstage_count = 2", "previous_model.stage_count = 2 differs from model.stage_count = 8"),
        ("[modle]", "unknown key 'modle'; did you mean 'model'?"),
        ("delay_ms = 1", "did you mean 'compute.delay_ms'?"),
        ("model = 3", "model must be a table"),
        ('[model]\nstage_count = "8"', 'model.stage_count = "8": expected int, got str'),
        ("[model]\nstage_count = true", "expected int, got bool"),
        ("[model]\nstage_count = 0", "expected int >= 1"),
        ("[model]\nactivation_bytes = 1048580", "expected int <= 1048576"),
        ("[model]\nactivation_bytes = 1022", "multiple of 4"),
        ("[compute]\ndelay_ms = nan", "compute.delay_ms = NaN"),
        ("[entry]\nretention_s = inf", "entry.retention_s = Infinity"),
        ("[entry]\nretention_s = 2024-01-01", "entry.retention_s"),
        ('[compute]\nmode = "busy"', 'expected "sleep" or "spin"'),
        ("[compute]\nmode = spin", "line 2"),
        pytest.param("a = " + "[" * 5000, "invalid TOML", id="deep nesting"),
    ],
)
def test_invalid_config_gives_one_line_that_names_the_cause(text, expected_message):
    with pytest.raises(UsageError) as raised:
        parse_config(text)
    assert expected_message in str(raised.value)
    assert "\n" not in str(raised.value)


def test_file_saved_on_windows_is_read(tmp_path):
    path = tmp_path / "config.toml"
    path.write_bytes(b"\xef\xbb\xbf[compute]\r\n\r\ndelay_ms = 2\r\n")
    assert load_config(path).compute.delay_ms == 2.0


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [(None, "No such file"), ("[model]".encode("utf-16"), "UTF-8"), (b"#" * 2**21, "longer than")],
    ids=["missing", "utf-16", "oversized"],
)
def test_unreadable_file_is_named(tmp_path, content, expected_message):
    path = tmp_path / "config.toml"
    if content is not None:
        path.write_bytes(content)
    with pytest.raises(UsageError, match=f"config.toml.*{expected_message}"):
        load_config(path)


def test_documented_defaults_are_the_defaults():
    page = (Path(__file__).parents[2] / "docs/configuration.md").read_text(encoding="utf-8")
    assert parse_config(page.split("```toml")[1].split("```")[0]) == Config()
