"""The cluster, the workload and the fault rates that one seed selects."""

import dataclasses
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from stagewire.config import (
    MAX_DRAFT_TOKENS,
    ClusterConfig,
    ComputeConfig,
    Config,
    EntryConfig,
    ModelConfig,
    StageConfig,
)
from stagewire.entry.request_log.ids import SHARD_COUNT
from stagewire.membership.settings import PLAIN_SWIM_SETTINGS
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.kv_cache.budget import BLOCK_OVERHEAD_BYTES
from stagewire.pipeline.messages import count_blocks
from stagewire.pipeline.priority import Priority
from stagewire.testing.simulation.cluster import Placement

MAX_CONTEXT_TOKENS = 256
MAX_OUTPUT_TOKENS = 96

FAULT_KINDS = (
    "kill",
    "silent_loss",
    "pause",
    "drain",
    "cpu_saturation",
    "address_reuse",
    "duplicate_stage",
    "empty_disk",
    "old_disk",
    "full_disk",
    "slow_disk",
    "power_loss",
    "partition",
    "one_way_cut",
    "tcp_cut",
    "connection_reset",
    "relay_link",
    "forward_error",
    "forward_hang",
    "load_hang",
    "payload_cut",
    "mass_loss",
    "pipeline_partition",
    "random_partition",
    "clock_step",
    "failing_disk",
    "damaged_disk",
)
# Lower seeds never enable these kinds: the tests pin those seeds' schedules.
FIRST_DEGRADATION_SEED = 1000
DEGRADATION_KINDS = ("slow_stage", "stutter", "flap")
FIRST_REQUEST_LOG_SEED = 100_000  # From this seed on, clients also delete requests.
REQUEST_LOG_KINDS = ("hung_disk", "clock_ahead", "drain_command", "mass_drain", "entry_partition")
FIRST_STORE_SEED = 1_000_000  # From this seed on, the faults and the clients concentrate on the request log.
STORE_KINDS = (
    "kill",
    "silent_loss",
    "pause",
    "drain",
    "drain_command",
    "power_loss",
    "empty_disk",
    "old_disk",
    "full_disk",
    "slow_disk",
    "failing_disk",
    "returning_disk",
    "double_loss",
    "site_loss",
    "tcp_reject",
    "tcp_cut",
    "one_way_cut",
    "partition",
    "entry_partition",
    "clock_step",
    "load_hang",
)
FIRST_EXPIRY_SEED = 2_000_000  # From this seed on, requests have priority classes, and expire during the run.
FIRST_DRAFT_SEED = 3_000_000  # From this seed on, streams have draft tokens, and resumes carry token ids.
FIRST_RECOVERY_SEED = 4_000_000  # From this seed on, the request log's faults include `RECOVERY_KINDS`.
RECOVERY_KINDS = ("unreadable_disk", "power_loss", "old_disk", "empty_disk", "forget")
LOSS_KINDS = ("site_loss", "double_loss", "returning_disk")  # Without other faults, these must need no operator.

# Declares a member dead well within its lease. Safety must not depend on the accuracy of failure detection.
SHORT_SUSPICION_SETTINGS = replace(
    PLAIN_SWIM_SETTINGS,
    min_probe_timeout_s=0.05,
    max_probe_timeout_s=0.05,
    min_indirect_timeout_s=0.05,
    max_indirect_timeout_s=0.05,
    min_suspicion_timeout_s=0.2,
    max_suspicion_timeout_s=0.2,
)


@dataclass(frozen=True)
class RunShape:
    config: Config
    pipeline_count: int
    placement: Placement
    entry_count: int
    spare_count: int
    site_delay_s: float | None  # One way, between any two sites. None for a single site.
    start_spread_s: float
    request_count: int
    shared_prefix_tokens: int
    fault_phase_s: float
    mean_fault_interval_s: float
    max_fault_duration_s: float
    fault_weights: dict[str, int]
    trigger_probability: float  # That a step of a recovery, such as a new claim, causes another fault.
    has_short_suspicions: bool
    entry_compute: ComputeConfig  # Unrelated to the stages' delays, which entry nodes must measure.
    stage_speed_range: float  # Each stage is up to this many times faster than `config.compute`.
    min_activations_per_s: float | None  # Of a stage's uplink. None is unlimited.
    link_rate_range: float  # Each uplink is up to this many times faster than the minimum.
    failing_request_probability: float
    delete_probability: float = 0.0
    site_count: int = 2
    shard_count: int = SHARD_COUNT  # Of the clients' keys. With few, a request finds a group from before the fault.
    targets_stores: bool = False  # Faults hit entry nodes, and clients cancel, read, retry and delete more often.
    has_expiry: bool = False
    priorities: tuple[Priority, ...] = ()  # Empty leaves the default.
    has_resume_state: bool = False  # As in `SimulatedClient`.


