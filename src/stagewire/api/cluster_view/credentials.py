"""Diagnoses secrets that a node could not reload, and TLS certificates that expire."""

import math
import time
from collections.abc import Iterator, Sequence

from stagewire.api.cluster_view.members import MemberView, label_member
from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.snapshot import ClusterSnapshot, Problem

EXPIRY_NOTICE_S = 14 * 24 * 3600.0

_STALE_SECRETS = {
    "api_keys": "The API key file was refused, so the old keys still apply, removed ones included",
    "cluster_keys": "The cluster key file was refused, so the old keys still apply, removed ones included",
    "tls_certificate": "The TLS certificate file was refused, so the old certificate is still served",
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
    now = snapshot.activity.time
    expired = [member for member in live_members if _get_expiry(member) <= now]
    expiring = [member for member in live_members if now < _get_expiry(member) < now + EXPIRY_NOTICE_S]
    if expired:
        message = f"The TLS certificate expired at {_format_first_expiry(expired)}, so clients cannot connect"
        is_outage = any(member.node_id == snapshot.node_id for member in expired)
        yield Problem("critical", f"{message}. {_list_nodes(expired)}", _RENEWAL_REMEDY, is_outage=is_outage)
    if expiring:
        message = f"The TLS certificate expires at {_format_first_expiry(expiring)}"
        yield Problem("notice", f"{message}. {_list_nodes(expiring)}", _RENEWAL_REMEDY)


def _get_expiry(member: MemberView) -> float:
    return math.inf if member.certificate_expires_at is None else member.certificate_expires_at


def _list_nodes(members: Sequence[MemberView]) -> str:
    return f"On {format_count(len(members), 'node')}: {format_list([label_member(member) for member in members])}."


def _format_first_expiry(members: Sequence[MemberView]) -> str:
    return time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(min(map(_get_expiry, members))))
