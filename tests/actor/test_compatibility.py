"""Messages of a later release, which may have further fields and further types."""

import msgspec
import pytest

from stagewire.actor import CallError
from tests.actor.recorder import Number


class ExtendedNumber(msgspec.Struct, array_like=True, tag="Number"):
    value: int
    delay_s: float = 0
    reply_to: None = None
    new_field: str = "new"


class LaterMessage(msgspec.Struct, array_like=True, tag="later_message"):
    value: int = 0


def test_unknown_fields_and_unknown_types_are_no_loss(world, pair):
    sender, recipient = pair
    sender.monitor(recipient.address)
    recipient.monitor(sender.address)
    for message in (ExtendedNumber(1), LaterMessage(), Number(2)):
        sender.send(recipient.address, message)
    with pytest.raises(CallError, match="unknown_message"):
        sender.run_call(recipient.address, LaterMessage())
    world.run_for(0.1)
    assert recipient.values == [1, 2]
    assert sender.losses == recipient.losses == []
    assert world.get_events("message_ignored", tag="later_message")
