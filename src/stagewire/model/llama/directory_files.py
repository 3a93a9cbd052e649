"""The files of a model in a directory."""

import contextlib
import hashlib
from collections.abc import Sequence
from pathlib import Path

from stagewire.errors import UsageError
from stagewire.model.llama.directory_manifest import Manifest, load_manifest
from stagewire.model.llama.file_digests import FileDigests, VerifiedFile
from stagewire.model.llama.files import (
    CONFIG_FILE,
    GENERATION_CONFIG_FILE,
    OPTIONAL_TOKENIZER_FILES,
    TEMPLATE_FILES,
    TOKENIZER_FILE,
    WEIGHT_INDEX_FILE,
    WEIGHTS_FILE,
    WeightIndex,
    create_absence_error,
    read_json_file,
)

MANIFEST_SUFFIX = ".stagewire-manifest"
_TEXT_FILES = (CONFIG_FILE, GENERATION_CONFIG_FILE, WEIGHT_INDEX_FILE, TOKENIZER_FILE, *OPTIONAL_TOKENIZER_FILES)


class DirectoryFiles:
    """Has the digest of each file from the start, and refuses content that has changed since."""

    def __init__(self, directory: Path, gguf_names: Sequence[str] = ()) -> None:
        """With `gguf_names`, the model consists of those files alone."""
        self.name = str(directory)
        self._digests = FileDigests()
        self._directory = directory
        text_names = () if gguf_names else (*_TEXT_FILES, *TEMPLATE_FILES.values())
        self._text_digests = {name: digest for name in text_names if (digest := self._compute_digest(name))}
        self._manifest = self._load_manifest(gguf_names)
        # A request stores its prompt as token ids, so the identity does not need the `tool_use` template.
        digests = [(name, self._text_digests[name]) for name in _TEXT_FILES if name in self._text_digests]
        digests += [("" if gguf_names else name, item.digest) for name, item in sorted(self._manifest.items())]
        parts = (name.encode() + bytes.fromhex(digest) for name, digest in digests)
        self.identity = hashlib.sha256(b"".join(parts)).hexdigest()
        # The inode and the change time of each copy of which only samples have been compared with the manifest.
        self.sampled_files = {
            name: (item.inode, item.ctime_ns)
            for name, item in sorted(self._manifest.items())
            if not item.is_hashed and self.is_local(name)
        }

    def has_file(self, file_name: str) -> bool:
        return file_name in self._text_digests or file_name in self._manifest

    def confirm_absence(self, *file_names: str) -> None:
        """A directory is the whole model."""

    def find_file(self, file_name: str) -> Path | None:
        if file_name not in self._text_digests:
            return None
        path = self._directory / file_name
        if self._compute_digest(file_name) != self._text_digests[file_name]:
            raise UsageError(f"{path} changed after this process computed the model fingerprint: restart the process")
        return path

    def list_files(self) -> list[str]:
        return [str(path.relative_to(self._directory)) for path in self._directory.glob("**/*")]

    def is_local(self, file_name: str) -> bool:
        return (self._directory / file_name).is_file()

    def open_weights(self, file_name: str) -> VerifiedFile:
        if file_name not in self._manifest:
            raise create_absence_error(self, file_name)
        return VerifiedFile(self._directory / file_name, self._manifest[file_name])

    def distrust_files(self) -> None:
        """Nothing can replace a file."""

    def _load_manifest(self, gguf_names: Sequence[str]) -> Manifest:
        if gguf_names:
            return load_manifest(self._directory, gguf_names[0] + MANIFEST_SUFFIX, gguf_names, is_complete=True)
        file_names = {path.name for path in self._directory.glob("*.safetensors") if path.exists()}
        required_names = {WEIGHTS_FILE}
        if WEIGHTS_FILE not in file_names and (index_path := self.find_file(WEIGHT_INDEX_FILE)):
            with contextlib.suppress(UsageError):  # A load reports it.
                required_names = set(read_json_file(index_path, WeightIndex).weight_map.values())
        is_complete = required_names <= file_names
        return load_manifest(self._directory, f"model{MANIFEST_SUFFIX}", file_names, is_complete=is_complete)

    def _compute_digest(self, file_name: str) -> str | None:
        try:
            return self._digests.compute_digest(self._directory / file_name)
        except FileNotFoundError:
            return None
        except OSError as error:
            raise UsageError(f"cannot read {self._directory / file_name}: {error.strerror}") from error
