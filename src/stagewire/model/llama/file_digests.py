"""Hashes model files, and skips those whose metadata has not changed since."""

import hashlib
import re
from pathlib import Path

DIGEST_PATTERN = re.compile("[0-9a-f]{40}|[0-9a-f]{64}")  # The id of a Git blob, or a SHA-256.
_GIT_BLOB_ID_LENGTH = 40


class FileDigests:
    """Methods raise `OSError`."""

    def __init__(self) -> None:
        self._digests: dict[tuple[object, ...], str] = {}

    def clear_cache(self) -> None:
        self._digests = {}

    def has_digest(self, path: Path, digest: str) -> bool:
        return self.compute_digest(path, is_git_blob=len(digest) == _GIT_BLOB_ID_LENGTH) == digest

    def compute_digest(self, path: Path, *, is_git_blob: bool = False) -> str:
        status, digests = path.stat(), self._digests
        key = path, is_git_blob, status.st_ino, status.st_size, status.st_ctime_ns
        if key not in digests:
            header = b"blob %d\0" % status.st_size
            hasher = hashlib.sha1(header, usedforsecurity=False) if is_git_blob else hashlib.sha256()
            with path.open("rb") as file:
                digests[key] = hashlib.file_digest(file, lambda: hasher).hexdigest()
        return digests[key]
