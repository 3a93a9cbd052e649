"""The cases of `targets.py` with faults, under the `chat` workload. Each returns the figures that its target names."""

import random
import time

from trial import DEFAULT_CONFIG, round_percent, round_percentiles

from stagewire.config import ClusterConfig, Config
from stagewire.launcher.event_logs import select_events
from stagewire.testing.attribution import FaultAttribution
from stagewire.testing.degradation import measure_recovery_time
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.fault_schedule import FAULT_KINDS, FaultTiming, ScheduleRunner, plan_faults
from stagewire.testing.report import RECOVERY_S, summarize_durations

STAGE_COUNT = DEFAULT_CONFIG.model.stage_count
SINGLE_FAULT_TIMING = FaultTiming(interval_s=3.0, duration_s=2.0, replacement_delay_s=1.0)
LONG_LINK = LinkConditions(min_round_trip_s=0.3, max_round_trip_s=0.3, loss_probability=0.0)


def summarize_gaps(trial, percents=(99,)):
    """Add each kind's details to the figures, and return its fault gap."""
    faults = trial.report.faults
    trial.figures["faults"] = {
        kind: {
            "count": summary.fault_count,
            "touched": summary.touched_count,
            "rewired": summary.rewired_count,
            "gap_p50_p90_p99_max_ms": round_percentiles(summary.gap, 50, 90, 99, 100),
            "first_token_ms": round_percentiles(summary.time_to_first_token, 50, 99),
        }
        for kind, summary in faults.items()
    }
    return {kind: round_percentiles(summary.gap, *percents) for kind, summary in faults.items()}


def open_cluster(trial, kinds, pipeline_count, model=DEFAULT_CONFIG.model, **options):
    return trial.open_cluster(
        pipeline_count,
        Config(ClusterConfig(pipeline_count), model),
        has_network=any(FAULT_KINDS[kind].needs_network for kind in kinds),
        has_faulty_backend=any(FAULT_KINDS[kind].needs_faulty_backend for kind in kinds),
        **options,
    )


def measure_faults(trial, kinds, pipeline_count=8, timing=SINGLE_FAULT_TIMING, workload_options=None, **options):
    """Inject each kind in turn."""
    plan = [
        fault
        for index, kind in enumerate(kinds)
        for fault in plan_faults([kind], trial.fault_count, STAGE_COUNT, trial.seed + index)
    ]
    with (
        open_cluster(trial, kinds, pipeline_count, **options) as scenario,
        trial.send_load(scenario, **workload_options or {}),
    ):
        ScheduleRunner(scenario.injector, plan, timing).run()
        time.sleep(timing.interval_s)  # The last replacement joins under load.
    return summarize_gaps(trial)


def measure_degradation(trial, kind, duration_s, pipeline_count=8):
    """`recovery_ms` (p50, p99) lasts from a fault until a stream that it touched has the normal token time again."""
    timing = FaultTiming(interval_s=duration_s + RECOVERY_S, duration_s=duration_s)
    gaps = measure_faults(trial, [kind], pipeline_count, timing)
    attribution, normal_s = FaultAttribution(trial.history, trial.events), trial.report.token_time.p50_ms / 1000
    recovery_times = summarize_durations(
        measure_recovery_time(stream.token_times, normal_s, fault.time, fault.ended_at)
        for fault in trial.history.faults
        for stream, _ in attribution.find_touched_streams(fault)
    )
    return gaps | {"recovery_ms": round_percentiles(recovery_times, 50, 99)}


def measure_slow_stage_with_spare(trial, slowdown_factor=20, duration_s=30):
    """`swap_s` lasts from the slowdown of a stage of the only pipeline until the spare is wired."""
    with open_cluster(trial, ["slow"], 1, spare_count=1) as scenario, trial.send_load(scenario):
        node = scenario.cluster.find_stage(0, trial.seed % STAGE_COUNT)
        scenario.injector.slowdown_factor = slowdown_factor
        fault = scenario.injector.slow_forward(node)
        time.sleep(duration_s)
        fault.heal()
    swap_times = [
        round(event["time"] - fault.record.time, 1)
        for event in select_events(trial.events, "epoch_started")
        if event["time"] > fault.record.time and node.node_id not in event["members"]
    ]
    return summarize_gaps(trial) | {"swap_s": min(swap_times, default="inf")}


