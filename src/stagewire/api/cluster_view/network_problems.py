"""The problems of seeds and relays."""

from collections.abc import Iterator, Sequence

from stagewire.api.cluster_view.members import MemberView, label_member
from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.snapshot import Problem
from stagewire.pipeline.names import ENTRY_ROLE

RELAY_REMEDY = "Run `stagewire relay` on a machine that accepts connections, or open the `--listen` port of each."


def find_network_problems(members: Sequence[MemberView]) -> Iterator[Problem]:
    members = [member for member in members if member.status == "alive"]
    if stranded := [member for member in members if not member.route.has_live_seed]:
        addresses = sorted(
            member.address
            for member in members
            if member.role == ENTRY_ROLE and member.route.kind in ("direct", "tcp_only")
        )
        yield Problem(
            "warning",
            f"No address in `--seeds` is alive for {_describe_members(stranded)}. "
            "A new node with those seeds cannot join, and a restarted one only through its state directory.",
            f"Point the seeds' DNS names at live entry nodes, or restart each with `--seeds {','.join(addresses)}`.",
        )
    hidden = [member for member in members if member.route.kind == "outbound_only"]
    if exposed := [member for member in hidden if len(member.route.relay_ids) == 1]:
        yield Problem("notice", f"Only one relay leads to {_describe_members(exposed)}.", RELAY_REMEDY)


def _describe_members(members: Sequence[MemberView]) -> str:
    return f"{format_count(len(members), 'node')}: {format_list([label_member(member) for member in members])}"
