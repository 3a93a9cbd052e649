"""The problems of seeds and relays."""

from collections.abc import Iterator, Sequence

from stagewire.api.cluster_view.members import MemberView, label_member
from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.snapshot import Problem
from stagewire.membership.records import RELAY_ROLE
from stagewire.pipeline.names import ENTRY_ROLE

MAX_STAGE_SEED_COUNT = 3
RELAY_REMEDY = "Run `stagewire relay` on a machine that accepts connections, or open the `--listen` port of each."


def find_network_problems(members: Sequence[MemberView]) -> Iterator[Problem]:
    members = [member for member in members if member.status == "alive"]
    if stranded := [member for member in members if not member.route.has_live_seed]:
        reachable = [member for member in members if member.route.kind in ("direct", "tcp_only")]
        seeds = (
            [member for member in reachable if member.role == ENTRY_ROLE]
            or [member for member in reachable if member.role == RELAY_ROLE]
            or reachable[:MAX_STAGE_SEED_COUNT]
        )
        addresses = ",".join(sorted(member.address for member in seeds))
        remedy = f"Point the seeds' DNS names at live nodes, or restart each with `--seeds {addresses}`."
        yield Problem(
            "warning",
            f"No address in `--seeds` is alive for {_describe_members(stranded)}. "
            "A new node with those seeds cannot join, and a restarted one only through its state directory.",
            remedy if seeds else RELAY_REMEDY,
        )
    hidden = [member for member in members if member.route.kind == "outbound_only"]
    if exposed := [member for member in hidden if len(member.route.relay_ids) == 1]:
        yield Problem("notice", f"Only one relay leads to {_describe_members(exposed)}.", RELAY_REMEDY)


def _describe_members(members: Sequence[MemberView]) -> str:
    return f"{format_count(len(members), 'node')}: {format_list([label_member(member) for member in members])}"
