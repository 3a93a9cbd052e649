# A node's start-up time and memory

A test of 480 stages on one machine multiplies every import by 480, and a replacement's start-up is part of an outage.

The first version loaded only the selected command's module, and parsed every command with typer. Wrong guess: that
typer was small once rich was kept out. Version 0.37 imports pydantic.

Resident memory after importing a stage node's modules:

| Parser | MiB |
|---|---|
| None | 48.5 |
| argparse (chosen for `stage` and `entry`) | 48.8 |
| click | 49.6 |
| typer | 57.6 |

click would have been another dependency, because typer now bundles its own copy. The other commands keep typer.

`benchmarks/node_startup.py` for a stage, three alternating runs of five starts, with no cached bytecode for the project:

| | To `node_started`, medians | Worst | Resident |
|---|---|---|---|
| typer | 0.61 to 0.64 s | 0.73 s | 64.7 MiB |
| argparse | 0.40 to 0.42 s | 0.47 s | 54.3 MiB |

A lone stage exits 0.08 s after SIGTERM. A thread that loads weights cannot be interrupted, so a timer ends the process
1 s after its drain.
