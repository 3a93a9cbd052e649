"""The files of one commit of a repository on the Hugging Face Hub."""

import contextlib
import functools
import logging
from collections.abc import Callable, Generator
from http import HTTPStatus
from pathlib import Path
from typing import Any

from huggingface_hub import constants, get_hf_file_metadata, get_session, hf_hub_download, hf_hub_url
from huggingface_hub.utils import build_hf_headers, hf_raise_for_status
from huggingface_hub.utils.tqdm import disable_progress_bars, tqdm

from stagewire.errors import UsageError
from stagewire.model.llama.file_digests import DIGEST_PATTERN, FileChecksums, FileDigests, VerifiedFile
from stagewire.model.llama.files import CONFIG_FILE, FINGERPRINTED_FILES, create_absence_error
from stagewire.model.llama.hub_commits import (
    HUB_TIMEOUT_S,
    Commit,
    fetch_commit,
    get_cache_directory,
    get_record_directory,
    read_tree,
    select_commit,
)
from stagewire.model.llama.hub_retries import TransientHubError, retry_hub_operation, translate_hub_errors
from stagewire.model.llama.load_monitor import current_monitor
from stagewire.model.llama.partial_file import PartialFile
from stagewire.model.llama.records import decode_record, encode_record, read_record, replace_file, write_record

_NO_CHECKSUM = (
    "matches no checksum in the cache (restart with access to the Hub, copy the cache again with its blobs, or set "
    "model.name to a directory on every node)"
)
_MAX_POLL_TIMEOUT_S = (2**31 - 1) // 1000  # epoll takes 32 bits of milliseconds.


class _DownloadProgress(tqdm):  # type: ignore[misc]
    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._monitor = current_monitor.get()
        self._monitor.add_bytes("downloading", finished_bytes=self.n, total_bytes=self.total or 0)

    def update(self, n: float = 1) -> None:
        self._monitor.add_bytes("downloading", finished_bytes=int(n))


