"""The cases of `targets.py` without faults. Each returns the figures that its target names."""

import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace
from trial import DEFAULT_CONFIG, round_percent, round_percentiles

from stagewire.config import ComputeConfig, Config
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.testing.report import get_steady_window, summarize_first_tokens
from stagewire.testing.roofline import measure_local_hardware
from stagewire.testing.workloads import BURST_USERS, Workload, WorkloadSpec

MODEL = DEFAULT_CONFIG.model
RING_DURATION_S = 3.0
SCRIPT_DIRECTORY = Path(__file__).parent


def scale_delays(factor):
    compute = DEFAULT_CONFIG.compute
    return Config(compute=ComputeConfig(compute.delay_ms * factor, compute.prefill_delay_ms * factor))


def compute_chat_capacity(pipeline_count):
    return pipeline_count * Workload(WorkloadSpec(), MODEL).compute_capacity(DEFAULT_CONFIG.compute)


def create_prompts(prompt_tokens, output_tokens, count):
    """Return unique requests of different users."""
    workload = Workload(WorkloadSpec(prompt_tokens=prompt_tokens, output_tokens=output_tokens), MODEL)
    return [workload.create_request() | {"user": f"prompt-{index}"} for index in range(count)]


def run_ring(command, sequence_count):
    """Return the tokens/s of `floor_ring.py` or `peer_ring.py`."""
    command = [*command, "--sequences", str(sequence_count), "--seconds", str(RING_DURATION_S)]
    with tempfile.TemporaryDirectory() as home_directory:  # Ray stores a token there.
        environment = os.environ | {"HOME": home_directory}
        result = subprocess.run(command, capture_output=True, text=True, env=environment)
    if result.returncode:
        raise SystemExit(f"{shlex.join(map(str, command))} failed: {result.stderr[-500:]}")
    return json.loads(result.stdout.splitlines()[-1])["tokens_per_second"]


def run_floor_ring(sequence_count):
    return run_ring([sys.executable, SCRIPT_DIRECTORY / "floor_ring.py", "--protection", "aes-gcm"], sequence_count)


def run_ray_ring(python, sequence_count):
    """Ray contacts cloud metadata addresses by default, so it gets only a loopback interface."""
    isolation = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    return run_ring([*isolation, python, SCRIPT_DIRECTORY / "peer_ring.py", "--peer", "ray-compiled"], sequence_count)


def measure_load(trial, pipeline_count, duration_s, **workload_options):
    with trial.open_cluster(pipeline_count) as scenario, trial.send_load(scenario, **workload_options):
        trial.measure_for(duration_s)
    return {"gap_p99_ms": round_percentiles(trial.report.longest_gap, 99)}


def measure_mixed(trial, pipeline_count=4):
    measure_load(trial, pipeline_count, 30, name="mixed", warmup_s=10)
    start, end = get_steady_window(trial.history)
    streams = [stream for stream in trial.select_sent_streams() if stream.body["user"] not in BURST_USERS]
    prefill_count = sum(
        stream.prompt_tokens
        for stream in trial.history.streams
        if stream.token_times and start <= stream.token_times[0] < end
    )
    # A prompt position occupies a stage for its delay or its measured CPU time. The roofline uses the floor instead.
    compute, hop_ms = DEFAULT_CONFIG.compute, (trial.report.cpu_us_per_hop or 0) / 1000
    busy_ms_per_s = trial.report.tokens_per_s * compute.delay_ms
    busy_ms_per_s += prefill_count / (end - start) * max(compute.prefill_delay_ms, hop_ms)
    return {
        "chat_first_token_ms": round_percentiles(summarize_first_tokens(streams), 50, 99),
        "chat_429_percent": round_percent(sum(stream.http_status == 429 for stream in streams) / len(streams)),
        "busy_percent": round_percent(busy_ms_per_s / 1000 / pipeline_count),
        "rss_mib": trial.figures["peak_rss_mib"],
    }


def measure_maximum_prompts(trial, pipeline_count=2, prompt_count=4):
    """Simultaneous prompts of the maximum length, beside `chat` at half of capacity."""
    bodies = create_prompts(MODEL.max_context_tokens - 16, 16, prompt_count)
    with (
        trial.open_cluster(pipeline_count) as scenario,
        trial.send_load(scenario, requests_per_s=compute_chat_capacity(pipeline_count) / 2) as load,
    ):
        records = load.send_requests(bodies)
    return {
        "completed": [sum(record.outcome == "completed" for record in records), prompt_count],
        "last_end_s": round(max(record.ended_at - record.sent_at for record in records), 1),
        "rss_mib": trial.figures["peak_rss_mib"],
    }


