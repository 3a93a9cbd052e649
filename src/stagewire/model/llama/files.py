"""The files of one version of a model. `hub_files`, `directory_files` and `gguf_files` implement the interface."""

from typing import Protocol, TypeVar

import msgspec

from stagewire.errors import UsageError
from stagewire.model.llama.file_digests import VerifiedFile

CONFIG_FILE = "config.json"
GENERATION_CONFIG_FILE = "generation_config.json"
WEIGHTS_FILE = "model.safetensors"
WEIGHT_INDEX_FILE = "model.safetensors.index.json"
TOKENIZER_FILE = "tokenizer.json"
OPTIONAL_TOKENIZER_FILES = (
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
)
FINGERPRINTED_FILES = (GENERATION_CONFIG_FILE, *OPTIONAL_TOKENIZER_FILES)  # The fingerprint says which exist.
TEMPLATE_FILES = {"default": "chat_template.jinja", "tool_use": "additional_chat_templates/tool_use.jinja"}
_Content = TypeVar("_Content")


class WeightIndex(msgspec.Struct):
    weight_map: dict[str, str]  # The file of each tensor.


class TextFile(Protocol):
    """A path, or a file that exists only in memory. Its string names it in errors."""

    def read_text(self, encoding: str) -> str: ...


class ModelFiles(Protocol):
    name: str
    identity: str  # Differs whenever the content of a file differs.

    def has_file(self, file_name: str) -> bool:
        """Downloads nothing. Without the Hub, it may know only the files of a cache."""

    def confirm_absence(self, *file_names: str) -> None:
        """If `has_file` is false for all `file_names`, make its answers true of the model, or raise `UsageError`."""

    def find_file(self, file_name: str) -> TextFile | None:
        """Return a file whose content belongs to `identity`, or None if the model has no such file."""


class StoredFiles(ModelFiles, Protocol):
    def list_files(self) -> list[str]: ...

    def is_local(self, file_name: str) -> bool:
        """Return whether this machine has the file, intact or not."""

    def open_weights(self, file_name: str) -> VerifiedFile:
        """Download the file, or the parts that are read, if necessary."""

    def distrust_files(self) -> None:
        """After a `DamagedFileError`, make `open_weights` verify each file as a whole, if it can replace one."""


def require_file(files: ModelFiles, file_name: str) -> TextFile:
    files.confirm_absence(file_name)
    path = files.find_file(file_name)
    if path is None:
        raise create_absence_error(files, file_name)
    return path


def create_absence_error(files: ModelFiles, file_name: str) -> UsageError:
    return UsageError(f"the model {files.name!r} has no {file_name}")


def read_json_file(path: TextFile, content_type: type[_Content]) -> _Content:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=content_type)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise UsageError(f"cannot read {path}: {error}") from error
