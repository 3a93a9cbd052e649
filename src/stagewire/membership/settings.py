"""The constants of the membership protocol. journal/membership-*.md has the measurements behind them."""

import msgspec


class MembershipSettings(msgspec.Struct, frozen=True, kw_only=True):
    probe_interval_s: float = 1.0
    # Bounds of the direct probe's timeout, which follows the target's measured round trip.
    min_probe_timeout_s: float = 0.5
    max_probe_timeout_s: float = 2.0
    min_short_probe_timeout_s: float = 0.1  # Replaces the minimum while several other members are unreachable.
    # Bounds of the indirect probe's timeout for an open port. It follows the round trips to the target and the relays.
    min_indirect_timeout_s: float = 1.5
    max_indirect_timeout_s: float = 4.0
    indirect_probe_count: int = 3
    # A TCP port that is closed or unreachable rules out a slow process, so the timeouts then follow the network alone.
    checks_ports: bool = True
    # After a suspicion, each node probes among this many members that precede it in id order.
    monitored_member_count: int = 8

    # The suspicion timeout falls from the maximum to the minimum as independent confirmations arrive.
    min_suspicion_timeout_s: float = 5.0
    max_suspicion_timeout_s: float = 12.0
    expected_confirmation_count: int = 2
    # Each node pings a suspect itself during the last part of the suspicion timeout.
    verification_ping_count: int = 2
    verification_interval_s: float = 0.75
    # Another node's declaration of a death is accepted only for a member that was a suspect here for this long.
    min_corroboration_s: float = 2.0

    # Self-doubt multiplies timeouts by at most this value.
    max_local_health_multiplier: int = 5
    max_stretched_suspicion_timeout_s: float = 20.0
    # A member publishes its recent stalls. Each second of stall adds this many seconds to a suspicion of it.
    stall_multiplier: float = 8.0
    # A node that receives no datagram for this long is isolated.
    isolation_timeout_s: float = 3.0

    gossip_interval_s: float = 0.1
    gossip_fanout: int = 8
    max_gossip_batches_per_interval: int = 4
    max_queued_update_count: int = 256

    join_timeout_s: float = 2.0
    reconnect_interval_s: float = 2.0
    seed_role: str = "entry"  # The addresses of members with this role replace configured seeds that have gone.
    is_relay: bool = True  # Whether other nodes may choose this one as their relay.
    # A member with `seed_role` relays large payloads at most at this rate, which leaves its CPU to its own work.
    seed_relay_bytes_per_s: float = 64 * 2**20
    tombstone_retention_s: float = 1200.0
    max_tombstone_count: int = 4096

    @property
    def max_shared_age_s(self) -> float:
        """Older knowledge is not shared, because the recipient may have collected the tombstone that supersedes it."""
        return self.tombstone_retention_s / 2


# SWIM as first published, for comparison in benchmarks: a probe fits in one period, every timeout is fixed, and a
# declared death is accepted at once. It declares live nodes dead on slow links (journal/membership-detection.md).
PLAIN_SWIM_SETTINGS = MembershipSettings(
    min_probe_timeout_s=0.5,
    max_probe_timeout_s=0.5,
    min_indirect_timeout_s=0.5,
    max_indirect_timeout_s=0.5,
    min_suspicion_timeout_s=5.0,
    max_suspicion_timeout_s=5.0,
    checks_ports=False,
    monitored_member_count=0,
    expected_confirmation_count=0,
    verification_ping_count=0,
    min_corroboration_s=0.0,
    max_local_health_multiplier=1,
    stall_multiplier=0.0,
    max_stretched_suspicion_timeout_s=5.0,
    isolation_timeout_s=float("inf"),
)
