"""Secrets from the environment, the cluster keys, and the keys derived from them."""

import base64
import os
import secrets
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from stagewire.errors import UsageError

CLUSTER_KEY_VARIABLE = "STAGEWIRE_CLUSTER_KEY"
KEY_BYTES = 32
MAX_CLUSTER_KEYS = 4


@dataclass(frozen=True, slots=True)
class ClusterKeys:
    """The keys that a node accepts. It authenticates itself with the first."""

    accepted_keys: tuple[bytes, ...] = field(repr=False)

    @property
    def primary_key(self) -> bytes:
        return self.accepted_keys[0]


def generate_cluster_key() -> str:
    return base64.b64encode(secrets.token_bytes(KEY_BYTES)).decode()


def derive_key(cluster_key: bytes, purpose: bytes, salt: bytes | None = None) -> bytes:
    return HKDF(SHA256(), KEY_BYTES, salt, b"stagewire " + purpose).derive(cluster_key)


def read_secret(name: str, environ: Mapping[str, str] = os.environ) -> str | None:
    """Return the result of `read_secret_text` without surrounding whitespace."""
    text = read_secret_text(name, environ)
    return text and text.strip()


def read_secret_text(name: str, environ: Mapping[str, str]) -> str | None:
    """Return the variable `name`, or the content of the file that `name`_FILE names, or None if neither is set."""
    value = environ.get(name, "").strip()
    path = environ.get(f"{name}_FILE")
    if not path:
        return value or None
    if value:
        raise UsageError(f"both {name} and {name}_FILE are set: unset one of them")
    try:
        value = Path(path).read_text(encoding="utf-8-sig")
    except OSError as error:
        # The path is omitted because a common mistake is to put the secret itself in this variable.
        raise UsageError(f"cannot read the file that {name}_FILE names: {error.strerror}") from None
    except UnicodeDecodeError:
        raise UsageError(f"{name}_FILE {path!r} is not UTF-8 text") from None
    if not value.strip():
        raise UsageError(f"{name}_FILE {path!r} is empty")
    return value


def load_cluster_keys(environ: Mapping[str, str] = os.environ) -> ClusterKeys:
    text = read_secret(CLUSTER_KEY_VARIABLE, environ)
    if text is None:
        raise UsageError(
            f"no cluster key: set {CLUSTER_KEY_VARIABLE} to the output of `stagewire keygen`, the same on every node,"
            f" or set {CLUSTER_KEY_VARIABLE}_FILE to a file that contains it"
        )
    return parse_cluster_keys(text)


def parse_cluster_keys(text: str) -> ClusterKeys:
    """Parse base64 keys separated by commas or whitespace."""
    encoded_keys = text.replace(",", " ").split()
    if not 1 <= len(encoded_keys) <= MAX_CLUSTER_KEYS:
        raise UsageError(f"{CLUSTER_KEY_VARIABLE} has {len(encoded_keys)} keys: expected 1 to {MAX_CLUSTER_KEYS}")
    keys = []
    for number, encoded_key in enumerate(encoded_keys, start=1):
        try:
            key = base64.b64decode(encoded_key, validate=True)
        except ValueError:
            key = b""
        if len(key) != KEY_BYTES:
            raise UsageError(
                f"key {number} of {CLUSTER_KEY_VARIABLE} is not {KEY_BYTES} bytes in base64:"
                " generate one with `stagewire keygen`"
            )
        keys.append(key)
    return ClusterKeys(tuple(dict.fromkeys(keys)))
