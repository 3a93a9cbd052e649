"""The names of GGUF files."""

import re

GGUF_SUFFIX = ".gguf"
_SPLIT_NAME = re.compile(r"(.*)-\d{5}-of-(\d{5})\.gguf")


def list_split_names(file_name: str) -> list[str]:
    """Return the names of all files of the model to which `file_name` belongs."""
    if not (match := _SPLIT_NAME.fullmatch(file_name)):
        return [file_name]
    return [f"{match[1]}-{number:05}-of-{match[2]}{GGUF_SUFFIX}" for number in range(1, max(int(match[2]), 1) + 1)]
