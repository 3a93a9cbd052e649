"""One mass fault under closed-loop `chat` in the simulator, with unpinned stages and the real membership protocol.

    python -m benchmarks.mass_faults random-cut --pipelines 12 --link-rate 800 --seeds 1 2 3
    python -m benchmarks.mass_faults site-loss --sites 3 --link-rate 800

Each side's longest pause is divided into detection, regrouping and replay. Times are virtual seconds from the fault.
"""

import argparse
import gc
import itertools
import json
import math
import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import START_UNIX_TIME
from stagewire.testing.traces import sample_trace
from stagewire.testing.workloads import MAX_OUTPUT_TOKENS, STREAMS_PER_PIPELINE
from tests.support.simulated_load import (
    REFILL_INTERVAL_S,
    assert_no_failure,
    count_refusals,
    create_cluster,
    submit_prompt,
)

FAULTS = {
    "mass-loss": "10% of the stages and one entry node vanish",
    "site-loss": "a site vanishes, and its clients move",
    "site-cut": "a site is cut off with its clients",
    "random-cut": "a random third of the machines is cut off with a third of the clients",
}
CUT_STEP_COUNT = 5
SAMPLE_INTERVAL_S = 0.1
STEADY_WINDOW_S = 4.0  # Before the fault.


def get_percentiles(values):
    """Return the median, the 90th and 99th percentiles, and the maximum."""
    ordered = sorted(values) or [0.0]
    return [round(ordered[min(len(ordered) - 1, int(len(ordered) * share))], 2) for share in (0.5, 0.9, 0.99, 1)]


class Side:
    """The machines that reach each other after the fault, and the times at which they recovered."""

    def __init__(self, run, machines):
        self.entries = [entry for entry in run.entries if entry in machines]
        machines = [machine for machine in machines if machine.process.is_alive]
        self.node_ids = {machine.node_id for machine in machines}
        self.lost_ids = [machine.node_id for machine in run.cluster.machines if machine not in machines]
        self.expected_count = (len(machines) - len(self.entries)) // run.options.stages
        self.clients = []  # Those that had a token, and were unfinished at the fault.
        self.working_counts = []  # For each sample.
        self.suspected_s = self.declared_s = None  # When the first entry node knew of every lost node.

    def record_sample(self, elapsed_s):
        node = self.entries[0].node
        records = [node.membership.get_member(node_id) for node_id in self.lost_ids]
        if self.suspected_s is None and all(record.status for record in records):
            self.suspected_s = round(elapsed_s, 1)
        if self.declared_s is None and not any(record.is_live for record in records):
            self.declared_s = round(elapsed_s, 1)
        views = (view for entry in self.entries for view in entry.node.dispatcher.views.values())
        working = {view.head for view in views if view.is_ready and self.node_ids.issuperset(view.location)}
        self.working_counts.append(len(working))

    def find_time(self, working_count):
        """Return the time from which `working_count` pipelines have worked."""
        indexes = [index for index, count in enumerate(self.working_counts) if count < working_count]
        return round(SAMPLE_INTERVAL_S * (max(indexes, default=-1) + 2), 1)

    def compute_bound(self, position_count, pipeline_rate):
        """Return when the working pipelines could have passed `position_count`, with no token beside them."""
        counts = itertools.chain(self.working_counts, itertools.repeat(self.expected_count))
        totals = itertools.accumulate(count * pipeline_rate * SAMPLE_INTERVAL_S for count in counts)
        return round(SAMPLE_INTERVAL_S * next(i for i, total in enumerate(totals, 1) if total >= position_count), 1)


