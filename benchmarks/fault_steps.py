"""Shows where the gap of each kind of fault goes, from the directories that `targets.py --output-directory` keeps.

    python benchmarks/fault_steps.py OUTPUT_DIRECTORY/*/

A step is the p50/p90/maximum of its milliseconds after the fault, over the streams that the fault interrupted. `gap`
is the wait that spans the new attempt, and `later_gap` is the longest one in the next `RECOVERY_S`.
"""

import bisect
import itertools
import sys
from collections import defaultdict
from pathlib import Path

from trial import round_percentiles

from stagewire.testing.attribution import FaultAttribution
from stagewire.testing.report import RECOVERY_S, summarize_durations
from stagewire.testing.scenario import load_results


def measure_steps(stream, fault, events):
    """Return the seconds of each step, or nothing unless `stream` had tokens before and after a new attempt."""
    times = {event["event"]: event["time"] for event in reversed(events) if event["time"] > fault.time}
    index = bisect.bisect(stream.token_times, times.get("attempt_started", 0.0))
    if not 0 < index < len(stream.token_times):
        return {}
    last_at, next_at = stream.token_times[index - 1 : index + 1]
    lost_times = (item.lost_at for item in stream.connections if item.lost_at and item.lost_at > fault.time)
    steps = {
        "last_token": last_at,
        "connection_lost": next(lost_times, None),
        "taken_over": times.get("request_taken_over"),
        "started": times["attempt_started"],
        "attached": times.get("attempt_attached"),
        "next_token": next_at,
    }
    later_times = [time for time in stream.token_times[index:] if time < fault.time + RECOVERY_S]
    return {name: time - fault.time for name, time in steps.items() if time and time <= next_at} | {
        "gap": next_at - last_at,
        "later_gap": max((later - earlier for earlier, later in itertools.pairwise(later_times)), default=0.0),
    }


def main():
    durations = defaultdict(lambda: defaultdict(list))
    for directory in sys.argv[1:]:
        history, events = load_results(Path(directory))
        request_events, attribution = defaultdict(list), FaultAttribution(history, events)
        for event in events:
            request_events[event.get("request_id")].append(event)
        for fault in history.faults:
            for stream, _ in attribution.find_touched_streams(fault):
                for name, duration_s in measure_steps(stream, fault, request_events[stream.request_id]).items():
                    durations[fault.kind][name].append(duration_s)
    for kind, steps in durations.items():
        figures = {name: round_percentiles(summarize_durations(values), 50, 90, 100) for name, values in steps.items()}
        print(kind, len(steps["gap"]), *(f"{name}={'/'.join(map(str, values))}" for name, values in figures.items()))


if __name__ == "__main__":
    main()
