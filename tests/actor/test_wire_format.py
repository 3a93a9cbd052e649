"""Pins the tag and the field order of everything on the wire. docs/membership.md has the compatibility rules.

Run this module to update the pinned file.
"""

import importlib
import json
import pkgutil
from pathlib import Path

import msgspec

from stagewire.actor.lanes import LaneHello, LossNotice
from stagewire.actor.messages import Envelope, list_message_types
from stagewire.membership import anti_entropy, messages
from stagewire.membership.routing import circuit
from stagewire.membership.routing.messages import LinkMessage
from stagewire.transport import datagrams, handshake

PINNED_PATH = Path(__file__).with_name("wire_format.json")
PACKAGES = ("pipeline", "placement", "entry", "api", "node")
OTHER_TYPES = (
    *(datagrams.Datagram, handshake.Hello, handshake.HelloReply, LaneHello, LossNotice, Envelope),
    *(LinkMessage, circuit.CircuitHello),
    *(
        messages.Datagram,
        messages.StatusChange,
        messages.Announcement,
        anti_entropy.SyncRequest,
        anti_entropy.SyncState,
    ),
)


def list_actor_message_types():
    for package in PACKAGES:
        path = importlib.import_module(f"stagewire.{package}").__path__
        for module in pkgutil.walk_packages(path, f"stagewire.{package}."):
            importlib.import_module(module.name)
    prefixes = tuple(f"stagewire.{package}." for package in PACKAGES)
    return [each for each in list_message_types() if each.__module__.startswith(prefixes) and not each.__subclasses__()]


def describe_wire_format():
    """Map each class to its tag and fields, or to its enum values. A field with a default ends in `=`."""
    descriptions, pending = {}, list(msgspec.inspect.multi_type_info([*list_actor_message_types(), *OTHER_TYPES]))
    while pending:
        item = pending.pop()
        if isinstance(item, tuple):
            pending += item
        elif isinstance(item, msgspec.inspect.StructType | msgspec.inspect.EnumType):
            name = f"{item.cls.__module__.split('.')[1]}.{item.cls.__name__}"
            if isinstance(item, msgspec.inspect.EnumType):
                descriptions[name] = [f"{member.value}=" for member in item.cls]
            elif name not in descriptions:
                fields = [field.encode_name + ("" if field.required else "=") for field in item.fields]
                descriptions[name] = [f"tag {item.tag}", *fields]
                pending += (field.type for field in item.fields)
        elif isinstance(item, msgspec.inspect.Type):
            pending += msgspec.structs.astuple(item)
    return dict(sorted(descriptions.items()))


def test_every_actor_message_has_its_own_explicit_tag():
    tags = {each: each.__struct_config__.tag for each in list_actor_message_types()}
    assert [each for each, tag in tags.items() if tag == each.__name__] == []
    assert len(set(tags.values())) == len(tags)


def test_the_wire_format_changes_only_by_appended_fields_with_defaults():
    descriptions = describe_wire_format()
    for name, pinned in json.loads(PINNED_PATH.read_text()).items():
        assert descriptions[name][: len(pinned)] == pinned, name
        assert all(field.endswith("=") for field in descriptions[name][len(pinned) :]), name


def test_the_whole_wire_format_is_pinned():
    assert describe_wire_format() == json.loads(PINNED_PATH.read_text()), f"run `python -m {__name__}`"


if __name__ == "__main__":
    lines = (f"  {json.dumps(name)}: {json.dumps(fields)}" for name, fields in describe_wire_format().items())
    PINNED_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")
