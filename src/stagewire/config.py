"""The TOML configuration file."""

import difflib
import json
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from stagewire.errors import UsageError

MAX_ACTIVATION_BYTES = 2**20
MAX_STAGE_COUNT = 128
MAX_CONFIG_FILE_CHARACTERS = 2**20
SYNTHETIC_OUTPUT_TOKENS = 512
MAX_DRAFT_TOKENS = 31  # With the sampled token, a lap then adds two KV blocks at most.

# The upper bounds also exclude TOML's inf and nan.
Count = Annotated[int, Meta(ge=1, le=2**24)]
RowBytes = Annotated[int, Meta(ge=4, le=MAX_ACTIVATION_BYTES, multiple_of=4)]
DelayMilliseconds = Annotated[float, Meta(ge=0, le=60_000)]
Seconds = Annotated[float, Meta(gt=0, le=10**9)]
Name = Annotated[str, Meta(min_length=1, max_length=4096)]


class ClusterConfig(msgspec.Struct, frozen=True):
    pipeline_count: Count | None = None


class ModelConfig(msgspec.Struct, frozen=True):
    backend: Name = "synthetic"
    name: Name | None = None  # The model id in the HTTP API. For `transformers`, a hub id, a directory or a GGUF file.
    stage_count: Annotated[int, Meta(ge=1, le=MAX_STAGE_COUNT)] = 8
    activation_bytes: RowBytes = 65536
    kv_bytes_per_token: Annotated[int, Meta(ge=4, le=4 * MAX_ACTIVATION_BYTES, multiple_of=4)] = 256
    max_context_tokens: Annotated[int, Meta(ge=2, le=2**24)] = 32768
    max_output_tokens: Count | None = None
    revision: Name | None = None  # A commit, tag or branch of the Hugging Face repository `name`.
    aliases: tuple[Name, ...] = ()  # Further ids of the model in the HTTP API.
    weight_format: Literal["checkpoint", "int8", "int4"] = "checkpoint"  # For `transformers`.
    file: Name | None = None  # A GGUF file in the repository or the directory `name`.
    draft: Name | None = None  # For `transformers`: a small model with the same tokenizer, named like `name`.
    weight_cache_directory: Name | None = None
    weight_cache_mib: Annotated[float, Meta(ge=0, le=2**30)] | None = None  # None derives the limit. 0 keeps nothing.
    # For `synthetic`: the share of right guesses of its draft model. 0 leaves only suffix drafts, and None no drafts.
    # It is off because the gain is artificial. Set it to test rewinds under faults (journal/speculation.md).
    draft_acceptance: Annotated[float, Meta(ge=0, le=1)] | None = None

    def get_output_limit(self, context_tokens: int) -> int:
        """Return the largest and default output limit of a model with a context of `context_tokens`."""
        return self.max_output_tokens or (SYNTHETIC_OUTPUT_TOKENS if self.backend == "synthetic" else context_tokens)


class ComputeConfig(msgspec.Struct, frozen=True):
    delay_ms: DelayMilliseconds = 5.0
    prefill_delay_ms: DelayMilliseconds = 0.05
    batch_delay_ms: DelayMilliseconds = 0.0
    mode: Literal["sleep", "spin"] = "sleep"


class EntryConfig(msgspec.Struct, frozen=True):
    stall_timeout_s: Seconds = 60.0
    retention_s: Seconds = 3600.0
    max_streams_per_pipeline: Count | None = None  # None derives the limit.
    first_token_target_s: Seconds | None = None  # None derives each target from the measured times.
    token_interval_target_s: Seconds | None = None


class StageConfig(msgspec.Struct, frozen=True):
    kv_budget_mib: Annotated[float, Meta(gt=0, le=2**24)] | None = None  # None derives the budget.
    kv_disk_mib: Annotated[float, Meta(ge=0, le=2**30)] | None = None  # 0 keeps blocks only in memory.
    kv_disk_directory: Name | None = None
    max_draft_tokens: Annotated[int, Meta(ge=0, le=MAX_DRAFT_TOKENS)] = MAX_DRAFT_TOKENS  # In one lap of one stream.