class HubFiles:
    """Resolves `revision` to a commit once, and downloads each file of that commit on first use."""

    def __init__(self, repository: str, revision: str | None) -> None:
        disable_progress_bars()  # Standard error is the event log.
        logging.getLogger("huggingface_hub").setLevel(logging.ERROR)
        # Users of mirrors set these variables to decades, with which the library's HTTP client cannot connect.
        constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, _MAX_POLL_TIMEOUT_S)
        constants.HF_HUB_DOWNLOAD_TIMEOUT = min(constants.HF_HUB_DOWNLOAD_TIMEOUT, _MAX_POLL_TIMEOUT_S)
        self.name = repository
        self._commit = retry_hub_operation(f"look up {repository}", lambda: select_commit(repository, revision))
        self.identity = self._commit.sha
        self._digests = FileDigests()
        self._checksums: dict[str, FileChecksums] = {}  # By file name.
        self._trusts_checksums = True
        self._fetch_checksums: Callable[[str], bytes | None] = lambda file_name: None
        self._expected_digests: dict[str, str] = {}
        self._fetched_names: set[str] = set()  # Of the files whose digest came from the Hub.
        self._unverified_config_digest: str | None = None

    def has_file(self, file_name: str) -> bool:
        return file_name in self._commit.file_names

    def confirm_absence(self, *file_names: str) -> None:
        if not self._commit.is_partial or any(map(self.has_file, file_names)):
            return

        def fetch_listing() -> Commit:
            problem = f"the cache of the model {self.name!r} has no {' or '.join(file_names)}"
            with translate_hub_errors(f"{problem}, and the lookup on the Hub failed"):
                return fetch_commit(self.name, self.identity)

        commit = retry_hub_operation(f"look up {self.name}", fetch_listing)
        if names := [name for name in FINGERPRINTED_FILES if name in commit.file_names and not self.has_file(name)]:
            raise UsageError(
                f"the cache of the model {self.name!r} had no {names[0]} when this process computed the model "
                "fingerprint without the Hub: restart the process"
            )
        self._commit = commit

    def find_file(self, file_name: str) -> Path | None:
        """A config.json without a checksum gives a fingerprint, but no weights or tokenizer are loaded with it."""
        if not self.has_file(file_name):
            return None
        return retry_hub_operation(f"download {file_name} of {self.name}", lambda: self._find_verified_file(file_name))

    def list_files(self) -> list[str]:
        return self._commit.file_names

    def is_local(self, file_name: str) -> bool:
        return self._get_snapshot_path(file_name).is_file()

    def begin_load(self, fetch_checksums: Callable[[str], bytes | None]) -> None:
        """`fetch_checksums` returns what a peer's `get_checksums` does."""
        self._fetch_checksums, self._trusts_checksums = fetch_checksums, True
        for file_name in self._commit.file_names:
            if checksums := read_record(self._get_checksums_path(file_name), FileChecksums):
                self._checksums[file_name] = checksums

    def get_checksums(self, file_name: str) -> bytes | None:
        return encode_record(self._checksums[file_name]) if file_name in self._checksums else None

    def open_weights(self, file_name: str) -> VerifiedFile:
        """The Hub has only the digest of a whole file, so some node downloads and hashes all of it once."""
        self.confirm_absence(file_name)
        path = self._get_snapshot_path(file_name)
        if self._trusts_checksums and self.has_file(file_name) and not self._unverified_config_digest:
            is_local, checksums = self.is_local(file_name), self._checksums.get(file_name)
            if checksums is None and not is_local:
                checksums = decode_record(self._fetch_checksums(file_name) or b"", FileChecksums)
            if checksums and is_local:
                return VerifiedFile(path, checksums)
            if checksums:
                self._record_checksums(file_name, checksums)
                stream_range = functools.partial(self.stream_file, file_name)
                return PartialFile(path, checksums, stream_range, get_cache_directory(self.name))
        return self._open_whole_file(file_name)

    def _open_whole_file(self, file_name: str) -> VerifiedFile:
        if (path := self.find_file(file_name)) is None:
            raise create_absence_error(self, file_name)
        with translate_hub_errors(f"cannot read {path}"):
            checksums = self._digests.compute_checksums(path, like_digest=self._expected_digests[file_name])
            if checksums.digest != self._expected_digests[file_name]:
                raise ValueError("it has changed since its verification")
        self._record_checksums(file_name, checksums)
        return VerifiedFile(path, checksums)

    def distrust_files(self) -> None:
        self._trusts_checksums = False
        self._digests.clear_cache()  # Damage on a disk changes no metadata.

    def stream_file(self, file_name: str, byte_range: range | None = None) -> Generator[bytes, None, None]:
        """Yield unverified bytes until the caller stops. Raises `TransientHubError` too."""
        url, timeout_s = hf_hub_url(self.name, file_name, revision=self.identity), constants.HF_HUB_DOWNLOAD_TIMEOUT
        headers = (
            {"Range": f"bytes={byte_range[0]}-{byte_range[-1]}", "Accept-Encoding": "identity"} if byte_range else {}
        )
        with (
            translate_hub_errors(f"cannot download a part of {file_name} of the model {self.name!r}"),
            get_session().stream("GET", url, headers=build_hf_headers() | headers, timeout=timeout_s) as response,
        ):
            hf_raise_for_status(response)
            if byte_range and response.status_code != HTTPStatus.PARTIAL_CONTENT:
                raise ValueError("the server ignores ranges")
            yield from response.iter_bytes()

    def _record_checksums(self, file_name: str, checksums: FileChecksums) -> None:
        self._checksums[file_name] = checksums
        write_record(self._get_checksums_path(file_name), checksums)

    def _get_checksums_path(self, file_name: str) -> Path:
        return get_record_directory(self.name, self.identity) / "chunks" / file_name

    def _get_snapshot_path(self, file_name: str) -> Path:
        return get_cache_directory(self.name) / "snapshots" / self.identity / file_name

    def _find_verified_file(self, file_name: str) -> Path:
        if digest := self._unverified_config_digest:
            path = self._download_verified_file(CONFIG_FILE)
            if not self._digests.has_digest(path, digest):
                raise UsageError(f"{path} was damaged when this process read it: restart the process")
            self._unverified_config_digest = None
        return self._download_verified_file(file_name, may_lack_checksum=file_name == CONFIG_FILE)

    def _download_verified_file(self, file_name: str, *, may_lack_checksum: bool = False) -> Path:
        download_file = functools.partial(
            hf_hub_download, self.name, file_name, revision=self._commit.sha, tqdm_class=_DownloadProgress
        )
        with translate_hub_errors(f"cannot download {file_name} of the model {self.name!r}"):
            digest = self._find_expected_digest(file_name, path := Path(download_file()))
            if digest and self._verify_file(file_name, path, digest):
                return path
        problem = f"{path} differs from the Hub's checksum" if digest else f"{path} {_NO_CHECKSUM}"
        try:
            with translate_hub_errors(f"{problem}, and a new download failed"):
                path = Path(download_file(force_download=True))
                # If a mirror's ETags are no digests, the new download defines the digest.
                digest = digest or self._find_expected_digest(file_name, path) or self._digests.compute_digest(path)
                if not self._verify_file(file_name, path, digest):
                    raise ValueError("its checksum differs too")
        except UsageError:
            if digest or not may_lack_checksum:
                raise
            with translate_hub_errors(f"cannot read {path}"):
                self._unverified_config_digest = self._digests.compute_digest(path)
        return path

    def _verify_file(self, file_name: str, path: Path, digest: str) -> bool:
        """Return whether `path` has `digest`. If so, record it for copies of the cache that lack the links."""
        if (is_intact := self._digests.has_digest(path, digest)) and file_name not in self._expected_digests:
            self._expected_digests[file_name] = digest
            with contextlib.suppress(OSError):  # The cache may be read-only.
                replace_file(self._get_record_path(file_name), digest.encode())
                if file_name in self._fetched_names:  # The Hub answers, and its ETags are digests.
                    self._record_copied_digests()
        return is_intact

    def _record_copied_digests(self) -> None:
        """Record the digest of each cached file that is no link, because this node may serve any stage offline."""
        with contextlib.suppress(Exception):  # As in `translate_hub_errors`.
            for file_name in self._commit.file_names:
                path, record_path = self._get_snapshot_path(file_name), self._get_record_path(file_name)
                needs_record = path.is_file() and not path.is_symlink() and not record_path.exists()
                if needs_record and DIGEST_PATTERN.fullmatch(digest := self._fetch_digest(file_name)):
                    replace_file(record_path, digest.encode())

    def _fetch_digest(self, file_name: str) -> str:
        url = hf_hub_url(self.name, file_name, revision=self._commit.sha)
        etag = get_hf_file_metadata(url, timeout=HUB_TIMEOUT_S).etag
        self._fetched_names.add(file_name)
        return etag or ""

    def _get_record_path(self, file_name: str) -> Path:
        return get_record_directory(self.name, self._commit.sha) / "digests" / file_name

    def _find_expected_digest(self, file_name: str, path: Path) -> str | None:
        """The Hub's ETag is the file's digest, and the cache links `path` to a blob of that name."""
        sources: list[Callable[[], str]] = [
            lambda: self._expected_digests[file_name],
            lambda: path.readlink().name,
            self._get_record_path(file_name).read_text,
            lambda: self._read_listed_digest(file_name),
            lambda: self._fetch_digest(file_name),
            lambda: self._find_blob_name(path),
        ]
        transient_error = None
        for read_digest in sources:
            try:
                with contextlib.suppress(UsageError), translate_hub_errors(file_name):
                    if DIGEST_PATTERN.fullmatch(digest := read_digest()):
                        return digest
            except TransientHubError as error:
                transient_error = error
        if transient_error:
            raise transient_error
        return None

    def _read_listed_digest(self, file_name: str) -> str:
        entry = read_tree(self.name, self._commit.sha)[file_name]
        return str(entry.get("lfs_sha256") or entry["blob_id"])

    def _find_blob_name(self, path: Path) -> str:
        """A copy that follows the links keeps the blobs, and the digest of a damaged file names none of them."""
        digests = (self._digests.compute_digest(path, is_git_blob=is_git_blob) for is_git_blob in (False, True))
        return next((item for item in digests if (get_cache_directory(self.name) / "blobs" / item).exists()), "")
