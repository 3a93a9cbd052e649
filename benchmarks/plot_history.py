"""Plot tokens/s and token gaps over time, with faults marked. Needs matplotlib.

Example: python benchmarks/plot_history.py run/history.jsonl --fault-list faults.jsonl --output churn.png
"""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

from stagewire.testing.history import load_history

BIN_S = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", nargs="+", type=Path)
    parser.add_argument("--fault-list", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    history = load_history(arguments.histories)
    faults = [(fault.time, fault.kind) for fault in history.faults]
    if arguments.fault_list:
        faults += [(fault["time"], fault["kind"]) for fault in map(json.loads, arguments.fault_list.open())]

    start = min(run.time for run in history.starts)
    streams = [np.array(stream.token_times) - start for stream in history.accepted_streams]
    bin_indexes = np.concatenate([times[1:] for times in streams]) // BIN_S
    gaps_ms = np.concatenate([np.diff(times) for times in streams]) * 1000
    bin_count = int(min(run.time for run in history.ends) - start) // BIN_S
    bins = [gaps_ms[bin_indexes == index] for index in range(bin_count)]
    seconds = (np.arange(bin_count) + 0.5) * BIN_S

    figure, (rate_axes, gap_axes) = plt.subplots(2, sharex=True, figsize=(10, 5.5), layout="constrained")
    rate_axes.plot(seconds, [len(gaps) / BIN_S for gaps in bins], color="black")
    rate_axes.set(ylabel="Tokens/s", ylim=(0, None))
    for percent, label, color in ((100, "max", "0.7"), (99, "p99", "0.4"), (50, "p50", "black")):
        gap_axes.plot(
            seconds, [np.percentile(gaps, percent) if len(gaps) else np.nan for gaps in bins], color, label=label
        )
    gap_axes.set(ylabel="Token gap (ms)", xlabel="Seconds", yscale="log")
    for index, kind in enumerate(sorted({kind for _, kind in faults})):
        times = [time - start for time, fault_kind in faults if fault_kind == kind]
        rate_axes.vlines(times, 0, 1, f"C{index}", label=kind, alpha=0.6, transform=rate_axes.get_xaxis_transform())
    figure.legend(loc="outside upper center", ncols=8)
    figure.savefig(arguments.output, dpi=100)


if __name__ == "__main__":
    main()
