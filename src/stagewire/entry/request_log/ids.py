"""A request id is a key, the letter `g`, the id of the request's group and a checksum."""

import re
import zlib

SHARD_COUNT = 64
GROUP_ID_LENGTH = 10  # Hexadecimal digits.

_ID_PATTERN = re.compile(f"(.+)g([0-9a-f]{{{GROUP_ID_LENGTH}}})[0-9a-f]{{4}}", re.DOTALL)


def get_shard(key: str) -> int:
    return zlib.crc32(key.encode()) % SHARD_COUNT


def format_request_id(key: str, group_id: str) -> str:
    text = f"{key}g{group_id}"
    return f"{text}{zlib.crc32(text.encode()) & 0xFFFF:04x}"


def parse_request_id(request_id: str) -> tuple[str, str | None]:
    """Return the key and the group id. Without a valid suffix, the whole id is the key, and the group id is None."""
    match = _ID_PATTERN.fullmatch(request_id)
    if match and format_request_id(match[1], match[2]) == request_id:
        return match[1], match[2]
    return request_id, None
