"""What each member is doing, from its record."""

from collections.abc import Collection, Mapping
from typing import Literal

import msgspec

from stagewire import VERSION_TAG
from stagewire.api.cluster_view.routes import RouteView, describe_route
from stagewire.api.health import (
    AUTHORITY_EXPIRY_TAG,
    CERTIFICATE_EXPIRY_TAG,
    CERTIFICATE_START_TAG,
    FAILED_RELOADS_TAG,
    URL_TAG,
    explain_health_reason,
)
from stagewire.membership.records import RELAY_ROLE, MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.placement.advertisement import Advertisement, parse_advertisement
from stagewire.transport.interface import Address, NodeId

MemberState = Literal[
    "serving", "spare", "loading", "draining", "failed", "blocked", "other_model", "unresponsive", "dead", "left"
]
Condition = tuple[MemberState, str]  # The state, and the same in words.

_STATUS_CONDITIONS: dict[MemberStatus, Condition] = {
    MemberStatus.SUSPECT: ("unresponsive", "does not answer"),
    MemberStatus.DEAD: ("dead", "dead"),
    MemberStatus.LEFT: ("left", "left the cluster"),
}


class MemberView(msgspec.Struct):
    node_id: NodeId
    address: Address
    role: str
    site: str
    status: str
    incarnation: int
    name: str | None
    version: str | None
    fingerprint: str | None  # Shortened by `compute_model_digest`.
    state: MemberState
    description: str
    url: str | None = None  # Of an entry node's HTTP API.
    certificate_expires_at: int | None = None  # Unix seconds.
    certificate_starts_at: int | None = None
    authority_expires_at: int | None = None  # Of a higher certificate in its chain, if that expires earlier.
    failed_reloads: list[str] = []  # The secrets whose file the node refused at its last SIGHUP.
    route: RouteView = msgspec.field(default_factory=RouteView)
    slowness: str | None = None  # How it is much slower than its peers.

    @property
    def is_live(self) -> bool:
        return self.state not in ("dead", "left")


def label_member(member: MemberView) -> str:
    gateway = (
        f" behind {member.route.gateway_host}"
        if member.route.kind == "outbound_only" and member.route.gateway_host
        else ""
    )
    return f"{member.name or f'{member.role} node'} at {member.address}{gateway}"


def describe_member(
    record: MemberRecord, served_digests: Collection[str], conditions: Mapping[NodeId, Condition]
) -> MemberView:
    """`conditions` has what the pipelines and the entry nodes report about a member, and its record does not."""
    advertisement = parse_advertisement(record.tags)
    return MemberView(
        record.node_id,
        record.address,
        record.role,
        record.site,
        record.status.name.lower(),
        record.incarnation,
        record.claims[0].name if record.claims else None,
        record.tags.get(VERSION_TAG),
        advertisement.model_digest if advertisement else None,
        *(
            _STATUS_CONDITIONS.get(record.status)
            or conditions.get(record.node_id)
            or _find_condition(record, advertisement, served_digests)
        ),
        url=record.tags.get(URL_TAG),
        certificate_expires_at=_parse_time_tag(record, CERTIFICATE_EXPIRY_TAG),
        certificate_starts_at=_parse_time_tag(record, CERTIFICATE_START_TAG),
        authority_expires_at=_parse_time_tag(record, AUTHORITY_EXPIRY_TAG),
        failed_reloads=record.tags.get(FAILED_RELOADS_TAG, "").split(),
        route=describe_route(record),
    )


def _parse_time_tag(record: MemberRecord, name: str) -> int | None:
    return int(record.tags[name]) if name in record.tags else None


def find_entry_condition(health_reason: str | None, local_health_reason: str | None) -> Condition | None:
    """Return None if `health_reason` describes the cluster and not the entry node that gave it."""
    if health_reason == "draining":
        return "draining", "draining"
    if health_reason == "entry_node_syncing":
        return "loading", "copying requests from the other entry nodes"
    if health_reason in (None, "no_pipeline_ready", "model_retiring") or health_reason == local_health_reason:
        return None
    return "failed", explain_health_reason(str(health_reason)).removesuffix(".")


def _find_condition(
    record: MemberRecord, advertisement: Advertisement | None, served_digests: Collection[str]
) -> Condition:
    if describe_route(record).kind == "unreachable":
        return "failed", "no peer can connect to it, and it has no relay: run `stagewire relay`, or open its port"
    if record.role == RELAY_ROLE:
        return "serving", "relaying"
    if advertisement is None or advertisement.model_digest not in served_digests:
        return "other_model", "has another model fingerprint"
    if advertisement.failure:
        return "failed", advertisement.failure
    if advertisement.unavailable_reason == "draining":
        return "draining", "draining"
    if record.role == ENTRY_ROLE or record.claims:
        return "serving", "serving"
    if advertisement.loading_stage is not None:
        return "loading", advertisement.describe_load()
    if advertisement.required_stage is None:
        return "spare", "spare"
    return "spare", f"spare for {advertisement.pinned_name or f'stage {advertisement.required_stage}'}"
