"""The order in which stages get a conversation's copy, and are searched for it. Every stage derives the same one."""

from xxhash import xxh3_64_intdigest

from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import STAGE_ROLE, parse_stage_name

COPY_PEER_COUNT = 8
SEARCH_PEER_COUNT = 2 * COPY_PEER_COUNT  # A copy is still found after as many peers have joined ahead of its holder.
MODEL_TAG = "model"  # In a member record.


def rank_peers(membership: Membership, root_key: bytes, stage_index: int) -> list[MemberRecord]:
    """Return the other stages of this model that are not suspected: those of `stage_index` first, each by a hash."""
    local = membership.local_record
    peers = (
        record
        for record in membership.get_members()
        if record.role == STAGE_ROLE
        and record.status == MemberStatus.ALIVE
        and record.node_id != local.node_id
        and record.tags.get(MODEL_TAG) == local.tags.get(MODEL_TAG)
    )
    return sorted(
        peers,
        key=lambda peer: (not serves_stage(peer, stage_index), xxh3_64_intdigest(root_key + peer.node_id.encode())),
    )


def serves_stage(record: MemberRecord, stage_index: int) -> bool:
    return any((name := parse_stage_name(claim.name)) and name.stage == stage_index for claim in record.claims)
