"""Names the stage nodes that the planner has found much slower than their peers."""

from collections.abc import Iterable

from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.snapshot import SEVERITIES, Problem, Severity
from stagewire.membership.records import MemberRecord
from stagewire.placement.advertisement import parse_advertisement

_REMEDIES: dict[Severity, str] = {
    "warning": "A faster spare takes the name if one exists. Otherwise start a stage node, or repair this machine.",
    "notice": "Check its machine and network. It serves again when no other spare fits, or once the verdict expires.",
}


def add_slow_nodes(problems: Iterable[Problem], records: Iterable[MemberRecord]) -> list[Problem]:
    """Return `problems` with those of the slow nodes among `records`, the most severe first."""
    labels: dict[Severity, list[str]] = {}
    for record in records:
        if record.is_live and (advertisement := parse_advertisement(record.tags)) and advertisement.slowness:
            label = f"{record.claims[0].name if record.claims else 'spare'} at {record.address}"
            labels.setdefault("warning" if record.claims else "notice", []).append(
                f"{label} ({advertisement.slowness})"
            )
    slow_problems = (
        Problem(severity, f"{format_count(len(items), 'slow node')}: {format_list(items)}.", _REMEDIES[severity])
        for severity, items in labels.items()
    )
    return sorted([*problems, *slow_problems], key=lambda problem: SEVERITIES.index(problem.severity))