class Run:
    def __init__(self, options, seed):
        model = ModelConfig(stage_count=options.stages, kv_bytes_per_token=options.kv_bytes)
        compute = ComputeConfig(options.delay_ms, options.prefill_delay_ms)
        self.cluster = create_cluster(seed, Config(model=model, compute=compute))
        self.options, self.world, self.random = options, self.cluster.world, random.Random(seed)
        rows = list(sample_trace(seed))
        self.lengths = [
            (row.prompt_tokens // options.prompt_divisor, min(row.output_tokens, MAX_OUTPUT_TOKENS)) for row in rows
        ]
        self.cumulative_outputs = list(itertools.accumulate(output_count for _, output_count in self.lengths))
        self.entries = []
        self.reachable_entries = {}  # By the entry node that a client prefers.
        self.home_entries = {}  # By client.
        self.loss_timer = None
        self.replay_counts = {}  # By entry node and request: the longest replay after the fault.

    def start_nodes(self):
        """Pipelines and entry nodes are assigned to the sites in rotation."""
        cluster, options = self.cluster, self.options
        sites = [f"site-{index}" for index in range(options.sites)]
        self.entries = [cluster.start_entry(site=sites[index % len(sites)]) for index in range(options.entries)]
        for index in range(options.pipelines * options.stages):
            cluster.start_stage(site=sites[index // options.stages % len(sites)])
        hosts = [[machine.host for machine in cluster.machines if machine.site == site] for site in sites]
        delay_s = options.site_delay_ms / 1000
        for pair in itertools.combinations(hosts, 2):
            cluster.network.add_conditions(LinkConditions(delay_s, jitter_s=delay_s / 20), *pair)
        cluster.limit_link_rate(options.link_rate)
        self.reachable_entries = {home: [e for e in self.entries if e.site == home.site] for home in self.entries}
        self.world.run_for(10)  # For the link survey.
        cluster.wait_until(lambda: self.count_ready_pipelines() == options.pipelines)

    def count_ready_pipelines(self):
        views = (view for entry in self.entries for view in entry.node.dispatcher.views.values())
        return len({view.head for view in views if view.is_ready})

    def submit_request(self, index, is_first):
        """The first requests are weighted by their output, as the open ones are in the steady state."""
        (lengths,) = self.random.choices(self.lengths, cum_weights=self.cumulative_outputs if is_first else None)
        home = self.entries[index % len(self.entries)]
        entry = home if home.process.is_alive else self.random.choice(self.reachable_entries[home])
        counts = (max(length, 1) for length in lengths)
        client = submit_prompt(self.cluster, *counts, user=str(index), entry=entry)
        self.home_entries[client], client.get_entries = home, lambda: self.reachable_entries[home]
        return client

    def start_load(self):
        started_at, clients = self.world.now, [None] * (self.options.streams * self.options.pipelines)

        def refill_clients():
            share = (self.world.now - started_at) / (self.options.warmup / 2)
            for index, client in enumerate(clients[: 1 + int(len(clients) * share)]):
                if client is None or client.is_finished:
                    clients[index] = self.submit_request(index, client is None)
            self.world.call_later(REFILL_INTERVAL_S, refill_clients)

        refill_clients()
        if self.options.loss_interval:
            self.loss_timer = self.world.call_later(self.options.loss_interval, self.lose_stage)

    def lose_stage(self):
        """A machine vanishes, and an empty one starts at its site."""
        stage = self.random.choice(self.cluster.stages)
        stage.process.kill(silent=True)
        self.cluster.start_stage(site=stage.site)
        self.loss_timer = self.world.call_later(self.options.loss_interval, self.lose_stage)

    def summarize_steady_state(self):
        start, streams = self.world.now - STEADY_WINDOW_S, [client.stream for client in self.cluster.clients]
        attempts = [(entry, attempt) for entry in self.entries for attempt in entry.node.dispatcher.attempts.values()]
        started = [stream for stream in streams if stream.token_times and stream.token_times[0] > start]
        return {
            "tokens_per_s": sum(time > start for stream in streams for time in stream.token_times) / STEADY_WINDOW_S,
            "local_share": round(sum(e.site == a.view.wiring.site for e, a in attempts) / len(attempts), 2),
            "gap_s": get_percentiles(max(stream.get_token_gaps(), default=0.0) for stream in streams),
            "first_token_s": get_percentiles(stream.token_times[0] - stream.sent_at for stream in started),
        }

    def select_cut_stages(self):
        stages, count = self.cluster.stages, len(self.cluster.stages) // 3
        if (intact_count := self.options.intact) is None:
            return self.random.sample(stages, count)
        locations = [view.location for view in self.entries[0].node.dispatcher.views.values() if view.is_ready]
        cut_ids = [self.random.choice(location) for location in locations[intact_count:]]
        other_ids = [node_id for location in locations[intact_count:] for node_id in location if node_id not in cut_ids]
        cut_ids += self.random.sample(other_ids, count - len(cut_ids))
        return [stage for stage in stages if stage.node_id in cut_ids]

    def inject_fault(self):
        cluster, stages, fault = self.cluster, self.cluster.stages, self.options.fault
        if self.loss_timer:
            self.loss_timer.cancel()
        if fault == "mass-loss":
            affected = [*self.random.sample(stages, len(stages) // 10), self.entries[-1]]
        elif fault == "random-cut":
            affected = self.select_cut_stages() + self.entries[2::3]
        else:
            affected = [machine for machine in cluster.machines if machine.site == self.entries[-1].site]
        others = [machine for machine in cluster.machines if machine not in affected]
        sides = {"larger": Side(self, others)}
        if fault.endswith("cut"):
            sides["smaller"] = Side(self, affected)
            hosts, other_hosts = [machine.host for machine in affected], [machine.host for machine in others]
            for index in range(CUT_STEP_COUNT):
                delay_s = self.options.cut_duration * index / (CUT_STEP_COUNT - 1)
                self.world.call_later(delay_s, cluster.network.partition, hosts[index::CUT_STEP_COUNT], other_hosts)
        else:
            for machine in affected:
                machine.process.kill(silent=True)
        entry_sides = {entry: side for side in sides.values() for entry in side.entries}
        self.reachable_entries = {home: entry_sides.get(home, sides["larger"]).entries for home in self.entries}
        for client in [client for client in cluster.clients if not client.is_finished]:
            if client.entry not in client.get_entries():
                self.world.call_later(self.options.client_detection, client.connect)
                driver = client.entry.node.service.actor.driver_table.drivers.get(client.request_id)
                if driver and fault.endswith("cut"):  # Its entry node receives no reset, so the stream continues there.
                    driver.state.subscribe(lambda: None)
            if client.stream.token_times:
                entry_sides.get(self.home_entries[client], sides["larger"]).clients.append(client)
        return sides

    def record_replays(self):
        for entry in self.cluster.entries:
            for attempt in entry.node.dispatcher.attempts.values():
                if attempt.start_position is not None and not attempt.has_token and attempt.stream.token_ids:
                    key = entry, attempt.stream.record.request_id
                    count = attempt.stream.position_count - attempt.start_position
                    self.replay_counts[key] = max(count, self.replay_counts.get(key, 0))

    def observe_recovery(self, sides):
        """Run until every possible pipeline works and every stream has resumed."""
        fault_at = self.world.now

        def has_recovered(side):
            times = (math.inf if item.is_finished else item.stream.token_times[-1] for item in side.clients)
            return side.working_counts[-1] >= side.expected_count and min(times) > self.world.now - 1

        while (elapsed_s := self.world.now - fault_at) < self.options.duration:
            self.world.run_for(SAMPLE_INTERVAL_S)
            self.record_replays()
            for side in sides.values():
                side.record_sample(elapsed_s + SAMPLE_INTERVAL_S)
            if elapsed_s > 6 and all(map(has_recovered, sides.values())):
                return

    def summarize_side(self, side, fault_at):
        def get_longest_gap(client):
            times = [*client.stream.token_times, *([] if client.is_finished else [self.world.now])]
            return max((end - start for start, end in itertools.pairwise(times) if end > fault_at), default=0.0)

        request_ids = {client.request_id for client in side.clients}
        counts = {key[1]: count for key, count in self.replay_counts.items() if key[0] in side.entries}
        replay_counts = [count for request_id, count in counts.items() if request_id in request_ids]
        moved = [client for client in side.clients if not self.home_entries[client].process.is_alive]
        return {
            "stream_count": len(side.clients),
            "gap_s": get_percentiles(map(get_longest_gap, side.clients)),
            **({"moved_client_gap_s": get_percentiles(map(get_longest_gap, moved))} if moved else {}),
            "all_suspected_s": side.suspected_s,
            "all_declared_s": side.declared_s,
            "intact_count": side.working_counts[0],
            "first_regrouped_s": side.find_time(min(side.working_counts[0] + 1, side.expected_count)),
            "all_regrouped_s": side.find_time(side.expected_count),
            "replayed_positions": [sum(replay_counts), max(replay_counts, default=0)],
            "link_bound_s": side.compute_bound(sum(replay_counts), self.options.link_rate),
        }


def measure_fault(options, seed):
    gc.disable()  # A collection would scan the objects of all simulated processes.
    run = Run(options, seed)
    run.start_nodes()
    run.start_load()
    run.world.run_for(options.warmup)
    result = {"fault": options.fault, "seed": seed, "before": run.summarize_steady_state()}
    fault_at, sides = run.world.now, run.inject_fault()
    run.observe_recovery(sides)
    events = [event for event in run.world.events if event["time"] > START_UNIX_TIME + fault_at]
    result |= {name: run.summarize_side(side, fault_at) for name, side in sides.items()}
    result["attempts"] = Counter(event["reason"] for event in events if event["event"] == "attempt_started")
    result["abandoned_hedges"] = sum(event["event"] == "hedge_abandoned" for event in events)
    result["refusals"] = count_refusals(run.cluster)
    assert_no_failure(run.cluster)
    return result


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=FAULTS, help="; ".join(map(": ".join, FAULTS.items())).replace("%", "%%"))
    parser.add_argument("--pipelines", type=int, default=12)
    parser.add_argument("--entries", type=int, default=9)
    parser.add_argument("--stages", type=int, default=8)
    parser.add_argument("--sites", type=int, default=1)
    parser.add_argument("--site-delay-ms", type=float, default=35, help="one way")
    parser.add_argument("--link-rate", type=float, default=800, help="activations/s that each host can send")
    parser.add_argument("--streams", type=int, default=STREAMS_PER_PIPELINE, help="of each pipeline")
    parser.add_argument("--loss-interval", type=float, help="seconds between single losses during the warm-up")
    parser.add_argument("--delay-ms", type=float, default=5, help="of a token; more saves the simulator's time")
    parser.add_argument("--prompt-divisor", type=int, default=1, help="shortens the prompts, for the same reason")
    parser.add_argument("--prefill-delay-ms", type=float, default=0.12)
    parser.add_argument("--client-detection", type=float, default=0.5, help="seconds to leave a silent entry node")
    parser.add_argument("--cut-duration", type=float, default=0, help="seconds until a cut has reached every machine")
    parser.add_argument("--intact", type=int, help="the exact number of pipelines that `random-cut` spares")
    parser.add_argument("--kv-bytes", type=int, default=256, help="of a row; fewer save the simulator's memory")
    parser.add_argument("--warmup", type=float, default=20)
    parser.add_argument("--duration", type=float, default=60, help="the longest observation after the fault")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--jobs", type=int, default=4)
    return parser


def main():
    options = create_parser().parse_args()
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as executor:
        for result in executor.map(partial(measure_fault, options), options.seeds):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
