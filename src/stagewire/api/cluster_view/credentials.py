"""Diagnoses secrets that a node could not reload, and TLS certificates outside their validity periods."""

import time
from collections.abc import Iterator, Sequence

from stagewire.api.cluster_view.members import MemberView, label_member
from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.snapshot import ClusterSnapshot, Problem, Severity
from stagewire.transport.interface import NodeId

EXPIRY_NOTICE_S = 14 * 24 * 3600.0

_STALE_SECRETS = {
    "api_keys": "The API key file was refused, so the old keys still apply, removed ones included",
    "cluster_keys": "The cluster key file was refused, so the old keys still apply, removed ones included",
    "tls_certificate": "The TLS certificate file was refused, so the old certificate is still served",
}
_CERTIFICATE_CONDITIONS: dict[str, tuple[Severity, str]] = {
    "expired": ("critical", "The TLS certificate expired at {}, so clients cannot connect"),
    "not_yet_valid": ("critical", "The TLS certificate is not valid before {}, so clients cannot connect"),
    "authority_expired": (
        "warning",
        "A CA certificate in the TLS chain expired at {}, so clients connect only if they have a current one",
    ),
    "expiring": ("notice", "The TLS certificate expires at {}"),
}
_RENEWAL_REMEDY = "Replace the files of --tls-cert and --tls-key, and send SIGHUP (`systemctl reload`) to each node."


def find_credential_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    live_members = [member for member in snapshot.members if member.is_live]
    for secret, consequence in _STALE_SECRETS.items():
        if members := [member for member in live_members if secret in member.failed_reloads]:
            yield Problem(
                "critical",
                f"{consequence}. {_list_nodes(members)}",
                f"Correct the file, and send SIGHUP again. The node's log has the cause in `{secret}_reload_failed`.",
            )
    yield from _find_certificate_problems(live_members, snapshot.node_id, snapshot.activity.time)


def _find_certificate_problems(members: Sequence[MemberView], local_id: NodeId, now: float) -> Iterator[Problem]:
    diagnoses = [(member, *diagnosis) for member in members if (diagnosis := _diagnose_certificate(member, now))]
    for condition, (severity, template) in _CERTIFICATE_CONDITIONS.items():
        if matches := [(member, unix_time) for member, name, unix_time in diagnoses if name == condition]:
            affected, times = zip(*matches, strict=True)
            message = template.format(time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(min(times))))
            is_outage = severity == "critical" and any(member.node_id == local_id for member in affected)
            yield Problem(severity, f"{message}. {_list_nodes(affected)}", _RENEWAL_REMEDY, is_outage=is_outage)


def _diagnose_certificate(member: MemberView, now: float) -> tuple[str, int] | None:
    """Return the worst key of `_CERTIFICATE_CONDITIONS` that applies, and the Unix time for its message."""
    if member.certificate_expires_at is None:
        return None
    if member.certificate_expires_at <= now:
        return "expired", member.certificate_expires_at
    if member.certificate_starts_at is not None and now < member.certificate_starts_at:
        return "not_yet_valid", member.certificate_starts_at
    expires_at = member.authority_expires_at or member.certificate_expires_at
    if expires_at <= now:
        return "authority_expired", expires_at
    return ("expiring", expires_at) if expires_at < now + EXPIRY_NOTICE_S else None


def _list_nodes(members: Sequence[MemberView]) -> str:
    return f"On {format_count(len(members), 'node')}: {format_list([label_member(member) for member in members])}."
