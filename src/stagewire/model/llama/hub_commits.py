"""Resolves a revision on the Hugging Face Hub to a commit and its file names, and records them in the cache."""

import contextlib
import os
import re
from pathlib import Path
from typing import Any

import msgspec
from huggingface_hub import constants, model_info
from huggingface_hub.utils import validate_repo_id

from stagewire.errors import UsageError
from stagewire.model.backends import COMMIT_VARIABLE
from stagewire.model.llama.hub_retries import TransientHubError, translate_hub_errors
from stagewire.model.llama.records import replace_file

HUB_TIMEOUT_S = 10.0
_DEFAULT_RECORD_NAME = ".default"  # No Git revision begins with a dot.
_COMMIT_PATTERN = re.compile("[0-9a-f]{40}")


class Commit(msgspec.Struct, omit_defaults=True):
    sha: str
    file_names: list[str]
    is_partial: bool = False  # The names are those of a cache, so the repository may have further files.


class _Tree(msgspec.Struct):
    files: dict[str, dict[str, Any]]


def select_commit(repository: str, revision: str | None) -> Commit:
    """Without `revision`, return the cluster's commit, or else the one last used here, which keeps the fingerprint."""
    if revision:
        return _resolve_revision(repository, revision)
    name, _, sha = os.environ.get(COMMIT_VARIABLE, "").rpartition("@")
    if name != repository and (commit := _read_commit(repository, _DEFAULT_RECORD_NAME)):
        return commit
    revision = sha if name == repository else "main"
    commit = _read_commit(repository, revision) or _resolve_revision(repository, revision)
    if not commit.is_partial:
        _record_commit(repository, _DEFAULT_RECORD_NAME, commit)
    return commit


def fetch_commit(repository: str, revision: str) -> Commit:
    model = model_info(repository, revision=revision, timeout=HUB_TIMEOUT_S)
    commit = Commit(model.sha, [file.rfilename for file in model.siblings])
    for name in (revision, commit.sha):
        _record_commit(repository, name, commit)
    return commit


def read_tree(repository: str, sha: str) -> dict[str, dict[str, Any]]:
    """Return the entry of each file of a commit, if `snapshot_download` has saved them."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        path = get_cache_directory(repository) / "trees" / f"{sha}.json"
        return msgspec.json.decode(path.read_bytes(), type=_Tree).files
    return {}


def get_cache_directory(repository: str) -> Path:
    return Path(constants.HF_HUB_CACHE, f"models--{repository.replace('/', '--')}")


def get_record_directory(repository: str, revision: str) -> Path:
    """It is beside the model's files, so it is shared and copied with them."""
    return get_cache_directory(repository) / "stagewire" / revision.replace("/", "--")


def _resolve_revision(repository: str, revision: str) -> Commit:
    """Ask the Hub, unless the answer cannot have changed. If that fails, use its previous answer.

    The cache's own file names are the last resort, and only if a later attempt would not reach the Hub either.
    """
    description = f"model.name {repository!r} is not a directory, and its lookup on the Hub failed"
    with translate_hub_errors(description):
        validate_repo_id(repository)
    snapshot = _find_snapshot(repository, revision)
    known_commit = _read_commit(repository, revision)
    if not known_commit and snapshot and (tree := read_tree(repository, snapshot.name)):
        known_commit = Commit(snapshot.name, list(tree))
    if known_commit and _COMMIT_PATTERN.fullmatch(revision):
        return known_commit
    try:
        with translate_hub_errors(description):
            return fetch_commit(repository, revision)
    except (TransientHubError, UsageError) as error:
        if known_commit:
            return known_commit
        if snapshot is None or isinstance(error, TransientHubError):
            raise
        return Commit(snapshot.name, [str(path.relative_to(snapshot)) for path in snapshot.rglob("*")], is_partial=True)


def _find_snapshot(repository: str, revision: str) -> Path | None:
    """The library finds one only by the name of a file, and no file is in every repository."""
    directory = get_cache_directory(repository)
    with contextlib.suppress(OSError, ValueError):
        revision = (directory / "refs" / revision).read_text()
    snapshot = directory / "snapshots" / revision
    return snapshot if _COMMIT_PATTERN.fullmatch(revision) and os.path.isdir(snapshot) else None


def _read_commit(repository: str, revision: str) -> Commit | None:
    """Release 0.3.0 wrote to the second directory."""
    names = repository.replace("/", "--"), revision.replace("/", "--")
    for directory in (get_record_directory(repository, revision), Path(constants.HF_ASSETS_CACHE, "stagewire", *names)):
        with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            return msgspec.json.decode((directory / "commit.json").read_bytes(), type=Commit)
    return None


def _record_commit(repository: str, revision: str, commit: Commit) -> None:
    with contextlib.suppress(OSError):  # The cache may be read-only.
        replace_file(get_record_directory(repository, revision) / "commit.json", msgspec.json.encode(commit))