def scale_delays(compute: ComputeConfig, factor: float) -> ComputeConfig:
    return ComputeConfig(compute.delay_ms * factor, compute.prefill_delay_ms * factor, compute.batch_delay_ms * factor)


def _choose_compute(random: Random) -> ComputeConfig:
    """A token takes 0.1 to 100 ms. Long delays are likelier, since they keep streams open across faults."""
    slowest = ComputeConfig(100.0, random.choice((0.0, 1.0, 2.0)), random.choice((0.0, 0.0, 20.0)))
    return scale_delays(slowest, 0.0 if random.random() < 0.1 else 1000 ** -(random.random() ** 3))


def _choose_fault_weights(random: Random, seed: int) -> dict[str, int]:
    weights = {kind: random.randint(1, 4) for kind in random.sample(FAULT_KINDS, random.randint(1, 8))}
    if seed >= FIRST_DEGRADATION_SEED:
        weights |= {kind: random.randint(1, 4) for kind in DEGRADATION_KINDS if random.random() < 1 / 3}
    if seed >= FIRST_REQUEST_LOG_SEED:
        weights |= {kind: random.randint(2, 6) for kind in random.sample(REQUEST_LOG_KINDS, random.randint(1, 3))}
    return weights


def choose_shape(seed: int) -> RunShape:
    """Each run enables a random subset of the fault kinds, because one kind can mask the bugs that another finds."""
    if seed >= FIRST_RECOVERY_SEED:
        shape = _choose_store_shape(seed)
        return dataclasses.replace(shape, fault_weights=shape.fault_weights | dict.fromkeys(RECOVERY_KINDS, 3))
    if seed >= FIRST_DRAFT_SEED:
        return _choose_draft_shape(seed)
    if seed >= FIRST_EXPIRY_SEED:
        return _choose_expiry_shape(seed)
    return _choose_store_shape(seed) if seed >= FIRST_STORE_SEED else _choose_general_shape(seed)


def _choose_draft_shape(seed: int) -> RunShape:
    """Most of a pass is its fixed cost, as with a real model, so that drafts pay."""
    random, shape = Random(f"draft shape {seed}"), _choose_general_shape(seed)
    pass_ms = random.choice((30.0, 100.0, 100.0, 300.0))
    row_ms = pass_ms * random.choice((0.0, 0.01, 0.05, 0.1))
    config = replace(
        shape.config,
        model=replace(shape.config.model, draft_acceptance=random.choice((0.3, 0.5, 0.7, 0.7, 0.9, 1.0))),
        compute=ComputeConfig(row_ms, row_ms * random.choice((0.1, 1.0)), pass_ms),
        stage=replace(shape.config.stage, max_draft_tokens=random.choice((1, 4, 17, MAX_DRAFT_TOKENS))),
    )
    priorities = random.choice(((), (), tuple(Priority)))
    return dataclasses.replace(shape, config=config, priorities=priorities, has_resume_state=True)


def _choose_expiry_shape(seed: int) -> RunShape:
    random = Random(f"expiry shape {seed}")
    shape = random.choice((_choose_store_shape, _choose_general_shape))(seed)
    config = replace(shape.config, entry=replace(shape.config.entry, retention_s=random.choice((5.0, 15.0, 30.0))))
    return dataclasses.replace(shape, config=config, has_expiry=True, priorities=tuple(Priority))


