"""Actors with network-transparent addresses, monitors, timers and supervision."""

from stagewire.actor.actor import Actor
from stagewire.actor.messages import CONTROL_LANE, LANE_COUNT, MAILBOX_CAPACITY_BYTES, ActorAddress, CallError, Message
from stagewire.actor.supervisor import ActorFailureError
from stagewire.actor.system import ActorSystem

__all__ = [
    "CONTROL_LANE",
    "LANE_COUNT",
    "MAILBOX_CAPACITY_BYTES",
    "Actor",
    "ActorAddress",
    "ActorFailureError",
    "ActorSystem",
    "CallError",
    "Message",
]
