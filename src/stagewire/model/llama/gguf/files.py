"""A model whose configuration, tokenizer and weights are in one GGUF file, or in one that is split."""

import contextlib
import functools
import hashlib
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from stagewire.errors import UsageError
from stagewire.model.chat import JsonObject
from stagewire.model.llama.file_digests import VerifiedFile
from stagewire.model.llama.files import (
    CONFIG_FILE,
    GENERATION_CONFIG_FILE,
    TOKENIZER_FILE,
    StoredFiles,
    create_absence_error,
)
from stagewire.model.llama.gguf import tokenizer
from stagewire.model.llama.gguf.config import build_config
from stagewire.model.llama.gguf.header import GgufHeader, compute_tensor_bytes, parse_header
from stagewire.model.llama.hub_commits import get_record_directory
from stagewire.model.llama.hub_files import HubFiles
from stagewire.model.llama.hub_retries import retry_hub_operation
from stagewire.model.llama.records import read_record, write_record


class _TranslatedFile(NamedTuple):
    description: str
    build_content: Callable[[], JsonObject]

    def read_text(self, encoding: str) -> str:
        try:
            return msgspec.json.encode(self.build_content()).decode()
        except (LookupError, TypeError, ValueError, ZeroDivisionError) as error:
            raise UsageError(f"{self} lacks a value, or has an invalid one: {error}") from error

    def __str__(self) -> str:
        return self.description


class GgufFiles:
    """`ModelFiles` that need only the headers, so an entry node downloads no weights."""

    def __init__(self, stored_files: StoredFiles, file_names: list[str]) -> None:
        self.name = stored_files.name
        self.stored_files = stored_files
        self.headers = {name: self._read_header(name) for name in file_names}
        # A header from the Hub is unverified, so a damaged one must give another fingerprint.
        digests = [header.digest for header in self.headers.values()]
        parts = [stored_files.identity, *(file_names if isinstance(stored_files, HubFiles) else ()), *digests]
        self.identity = hashlib.sha256("/".join(parts).encode()).hexdigest()
        self.tensors = {name: item for header in self.headers.values() for name, item in header.tensors.items()}
        self.metadata = metadata = self.headers[file_names[0]].metadata
        expected_counts = metadata.get("split.count") or 1, metadata.get("split.tensors.count", len(self.tensors))
        if expected_counts != (len(file_names), len(self.tensors)):
            raise UsageError(
                f"{file_names[0]} is one of {expected_counts[0]} files with {expected_counts[1]} tensors, but its "
                f"name leads to {len(file_names)} with {len(self.tensors)}: expected NAME-00001-of-0000N.gguf"
            )
        builders = {
            CONFIG_FILE: functools.partial(build_config, metadata, self.tensors),
            GENERATION_CONFIG_FILE: functools.partial(tokenizer.build_generation_config, metadata),
            TOKENIZER_FILE: functools.partial(tokenizer.build_tokenizer, metadata),
            "tokenizer_config.json": functools.partial(tokenizer.build_tokenizer_config, metadata),
        }
        description = f"the metadata of {file_names[0]}"
        self._files = {name: _TranslatedFile(description, builder) for name, builder in builders.items()}
        self._files[CONFIG_FILE].read_text("utf-8")  # An unsupported architecture is the first error to report.
        tokenizer.check_tokenizer(metadata)

    def has_file(self, file_name: str) -> bool:
        return file_name in self._files

    def confirm_absence(self, *file_names: str) -> None:
        """The header is the whole model."""

    def find_file(self, file_name: str) -> _TranslatedFile | None:
        return self._files.get(file_name)

    def check_header(self, file_name: str, file: VerifiedFile) -> None:
        """Compare the header from which the fingerprint was computed with that of the verified file."""
        header = self._parse_file(file_name, file)
        if header.digest != self.headers[file_name].digest:
            self._record_header(file_name, header)
            raise UsageError(f"the header of {file_name} was damaged when this process read it: restart the process")

    def _read_header(self, file_name: str) -> GgufHeader:
        files = self.stored_files
        files.confirm_absence(file_name)
        if not files.has_file(file_name):
            raise create_absence_error(files, file_name)
        if not isinstance(files, HubFiles):
            return self._parse_file(file_name, files.open_weights(file_name))
        if header := read_record(get_record_directory(self.name, files.identity) / "headers" / file_name, GgufHeader):
            return header

        def download_header() -> GgufHeader:
            with contextlib.closing(files.stream_file(file_name)) as chunks:
                return parse_header(chunks, f"{file_name} of the model {self.name!r}")

        try:
            header = retry_hub_operation(f"download the header of {file_name} of {self.name}", download_header)
        except UsageError:
            if not files.is_local(file_name):
                raise
            header = self._parse_file(file_name, files.open_weights(file_name))
        self._record_header(file_name, header)
        return header

    def _parse_file(self, file_name: str, file: VerifiedFile) -> GgufHeader:
        header = parse_header(file.iterate_chunks(), f"{file_name} of the model {self.name!r}")
        size = max((tensor.offset + compute_tensor_bytes(tensor) for tensor in header.tensors.values()), default=0)
        if size > file.size:
            raise UsageError(f"{file.path} is truncated: it has {file.size} bytes, expected {size}")
        return header

    def _record_header(self, file_name: str, header: GgufHeader) -> None:
        if isinstance(files := self.stored_files, HubFiles):
            write_record(get_record_directory(self.name, files.identity) / "headers" / file_name, header)