def measure_mass_fault(trial, kind, pipeline_count, duration_s, **options):
    """`rate_percent` compares the 5 s after `RECOVERY_S` with the earlier rate of as many pipelines as remain."""
    timing = FaultTiming(interval_s=RECOVERY_S, duration_s=duration_s, replacement_delay_s=duration_s)
    with open_cluster(trial, [kind], pipeline_count, **options) as scenario, trial.send_load(scenario):
        stage_ids = {stage.node_id for stage in scenario.cluster.stages}
        ScheduleRunner(scenario.injector, plan_faults([kind], 1, STAGE_COUNT, trial.seed), timing).run()
        time.sleep(RECOVERY_S)
    (fault,) = trial.history.faults
    victim_count = len(stage_ids.intersection(fault.nodes))
    possible_count = (len(stage_ids) - victim_count) // STAGE_COUNT
    if not FAULT_KINDS[kind].is_loss:
        possible_count += victim_count // STAGE_COUNT
    return {
        "gap_p90_p99_ms": summarize_gaps(trial, (90, 99))[kind],
        "rate_percent": round_percent(trial.report.faults[kind].recovered_rate_share * pipeline_count / possible_count),
    }


def measure_only_pipeline(trial, kind):
    """A spare takes the lost name. A new spare then starts, and the streams run before the next fault."""
    with open_cluster(trial, [kind], 1, spare_count=1) as scenario, trial.send_load(scenario):
        cluster, injector = scenario.cluster, scenario.injector
        inject_fault = injector.kill_node if kind == "kill" else injector.lose_node_silently
        for planned in plan_faults([kind], trial.fault_count, STAGE_COUNT, trial.seed):
            fault = inject_fault(cluster.find_stage(0, planned.stage_index))
            cluster.wait_until_ready()
            fault.record.ended_at = time.time()
            cluster.start_node(cluster.create_stage_spec())
            time.sleep(RECOVERY_S)
    return summarize_gaps(trial)


def measure_distant_replacement(trial):
    """The only pipeline loses a stage, and its replacement starts 10 s later behind a 300 ms link."""
    with trial.open_cluster(1, has_network=True) as scenario, trial.send_load(scenario):
        cluster, stage_index = scenario.cluster, trial.seed % STAGE_COUNT
        fault = scenario.injector.kill_node(cluster.find_stage(0, stage_index))
        time.sleep(10)
        spec = cluster.create_stage_spec(stage_index, 0)
        remove_delay = scenario.injector.network.delay_hosts([spec.host], LONG_LINK)
        started_at = fault.record.ended_at = time.time()
        cluster.start_node(spec)
        time.sleep(45)
        remove_delay()
    stalled = [stream for stream in trial.history.accepted_streams if stream.sent_at < started_at < stream.ended_at]
    arrivals = [min((item for item in stream.token_times if item > started_at), default=1e18) for stream in stalled]
    return {"resume_s": [round(select(arrivals) - started_at, 1) for select in (min, max)]}


def measure_two_sites(trial, pipeline_count=8):
    """Free stages start in random order, half of them at a second site 300 ms away."""
    pipeline_count += pipeline_count % 2
    with trial.open_cluster(0, has_network=True) as scenario:
        cluster = scenario.cluster
        specs = [
            cluster.create_stage_spec(site=site) for site in ("east", "west") * (pipeline_count * STAGE_COUNT // 2)
        ]
        scenario.injector.network.delay_hosts([spec.host for spec in specs[1::2]], LONG_LINK, is_one_site=True)
        for spec in random.Random(trial.seed).sample(specs, len(specs)):
            cluster.start_node(spec)
        started_at = time.time()

        def count_local_pipelines():
            return sum(len({node.spec.site for node in nodes}) == 1 for nodes in cluster.get_ready_pipelines().values())

        cluster.wait_until(lambda: count_local_pipelines() == pipeline_count, "pipelines that each lie within one site")
        ready_s = time.time() - started_at
        with trial.send_load(scenario, name="decode"):
            trial.measure_for(5)
    return {"ready_s": round(ready_s, 1)}


def measure_hedge_cost(trial, condition):
    """No fault, with one stage of every pipeline on a relay link, or on a saturated core."""
    with trial.open_cluster(4, has_network=condition == "relay") as scenario:
        stages = [nodes[pipeline] for pipeline, nodes in scenario.cluster.get_ready_pipelines().items()]
        injector = scenario.injector
        faults = [injector.delay_nodes(stages)] if condition == "relay" else list(map(injector.saturate_cpu, stages))
        with trial.send_load(scenario):
            trial.measure_for(45)
            for fault in faults:
                fault.heal()
    summarize_gaps(trial)
    return {name: trial.figures[name] for name in ("false_death_count", "rewiring_count")}
