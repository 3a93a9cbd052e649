"""The version of the wire protocol, and the reasons for which a node rejects a connection or a datagram."""

import enum

# This release speaks every version from MIN_PROTOCOL_VERSION to PROTOCOL_VERSION. docs/membership.md has the rules.
PROTOCOL_VERSION = 9
MIN_PROTOCOL_VERSION = 9
VERSION_RANGE = bytes((PROTOCOL_VERSION, MIN_PROTOCOL_VERSION))  # Part of every datagram and every hello.


class RejectionReason(enum.StrEnum):
    """The `reason` field of the `connection_rejected` and `datagram_rejected` events."""

    WRONG_CLUSTER_KEY = "wrong_cluster_key"
    WRONG_PROTOCOL_VERSION = "wrong_protocol_version"
    WRONG_RECIPIENT = "wrong_recipient"
    UNKNOWN_SERVICE = "unknown_service"
    TOO_MANY_HANDSHAKES = "too_many_handshakes"
    FRAME_TOO_LARGE = "frame_too_large"
    CORRUPT_FRAME = "corrupt_frame"
    TLS_ERROR = "tls_error"
    MALFORMED = "malformed"


class ProtocolError(Exception):
    """Received bytes are unacceptable. `detail` is logged, so it never quotes them."""

    def __init__(self, reason: RejectionReason, detail: str) -> None:
        super().__init__(f"{reason}: {detail}")
        self.reason = reason
        self.detail = detail


def check_version_range(version_range: bytes) -> None:
    """Raise `ProtocolError` unless the peer's `VERSION_RANGE` shares a version with that of this node."""
    if len(version_range) != len(VERSION_RANGE):
        raise ProtocolError(RejectionReason.MALFORMED, "the protocol version is missing")
    newest_version, oldest_version = version_range
    if newest_version < MIN_PROTOCOL_VERSION or oldest_version > PROTOCOL_VERSION:
        raise ProtocolError(
            RejectionReason.WRONG_PROTOCOL_VERSION,
            f"the peer uses protocol version {newest_version}, and this node supports versions"
            f" {MIN_PROTOCOL_VERSION} to {PROTOCOL_VERSION}",
        )
