"""Decides whether the text of a tagged argument is valid as a number or a container, or else is a string."""

import json
import re
from decimal import Decimal
from fractions import Fraction

import msgspec
from xxhash import xxh3_64_hexdigest

from stagewire.model.chat import JsonObject
from stagewire.model.llama.schema.formats import FORMAT_PATTERNS, MAX_HOSTNAME_LENGTH

_MAX_EXPONENT = 1100  # Beyond that of any number in a grammar. A larger one would make a remainder expensive.
_TYPE_NAMES = {type(None): "null", bool: "boolean", Decimal: "number", str: "string", list: "array", dict: "object"}


class ValueConstraints(msgspec.Struct, omit_defaults=True):
    """The keywords of a schema, without its texts but for keys. It is stored as long as the answer."""

    types: list[str] | None = None
    enum: list[str] | None = None  # The results of `hash_scalar`.
    bounds: list[tuple[str, bool, bool]] = []  # As in `Node.list_bounds`.
    factor: str | None = None
    format: str | None = None  # A key of `FORMAT_PATTERNS`. A caller's `pattern` could block the event loop.
    lengths: dict[str, tuple[int, int | None]] = {}  # The minimum and the maximum, by type.
    items: list["ValueConstraints"] = []  # The last one applies to all further items.
    properties: dict[str, "ValueConstraints"] = {}
    other_properties: "ValueConstraints | None" = None
    required: list[str] = []
    choices: list[list["ValueConstraints"]] = []  # One of each list must allow the value.
    has_containers: bool = True  # If false in the outermost one, the keywords of containers are missing.


def checks_containers(constraints: JsonObject) -> bool:
    return bool(constraints.get("has_containers", True))


def hash_scalar(value: object) -> str:
    """Equal numbers have equal hashes."""
    if isinstance(value, int | float | Decimal) and not isinstance(value, bool):
        number = value if isinstance(value, Decimal) else Decimal(repr(value))
        value = (
            (number < 0, "".join(map(str, number.as_tuple().digits)).rstrip("0"), number.adjusted()) if number else 0
        )
    return xxh3_64_hexdigest(json.dumps(value).encode())


def is_allowed(text: str, constraints: JsonObject) -> bool:
    """`text` is JSON, and `constraints` is the plain form of a `ValueConstraints`."""
    try:
        value = json.loads(text, parse_int=Decimal, parse_float=Decimal)
    except (ArithmeticError, RecursionError):
        return False
    return _allows_value(msgspec.convert(constraints, ValueConstraints), value)


def _allows_value(constraints: ValueConstraints, value: object) -> bool:
    type_name = _TYPE_NAMES[type(value)]
    names = [type_name, *["integer"] * (isinstance(value, Decimal) and _is_multiple(value, "1"))]
    if constraints.types is not None and not any(name in constraints.types for name in names):
        return False
    if constraints.enum is not None and (isinstance(value, list | dict) or hash_scalar(value) not in constraints.enum):
        return False
    if not all(any(_allows_value(item, value) for item in choice) for choice in constraints.choices):
        return False
    if isinstance(value, Decimal):
        return _allows_number(constraints, value)
    if isinstance(value, str) and constraints.format is not None and not _has_format(value, constraints.format):
        return False
    if isinstance(value, str | list | dict):
        min_length, max_length = constraints.lengths.get(type_name, (0, None))
        if len(value) < min_length or (max_length is not None and len(value) > max_length):
            return False
    if isinstance(value, list) and (items := constraints.items):
        return all(_allows_value(items[min(index, len(items) - 1)], item) for index, item in enumerate(value))
    if isinstance(value, dict):
        members = ((constraints.properties.get(key, constraints.other_properties), item) for key, item in value.items())
        is_complete = all(key in value for key in constraints.required)
        return is_complete and all(member is None or _allows_value(member, item) for member, item in members)
    return True


def _has_format(text: str, name: str) -> bool:
    is_too_long = name == "hostname" and len(text) > MAX_HOSTNAME_LENGTH
    return not is_too_long and re.fullmatch(FORMAT_PATTERNS[name], text, re.ASCII) is not None


def _allows_number(constraints: ValueConstraints, number: Decimal) -> bool:
    for text, is_upper, is_exclusive in constraints.bounds:
        bound = Decimal(text)
        if (number > bound if is_upper else number < bound) or (is_exclusive and number == bound):
            return False
    return constraints.factor is None or _is_multiple(number, constraints.factor)


def _is_multiple(number: Decimal, factor: str) -> bool:
    return not number or (abs(number.adjusted()) <= _MAX_EXPONENT and Fraction(number) % Fraction(factor) == 0)
