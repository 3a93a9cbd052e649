"""Epoch numbers: a counter in the high bits and the proposer in the low bits, below 2**53."""

import zlib

from stagewire.transport.interface import NodeId

PROPOSER_BITS = 24


def choose_epoch(highest_epoch: int, proposer_id: NodeId) -> int:
    counter = (highest_epoch >> PROPOSER_BITS) + 1
    return counter << PROPOSER_BITS | zlib.crc32(proposer_id.encode()) % (1 << PROPOSER_BITS)