def measure_excess(trial, pipeline_count, duration_s, **workload_options):
    measure_load(trial, pipeline_count, duration_s, **workload_options)
    return {"refusal_ms": round_percentiles(trial.report.time_to_rejection, 99, 100)}


def measure_overload(trial, pipeline_count=3):
    rate = 3 * compute_chat_capacity(pipeline_count)
    return measure_excess(trial, pipeline_count, 25, warmup_s=10, requests_per_s=rate, heavy_user_share=0.5)


def measure_multi_turn(trial, pipeline_count=3):
    measure_load(trial, pipeline_count, 50, name="multi-turn")
    return {"cache_hit_percent": round_percent(trial.report.cache_hit_share)}


def measure_stage_speed(trial, delay_factor, pipeline_count, duration_s, **workload_options):
    """Only the stages have the scaled delays. The entry nodes keep the defaults."""
    config = scale_delays(delay_factor)

    def get_node_config(spec):
        return config if spec.role == STAGE_ROLE else DEFAULT_CONFIG

    with (
        trial.open_cluster(pipeline_count, config, get_node_config=get_node_config) as scenario,
        trial.send_load(scenario, **workload_options),
    ):
        trial.measure_for(duration_s)
    return {}


def measure_one_slow_stage(trial, pipeline_count, delay_factor=4):
    """Stage 5 of pipeline 0 is slow."""

    def get_node_config(spec):
        return scale_delays(delay_factor) if (spec.pipeline, spec.stage_index) == (0, 5) else DEFAULT_CONFIG

    relative_speed = (pipeline_count - 1 + 1 / delay_factor) / pipeline_count
    hardware = replace(measure_local_hardware(MODEL), relative_speed=relative_speed)
    with (
        trial.open_cluster(pipeline_count, get_node_config=get_node_config) as scenario,
        trial.send_load(scenario, warmup_s=12, hardware=hardware),
    ):
        trial.measure_for(30)
    return {}


def measure_slow_links(trial, activations_per_s=500):
    bytes_per_s = activations_per_s * MODEL.activation_bytes
    hardware = replace(measure_local_hardware(MODEL), link_bytes_per_s=bytes_per_s)
    with trial.open_cluster(2, has_network=True) as scenario:
        for stage in scenario.cluster.stages:
            scenario.injector.network.limit_rate(stage.spec.host, bytes_per_s)
        # The first prompts of 15 streams occupy a link for 35 s.
        with trial.send_load(scenario, warmup_s=40, hardware=hardware):
            trial.measure_for(50)
    return {}


def measure_no_delay(trial, stream_count):
    with (
        trial.open_cluster(1, scale_delays(0)) as scenario,
        trial.send_load(scenario, warmup_s=2, name="decode", stream_count=stream_count),
    ):
        trial.measure_for(5)
    rates = {"floor": run_floor_ring(stream_count)}
    if trial.peer_python:
        rates["ray"] = run_ray_ring(trial.peer_python, stream_count)
    trial.figures |= {f"{name}_tokens_per_s": rate for name, rate in rates.items()}
    return {f"{name}_ratio": round(trial.report.tokens_per_s / rate, 2) for name, rate in rates.items()}


def measure_idle_first_token(trial, prompt_tokens=1000, request_count=10):
    records = []
    # The workload sends nothing: its first arrival is hours away.
    with trial.open_cluster(1) as scenario, trial.send_load(scenario, warmup_s=0, requests_per_s=1e-9) as load:
        for body in create_prompts(prompt_tokens, 1, request_count):
            time.sleep(0.5)  # Longer than TCP's idle timeout for the congestion window.
            records += load.send_requests([body])
    floor_ms = trial.figures["floor_ms"] = round(1000 * prompt_tokens / run_floor_ring(15), 1)
    return {"floor_ratio": round(summarize_first_tokens(records).p50_ms / floor_ms, 2)}


def measure_idle_cpu(trial):
    with trial.open_cluster(2) as scenario, trial.send_load(scenario, warmup_s=3, requests_per_s=1e-9) as load:
        stages, started_at = scenario.cluster.stages, time.monotonic()
        initial_s = sum(stage.get_cpu_seconds() for stage in stages)
        trial.measure_for(10)
        used_s = sum(stage.get_cpu_seconds() for stage in stages) - initial_s
        share = used_s / len(stages) / (time.monotonic() - started_at)
        load.send_requests(create_prompts(32, 1, 1))  # Gives the checks their evidence.
    return {"stage_cpu_percent": round_percent(share), "rss_mib": trial.figures["peak_rss_mib"]}
