"""Reads API keys from the environment, from a file with one key per line, or from a TOML file of named keys.

No error message quotes a line, a value or a long name, because it may be a key.
"""

import os
import re
import secrets
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from stagewire.entry.records import UNNAMED_KEY_NAME
from stagewire.entry.tenancy.key_policy import KeyPolicy
from stagewire.errors import UsageError
from stagewire.transport.keys import read_secret_text

API_KEYS_VARIABLE = "STAGEWIRE_API_KEYS"
CLIENT_KEY_VARIABLE = "STAGEWIRE_API_KEY"
MIN_API_KEY_CHARACTERS = 16

_COMMENT_PATTERN = re.compile(r"(?:^|\s)#.*")
_KEY_PATTERN = re.compile(r"""[^\x00-\x20\x7f-\U0010ffff#,;"']*""")
_NAME_PATTERN = re.compile(r"\w[\w.@-]{0,63}")
_LONG_WORD_PATTERN = re.compile(rf"""[^\s`'"]{{{MIN_API_KEY_CHARACTERS},}}""")
_KEY_FILE_PATTERN = re.compile(r"(\.\.?|~\w*)/.*|.*\.(toml|keys|txt)", re.IGNORECASE)


class _KeyTable(KeyPolicy, frozen=True, kw_only=True):
    key: str | Annotated[list[str], Meta(min_length=1)]  # Several keys share a name during a rotation.
    personal: bool = False


class _KeyDocument(msgspec.Struct, forbid_unknown_fields=True):
    keys: dict[str, Any] = {}


@dataclass(frozen=True)
class ApiKey:
    token: str = field(repr=False)
    name: str = UNNAMED_KEY_NAME
    policy: KeyPolicy = field(default_factory=KeyPolicy, repr=False)
    is_personal: bool = field(default=False, repr=False)  # One person holds it, so its requests share a cache.


def generate_api_key() -> str:
    return f"sk-{secrets.token_hex(24)}"


def load_api_keys(environ: Mapping[str, str] = os.environ) -> list[ApiKey]:
    """Return no key only if neither the variable nor its file is set. Raises `UsageError`."""
    text = read_secret_text(API_KEYS_VARIABLE, environ)
    if text is None:
        return []
    if path := environ.get(f"{API_KEYS_VARIABLE}_FILE"):
        source = f"{API_KEYS_VARIABLE}_FILE {path!r}"
        try:
            api_keys = _parse_named_keys(text) if path.lower().endswith(".toml") else _parse_key_lines(text)
        except UsageError as error:
            raise UsageError(f"{source}: {error}") from None
    else:
        source = API_KEYS_VARIABLE
        api_keys = _parse_key_list(text)
    if not api_keys:
        raise UsageError(f"{source} contains no key")
    return api_keys


def load_client_key(environ: Mapping[str, str] = os.environ) -> str | None:
    """Return the key that a command sends, without the comments that a key file may have. Raises `UsageError`."""
    text = read_secret_text(CLIENT_KEY_VARIABLE, environ)
    if text is None:
        return None
    tokens = _COMMENT_PATTERN.sub("", text).split()
    if len(tokens) != 1 or not tokens[0].isprintable():
        raise UsageError(
            f"{CLIENT_KEY_VARIABLE} or the file in {CLIENT_KEY_VARIABLE}_FILE must hold exactly one key,"
            " without spaces or control characters"
        )
    return tokens[0]


def _parse_key_list(text: str) -> list[ApiKey]:
    """The text or the path of a key file is refused, because anyone could guess its words."""
    items = re.split(r"[,\n]", _COMMENT_PATTERN.sub("", text.replace(",", ", ")))
    tokens = [token for item in items if (token := item.strip())]
    for number, token in enumerate(tokens, start=1):
        if _is_path(token):
            reason = "is a path"
        elif re.search(r"""[\s"']|:$""", token):
            reason = "has whitespace or a quote, or ends with a colon"
        else:
            continue
        raise UsageError(
            f"item {number} of {API_KEYS_VARIABLE} {reason}: separate keys with commas,"
            f" or set {API_KEYS_VARIABLE}_FILE to the path of a key file"
        )
    return list(map(ApiKey, tokens))


def _is_path(token: str) -> bool:
    """A key in base64 may also start with a slash, but not with the name of a directory."""
    top_directory = re.match(r"/+[^/]+", token)
    is_in_directory = top_directory is not None and os.path.isdir(top_directory[0])
    return is_in_directory or os.path.isfile(token) or _KEY_FILE_PATTERN.fullmatch(token) is not None


def _redact_keys(text: object) -> str:
    """Abbreviate each word that is long enough to be a key, unless it is the path of a known field."""
    known_words = {f"$.{name}" for name in _KeyTable.__struct_fields__}
    return _LONG_WORD_PATTERN.sub(lambda word: word[0] if word[0] in known_words else f"{word[0][:6]}...", str(text))


def _parse_key_lines(text: str) -> list[ApiKey]:
    api_keys = []
    for line_number, line in enumerate(text.split("\n"), start=1):
        if token := _COMMENT_PATTERN.sub("", line).strip():
            try:
                api_keys.append(ApiKey(_check_token(token, f"line {line_number}")))
            except UsageError as error:
                raise UsageError(f"{error}; write one key per line, or use a .toml file for named keys") from None
    return api_keys


def _parse_named_keys(text: str) -> list[ApiKey]:
    try:
        document = msgspec.convert(tomllib.loads(text), _KeyDocument)
    except msgspec.ValidationError:
        raise UsageError('expected only tables of the form [keys.NAME], each with key = "..."') from None
    except (ValueError, RecursionError) as error:
        raise UsageError(f"invalid TOML: {_redact_keys(error)}") from None
    api_keys: dict[str, ApiKey] = {}
    for name, fields in document.keys.items():
        label = _redact_keys(name)
        if not _NAME_PATTERN.fullmatch(name):
            raise UsageError(f"the name {label!r:.80} must be 1 to 64 letters, digits or characters of _.@-")
        try:
            table = msgspec.convert(fields, _KeyTable)
        except msgspec.ValidationError as error:
            expected = ", ".join(sorted(_KeyTable.__struct_fields__))
            raise UsageError(f"[keys.{label}]: {_redact_keys(error)} (the fields are {expected})") from None
        policy = KeyPolicy(**{field_name: getattr(table, field_name) for field_name in KeyPolicy.__struct_fields__})
        for token in [table.key] if isinstance(table.key, str) else table.key:
            _check_token(token, f"keys.{label}.key")
            api_key = api_keys.setdefault(token, ApiKey(token, name, policy, table.personal))
            if token in name:
                raise UsageError(f"the name of [keys.{label}] contains its key, but names appear in logs and metrics")
            if api_key.name != name:
                raise UsageError(f"[keys.{_redact_keys(api_key.name)}] and [keys.{label}] have the same key")
    return list(api_keys.values())


def _check_token(token: str, location: str) -> str:
    if not _KEY_PATTERN.fullmatch(token):
        raise UsageError(f"{location} is not one key: a key is ASCII without spaces, commas, semicolons, quotes or #")
    if len(token) < MIN_API_KEY_CHARACTERS:
        raise UsageError(
            f"{location} has {len(token)} characters, but a key needs {MIN_API_KEY_CHARACTERS}"
            " (`stagewire keygen --api-key` generates one)"
        )
    return token
