"""Finds a field inside a request's objects that would be dropped. msgspec's own check would refuse null values too."""

import re
from collections.abc import Collection
from typing import Any, ClassVar

import msgspec

_MAX_NAME_CHARACTERS = 64
# Cache hints, and the labels that clients keep when they send an answer back. No model reads them.
_LABEL_FIELDS = frozenset(["cache_control", "prompt_cache_breakpoint", "provider_specific_fields", "id", "index"])
_EMPTY_VALUE = re.compile(rb'null|""|\[\s*\]|\{\s*\}')
_Members = dict[str, msgspec.Raw]
_OBJECT_DECODER = msgspec.json.Decoder(_Members)
_LIST_DECODER = msgspec.json.Decoder(list[_Members])


class RequestObject(msgspec.Struct):
    """An object in a request body. Each of its JSON members is a field, is in `ignored_fields`, or is empty."""

    ignored_fields: ClassVar[Collection[str]] = ()

    @property
    def is_omitted(self) -> bool:
        """Whether the model gets none of this object's content, so that its members do not matter."""
        return False

    def list_unused_fields(self) -> Collection[str]:
        """Return the fields that belong to another type or role of this object."""
        return ()


def merge_fields(outer: RequestObject, inner: RequestObject | None) -> None:
    """Complete `inner` with the fields that the client has put beside it. Raises `ValueError` if the two disagree."""
    for name in inner.__struct_fields__ if inner is not None else ():
        if getattr(inner, name) is None:
            setattr(inner, name, getattr(outer, name))
        elif getattr(outer, name) not in (None, getattr(inner, name)):
            raise ValueError(f"Object has two values of `{name}`")


def find_dropped_field(value: object, raw_value: msgspec.Raw) -> str | None:
    """Return the path, such as `[2].function.name`, of a member of `raw_value` that its decoded `value` would drop."""
    if isinstance(value, RequestObject):
        return _find_in_object(value, _OBJECT_DECODER.decode(raw_value))
    if isinstance(value, list) and value and isinstance(value[0], RequestObject):
        for index, (item, members) in enumerate(zip(value, _LIST_DECODER.decode(raw_value), strict=True)):
            if path := _find_in_object(item, members):
                return f"[{index}]{path}"
    return None


def _find_in_object(value: RequestObject, members: _Members) -> str | None:
    if value.is_omitted:
        return None
    field_names, unused_names = value.__struct_fields__, value.list_unused_fields()
    tag_name = value.__struct_config__.tag_field
    for name, raw_value in members.items():
        if name in field_names and name not in unused_names:
            member: Any = getattr(value, name)
            if type(member) is not str and (path := find_dropped_field(member, raw_value)):
                return f".{name}{path}"
        elif not (
            name in _LABEL_FIELDS
            or name in value.ignored_fields
            or name == tag_name
            or _EMPTY_VALUE.fullmatch(memoryview(raw_value))
        ):
            return f".{name[:_MAX_NAME_CHARACTERS]}"
    return None
