"""The files of one version of a model, in a directory or on the Hugging Face Hub."""

import contextlib
import hashlib
import logging
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol, TypeVar

import msgspec
from huggingface_hub import constants, hf_hub_download, model_info, try_to_load_from_cache
from huggingface_hub.utils.tqdm import disable_progress_bars

from stagewire.errors import UsageError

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
_HUB_TIMEOUT_S = 10.0
_MAX_POLL_TIMEOUT_S = (2**31 - 1) // 1000  # epoll takes 32 bits of milliseconds.
_Content = TypeVar("_Content")


class ModelFiles(Protocol):
    name: str
    identity: str  # Differs whenever the content of a file differs.

    def has_file(self, file_name: str) -> bool:
        """Downloads nothing."""

    def find_file(self, file_name: str) -> Path | None: ...


class _Commit(msgspec.Struct):
    sha: str
    file_names: list[str]


class HubFiles:
    """Resolves `revision` to a commit once, and downloads each file of that commit on first use."""

    def __init__(self, repository: str, revision: str | None) -> None:
        disable_progress_bars()  # Standard error is the event log.
        logging.getLogger("huggingface_hub").setLevel(logging.ERROR)
        # Users of mirrors set these variables to decades, with which the library's HTTP client cannot connect.
        constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, _MAX_POLL_TIMEOUT_S)
        constants.HF_HUB_DOWNLOAD_TIMEOUT = min(constants.HF_HUB_DOWNLOAD_TIMEOUT, _MAX_POLL_TIMEOUT_S)
        self.name = repository
        with _translate_hub_errors(f"model.name {repository!r} is not a directory, and its lookup on the Hub failed"):
            self._commit = _resolve_revision(repository, revision or "main")
        self.identity = self._commit.sha

    def has_file(self, file_name: str) -> bool:
        return file_name in self._commit.file_names

    def find_file(self, file_name: str) -> Path | None:
        if not self.has_file(file_name):
            return None
        with _translate_hub_errors(f"cannot download {file_name} of the model {self.name!r}"):
            return Path(hf_hub_download(self.name, file_name, revision=self._commit.sha))


class DirectoryFiles:
    """Hashes the files once, and refuses a file that has changed since."""

    def __init__(self, directory: Path) -> None:
        self.name = str(directory)
        self._directory = directory
        self._versions: dict[str, tuple[int, int, int] | None] = {}
        file_names = [CONFIG_FILE, GENERATION_CONFIG_FILE, WEIGHT_INDEX_FILE, TOKENIZER_FILE, *OPTIONAL_TOKENIZER_FILES]
        digest = hashlib.sha256()
        try:
            for file_name in [*file_names, *sorted(path.name for path in directory.glob("*.safetensors"))]:
                if version := self._read_version(file_name):
                    self._versions[file_name] = version
                    with (directory / file_name).open("rb") as file:
                        digest.update(file_name.encode() + hashlib.file_digest(file, "sha256").digest())
        except OSError as error:
            raise UsageError(f"cannot read {error.filename}: {error.strerror}") from error
        self.identity = digest.hexdigest()

    def has_file(self, file_name: str) -> bool:
        return file_name in self._versions

    def find_file(self, file_name: str) -> Path | None:
        path = self._directory / file_name
        if self._read_version(file_name) != self._versions.get(file_name):
            raise UsageError(f"{path} changed after this process computed the model fingerprint: restart the process")
        return path if file_name in self._versions else None

    def _read_version(self, file_name: str) -> tuple[int, int, int] | None:
        try:
            status = (self._directory / file_name).stat()
        except FileNotFoundError:
            return None
        return status.st_ino, status.st_size, status.st_ctime_ns


def open_model_files(name: str, revision: str | None) -> ModelFiles:
    if not Path(name).is_dir():
        return HubFiles(name, revision)
    if revision is not None:
        raise UsageError(f"model.revision applies to a hub id, but model.name {name!r} is a directory")
    return DirectoryFiles(Path(name))


def require_file(files: ModelFiles, file_name: str) -> Path:
    path = files.find_file(file_name)
    if path is None:
        raise UsageError(f"the model {files.name!r} has no {file_name}")
    return path


def read_json_file(path: Path, content_type: type[_Content]) -> _Content:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=content_type)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise UsageError(f"cannot read {path}: {error}") from error


def _resolve_revision(repository: str, revision: str) -> _Commit:
    """Ask the Hub. If it does not answer, use its previous answer, or else the files in the Hugging Face cache."""
    try:
        model = model_info(repository, revision=revision, timeout=_HUB_TIMEOUT_S)
    except Exception:
        for path in _list_commit_paths(repository, revision):
            with contextlib.suppress(UsageError):
                return read_json_file(path, _Commit)
        config_path = try_to_load_from_cache(repository, CONFIG_FILE, revision=revision)
        if not isinstance(config_path, str):
            raise
        snapshot = Path(config_path).parent
        return _Commit(snapshot.name, [str(path.relative_to(snapshot)) for path in snapshot.rglob("*")])
    commit = _Commit(model.sha, [file.rfilename for file in model.siblings])
    with contextlib.suppress(OSError):  # The cache may be read-only.
        _replace_file(_list_commit_paths(repository, revision)[0], msgspec.json.encode(commit))
    return commit


def _list_commit_paths(repository: str, revision: str) -> list[Path]:
    """The first is beside the model's files, so it is shared and copied with them. Release 0.3.0 wrote the second."""
    repository_name, revision_name = repository.replace("/", "--"), revision.replace("/", "--")
    directories = [
        Path(constants.HF_HUB_CACHE, f"models--{repository_name}", "stagewire"),
        Path(constants.HF_ASSETS_CACHE, "stagewire", repository_name),
    ]
    return [directory / revision_name / "commit.json" for directory in directories]


def _replace_file(path: Path, content: bytes) -> None:
    """Write atomically, with the mode that the umask gives. The `tempfile` module's files are private."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_suffix(f".{secrets.token_hex(8)}")
    try:
        temporary_path.write_bytes(content)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)


@contextlib.contextmanager
def _translate_hub_errors(description: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # The library passes on the exceptions of its HTTP client, which differs by version.
        raise UsageError(f"{description}: {' '.join(str(error).split())}") from error