class Config(msgspec.Struct, frozen=True):
    cluster: ClusterConfig = ClusterConfig()
    model: ModelConfig = ModelConfig()
    compute: ComputeConfig = ComputeConfig()
    entry: EntryConfig = EntryConfig()
    stage: StageConfig = StageConfig()
    previous_model: ModelConfig | None = None  # Entry nodes serve it too, while `model` replaces it.


_SECTION_TYPES = {field.name: field.type for field in msgspec.structs.fields(Config)} | {"previous_model": ModelConfig}
_KEY_TYPES = {
    f"{section}.{field.name}": field.type
    for section, section_type in _SECTION_TYPES.items()
    for field in msgspec.structs.fields(section_type)
}


def load_config(path: Path | None) -> Config:
    """Return the configuration in `path`, or the defaults if `path` is None. Raises `UsageError`."""
    if path is None:
        return Config()
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_CONFIG_FILE_CHARACTERS + 1)
        if len(text) > MAX_CONFIG_FILE_CHARACTERS:
            raise UsageError(f"the configuration is longer than {MAX_CONFIG_FILE_CHARACTERS} characters")
        return parse_config(text)
    except OSError as error:
        raise UsageError(f"cannot read the configuration file {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise UsageError(f"{path}: the file is not encoded as UTF-8") from error
    except UsageError as error:
        raise UsageError(f"{path}: {error}") from error


def parse_config(text: str) -> Config:
    """Return the configuration in the TOML document `text`. Raises `UsageError`."""
    try:
        document = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise UsageError(f"invalid TOML: {error}") from error
    config = Config(**{section: _parse_section(section, table) for section, table in document.items()})
    if config.previous_model and config.previous_model.stage_count != config.model.stage_count:
        raise UsageError(
            f"previous_model.stage_count = {config.previous_model.stage_count} differs from "
            f"model.stage_count = {config.model.stage_count}: a model change keeps the number of stages"
        )
    return config


def format_config(config: Config) -> str:
    """Return the TOML document for which `parse_config` returns `config`."""
    sections = []
    for section, table in msgspec.to_builtins(config).items():
        lines = [f"{key} = {_format_value(value)}\n" for key, value in (table or {}).items() if value is not None]
        if lines:
            sections.append(f"[{section}]\n{''.join(lines)}")
    return "\n".join(sections)


def _parse_section(section: str, table: object) -> Any:
    if section not in _SECTION_TYPES:
        raise UsageError(_describe_unknown_key(section, _SECTION_TYPES if isinstance(table, dict) else _KEY_TYPES))
    if not isinstance(table, dict):
        raise UsageError(f"{section} must be a table, written as [{section}]")
    values = {key: _parse_value(f"{section}.{key}", value) for key, value in table.items()}
    return _SECTION_TYPES[section](**values)


def _parse_value(key: str, value: object) -> Any:
    if key not in _KEY_TYPES:
        raise UsageError(_describe_unknown_key(key, _KEY_TYPES))
    value_type = _KEY_TYPES[key]
    try:
        return msgspec.convert(value, value_type)
    except msgspec.ValidationError as error:
        if getattr(value_type, "__origin__", None) is Literal:
            reason = "expected " + " or ".join(map(_format_value, value_type.__args__))
        else:
            reason = str(error).replace(" | null", "").replace("`", "").lower()  # TOML has no null.
        raise UsageError(f"invalid value {key} = {_format_value(value):.80}: {reason}") from error


def _describe_unknown_key(key: str, candidates: Iterable[str]) -> str:
    section = key.partition(".")[0]
    known_keys: dict[str, str] = {}
    for known in sorted(candidates, key=lambda known: not known.startswith(f"{section}.")):  # Its own section first.
        known_keys.setdefault(known.rpartition(".")[2], known)
    matches = difflib.get_close_matches(key.rpartition(".")[2].lower(), known_keys, n=1)
    suggestion = f"; did you mean {known_keys[matches[0]]!r}?" if matches else ""
    return f"unknown key {key!r:.80}{suggestion}"


def _format_value(value: object) -> str:
    return json.dumps(value, ensure_ascii=False, default=str).replace("\x7f", "\\u007f")  # TOML forbids DEL.
