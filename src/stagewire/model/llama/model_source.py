"""Opens the model that `model.name`, `model.revision` and `model.file` select."""

from pathlib import Path
from typing import cast

from stagewire.errors import UsageError
from stagewire.model.llama.directory_files import DirectoryFiles
from stagewire.model.llama.files import WEIGHT_INDEX_FILE, WEIGHTS_FILE, ModelFiles, StoredFiles
from stagewire.model.llama.gguf.files import GgufFiles
from stagewire.model.llama.gguf.names import GGUF_SUFFIX, list_split_names
from stagewire.model.llama.hub_files import HubFiles

_MAX_LISTED_FILES = 30


def open_model_files(name: str, revision: str | None, file_name: str | None = None) -> ModelFiles:
    path = Path(name)
    if file_name is None and path.suffix == GGUF_SUFFIX and not path.is_dir():
        if not path.is_file():
            raise UsageError(f"model.name {name!r} is no file: for one on the Hub, set model.name and model.file")
        path, file_name = path.parent, path.name
    if file_name is not None and not file_name.endswith(GGUF_SUFFIX):
        raise UsageError(f"model.file {file_name!r} does not end with {GGUF_SUFFIX}")
    gguf_names = list_split_names(file_name) if file_name else []
    if path.is_dir() and revision is not None:
        raise UsageError(f"model.revision applies to a hub id, but model.name {name!r} is a directory or a file")
    files: StoredFiles = DirectoryFiles(path, gguf_names) if path.is_dir() else HubFiles(name, revision)
    if gguf_names:
        return GgufFiles(files, gguf_names)
    if not any(map(files.has_file, (WEIGHTS_FILE, WEIGHT_INDEX_FILE))) and (names := _list_gguf_models(files)):
        raise UsageError(f"the model {name!r} has only GGUF files: set model.file to one of {', '.join(names)}")
    return files


def get_stored_files(files: ModelFiles) -> StoredFiles:
    """Return the directory or the repository of `files`, which `open_model_files` has returned."""
    return files.stored_files if isinstance(files, GgufFiles) else cast(StoredFiles, files)


def _list_gguf_models(files: StoredFiles) -> list[str]:
    names = {list_split_names(name)[0] for name in files.list_files() if name.endswith(GGUF_SUFFIX)}
    return sorted(names)[:_MAX_LISTED_FILES]
