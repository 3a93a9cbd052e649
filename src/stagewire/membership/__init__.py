"""SWIM membership with Lifeguard and anti-entropy."""

from stagewire.membership.membership import Membership
from stagewire.membership.records import Claim, MemberRecord, MemberStatus
from stagewire.membership.settings import MembershipSettings

__all__ = ["Claim", "MemberRecord", "MemberStatus", "Membership", "MembershipSettings"]
