"""Measures how long the loss of a relay pauses streams, with every stage outbound only at 200 to 400 ms. Needs root."""

import statistics
import tempfile
import time
from pathlib import Path

from stagewire.config import Config, ModelConfig
from stagewire.testing.delay_relay import LinkConditions
from stagewire.testing.scenario import load_results, open_scenario
from stagewire.testing.workloads import WorkloadSpec

ROUND_COUNT = 2
WINDOW_S = 4.0
REPLACEMENT_TIME_S = 6.0
LINK = LinkConditions(loss_probability=0.0)  # A lost packet pauses a stream as long as a lost relay does.
WORKLOAD = WorkloadSpec(stream_count=2, prompt_tokens=8, output_tokens=60)


def main():
    with tempfile.TemporaryDirectory() as directory:
        config, fault_times = Config(model=ModelConfig(stage_count=2)), []
        options = {"has_network": True, "outbound_only_share": 1.0, "pipeline_count": 1, "relay_count": 2}
        with (
            open_scenario(Path(directory), config, outbound_only_link=LINK, **options) as scenario,
            scenario.run_load(WORKLOAD, should_cancel_at_stop=True),
        ):
            cluster, injector = scenario.cluster, scenario.injector
            time.sleep(REPLACEMENT_TIME_S)
            for inject in (injector.kill_node, injector.lose_node_silently, injector.pause_node) * ROUND_COUNT:
                for relay in cluster.relays:  # Each hop uses one of the two.
                    cluster.wait_until(lambda: set(cluster.list_used_relays()) == set(cluster.relays), "both relays")
                    fault_times.append(("no fault", time.time()))
                    time.sleep(1.5 * WINDOW_S)  # The last token of this window arrives before the fault.
                    fault = inject(relay)
                    fault_times.append((fault.record.kind, fault.record.time))
                    time.sleep(WINDOW_S)
                    fault.heal()
                    time.sleep(REPLACEMENT_TIME_S)
        waits = [wait for stream in load_results(Path(directory))[0].streams for wait in list(stream.get_waits())[1:]]
    median_s = statistics.median(end - start for start, end in waits)
    print(f"Median token time: {median_s:.2f} s. The longest one within {WINDOW_S:g} s of a fault exceeds it by:")
    pauses = {}
    for kind, fault_time in fault_times:
        gaps = [end - start for start, end in waits if fault_time < end and start < fault_time + WINDOW_S]
        pauses.setdefault(kind, []).append(f"{max(gaps) - median_s:.2f}")
    for kind, values in pauses.items():
        print(f"{kind}: {', '.join(values)} s")


if __name__ == "__main__":
    main()