def _choose_store_shape(seed: int) -> RunShape:
    """The pipelines are small and have ample capacity, so that most of the run's time goes to the entry nodes."""
    random, shape = Random(f"store shape {seed}"), _choose_general_shape(seed)
    config = replace(
        shape.config,
        cluster=ClusterConfig(),
        model=replace(shape.config.model, stage_count=random.choice((1, 2))),
        compute=ComputeConfig(random.choice((2.0, 10.0, 50.0)), 0.0, 0.0),
        entry=EntryConfig(max_streams_per_pipeline=50, stall_timeout_s=random.choice((15.0, 60.0))),
        stage=StageConfig(),
    )
    shape = dataclasses.replace(
        shape,
        config=config,
        pipeline_count=random.choice((1, 2)),
        placement="pinned",
        entry_count=random.choice((2, 3, 3, 4, 5, 5, 9)),
        spare_count=0,
        site_delay_s=random.choice((None, None, 0.005, 0.15)),
        site_count=random.choice((2, 3, 3)),
        request_count=random.randint(15, 40),
        fault_phase_s=random.uniform(20, 70),
        mean_fault_interval_s=random.choice((1.0, 3.0, 10.0)),
        max_fault_duration_s=random.choice((4.0, 15.0, 40.0)),
        fault_weights={kind: random.randint(1, 4) for kind in random.sample(STORE_KINDS, random.randint(1, 6))},
        has_short_suspicions=False,
        stage_speed_range=1.0,
        min_activations_per_s=None,
        delete_probability=0.4,
        shard_count=random.choice((1, 4, SHARD_COUNT)),
        targets_stores=True,
    )
    if random.random() < 0.2:  # A loss needs a repaired cluster, which is rare beside other faults.
        has_sites = random.random() < 0.6
        return dataclasses.replace(
            shape,
            entry_count=random.choice((3, 5, 6, 9) if has_sites else (5, 9)),
            site_delay_s=random.choice((0.005, 0.15)) if has_sites else None,
            site_count=3,
            fault_weights=dict(zip(LOSS_KINDS, (4 * has_sites, 1 if has_sites else 4, 1), strict=True)),
            mean_fault_interval_s=10.0,
            trigger_probability=0.2,
        )
    return shape


def _choose_general_shape(seed: int) -> RunShape:
    random = Random(f"shape {seed}")
    pipeline_count = random.choice((1, 1, 2, 2, 2, 3))
    stage_count = random.choice((1, 2, 2, 2, 3, 3, 3, 4, 8 if pipeline_count == 1 else 3))
    min_activations_per_s = random.choice((None, 300 * 1000 ** (random.random() ** 2)))
    activation_bytes = random.choice((16, 64, 1024))
    kv_bytes_per_token = random.choice((4, activation_bytes, activation_bytes * 5 // 2))
    block_bytes = BLOCK_POSITIONS * kv_bytes_per_token + BLOCK_OVERHEAD_BYTES
    context_mib = count_blocks(MAX_CONTEXT_TOKENS + MAX_OUTPUT_TOKENS) * block_bytes / 2**20
    config = Config(
        cluster=ClusterConfig(pipeline_count=random.choice((None, pipeline_count))),
        model=ModelConfig(
            stage_count=stage_count,
            activation_bytes=activation_bytes,
            kv_bytes_per_token=kv_bytes_per_token,
            max_context_tokens=MAX_CONTEXT_TOKENS,
            max_output_tokens=MAX_OUTPUT_TOKENS,
        ),
        compute=_choose_compute(random),
        entry=EntryConfig(max_streams_per_pipeline=random.choice((None, 3, 20, 20))),
        stage=StageConfig(kv_budget_mib=random.choice((None, None, context_mib, 4 * context_mib))),
    )
    placements: tuple[Placement, ...] = ("pinned", "stage", "free")
    is_long = random.random() < 0.15  # Long enough for the 60 s refusal.
    site_delay_s = random.choice((None, None, None, 0.005, 0.15))
    return RunShape(
        config=config,
        pipeline_count=pipeline_count,
        placement=random.choice(placements),
        entry_count=random.choice((2, 3, 3, 3, 4, 5 if seed < FIRST_REQUEST_LOG_SEED else 8)),
        spare_count=random.choice((0, 0, 1, 2)),
        site_delay_s=site_delay_s,
        start_spread_s=random.choice((0.0, 1.0, 6.0)),
        request_count=random.randint(4, 16),
        shared_prefix_tokens=random.choice((0, 32, 70)),
        fault_phase_s=random.uniform(80, 110) if is_long else random.uniform(15, 45),
        mean_fault_interval_s=random.choice((8.0, 20.0) if is_long else (1.0, 2.5, 6.0)),
        max_fault_duration_s=200.0 if is_long else random.choice((4.0, 15.0, 40.0)),
        fault_weights=_choose_fault_weights(random, seed),
        trigger_probability=random.choice((0.0, 0.05, 0.2)),
        has_short_suspicions=site_delay_s is None and random.random() < 0.3,
        entry_compute=_choose_compute(random),
        stage_speed_range=random.choice((1.0, 1.0, 10.0, 1000.0)),
        min_activations_per_s=min_activations_per_s,
        link_rate_range=random.choice((1.0, 10.0, 1000.0)),
        failing_request_probability=random.choice((0.0, 0.0, 0.0, 0.15)),
        delete_probability=0.0 if seed < FIRST_REQUEST_LOG_SEED else 0.4,
    )
