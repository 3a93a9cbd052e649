"""The runs of `compare_hosts.py`, and the timetable that every host derives from them."""

import itertools
import random
import time
from typing import Annotated, Literal

import msgspec

from stagewire.errors import UsageError

BARE_SOURCE = "bare"
# The default seconds from each fault to the next.
FAULT_SPACINGS_S = {
    "kill": 4,
    "drain": 4,
    "pause": 4,
    "stutter": 10,
    "entry-kill": 8,
    "entry-silent": 8,
    "mass-loss": 20,
    "site-loss": 40,
    "external": 60,
}
MASS_LOSS_SHARE = 0.1
FAULT_MARGIN_S = 1.0  # After the fault-free window, so that its last gaps end before the first fault.
CLEANUP_S = 1.0
Seconds = Annotated[float, msgspec.Meta(ge=0, le=86400)]


class RunOptions(msgspec.Struct, forbid_unknown_fields=True):
    source: str = "src"
    placement: Literal["free", "pinned"] = "free"
    spares: bool = False
    startup: Seconds | None = None
    warmup: Seconds = 15
    duration: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 40
    faults: str = "none"
    restart: Seconds = 3
    stop: Seconds = 6
    seed: Annotated[int, msgspec.Meta(ge=0)] = 0
    conversations: Annotated[int, msgspec.Meta(ge=0)] = 0
    status_clients: Annotated[int, msgspec.Meta(ge=0)] = 0
    config: dict[str, str] = {}
    environment: dict[str, str] = {}


class Phase(msgspec.Struct):
    kind: str
    count: int
    start: float
    end: float


class Run(msgspec.Struct):
    """All times are Unix seconds."""

    name: str
    options: RunOptions
    pipeline_count: int
    host_count: int  # Of the hosts that take part.
    started_at: float
    load_at: float
    window_start: float
    window_end: float
    phases: list[Phase]
    load_end: float
    ended_at: float
    stage_count: int = 8

    @property
    def directory_name(self):
        return f"{self.started_at:.0f}-{self.name}"

    @property
    def is_bare(self):
        return self.options.source == BARE_SOURCE


def sleep_until(unix_time):
    time.sleep(max(0.0, unix_time - time.time()))


def parse_run(text, defaults=""):
    """Return the name and the options of NAME:KEY=VALUE,... `defaults` is a list of the same pairs."""
    name, _, pairs = text.partition(":")
    if not name or "/" in name:
        raise UsageError(f"--run {text!r}: expected a name without a slash before the colon")
    values = {"config": {}, "environment": {}}
    tables = {"config": values["config"], "env": values["environment"]}
    for pair in filter(None, f"{defaults},{pairs}".split(",")):
        key, _, value = pair.partition("=")
        prefix, _, table_key = key.partition(".")
        tables.get(prefix, values)[table_key if prefix in tables else key] = value
    try:
        return name, msgspec.convert(values, RunOptions, strict=False)
    except msgspec.ValidationError as error:
        raise UsageError(f"--run {text!r}: {error}") from error


def parse_phases(text, start):
    """Parse KIND[:COUNT[:SPACING_S]]+... into consecutive phases."""
    phases = []
    for item in [] if text == "none" else text.split("+"):
        kind, *numbers = item.split(":")
        try:
            count, spacing_s = [*numbers, *[1, FAULT_SPACINGS_S[kind]][len(numbers) :]]
            phase = Phase(kind, int(count), start, start + int(count) * float(spacing_s))
        except (KeyError, ValueError) as error:
            kinds = ", ".join(FAULT_SPACINGS_S)
            raise UsageError(f"fault {item!r}: expected KIND[:COUNT[:SPACING_S]], with KIND among {kinds}") from error
        if phase.count < 1 or phase.end <= start or kind in (earlier.kind for earlier in phases):
            raise UsageError(f"fault {item!r}: COUNT and SPACING_S must be positive, and each KIND may appear once")
        phases.append(phase)
        start = phase.end
    return phases


def build_timetable(arguments, start):
    runs = []
    for round_index, text in itertools.product(range(arguments.rounds), arguments.run):
        name, options = parse_run(text, arguments.defaults)
        options.seed += round_index
        if options.conversations % arguments.client_count:
            raise UsageError(f"--run {text!r}: conversations is no multiple of --client-count {arguments.client_count}")
        host_count = arguments.entry_count + arguments.client_count + arguments.pipelines * arguments.stage_count
        if options.source == BARE_SOURCE:
            options = msgspec.structs.replace(options, placement="pinned", faults="none", startup=2, stop=0)
        elif options.spares:
            host_count = len(arguments.hosts)
        if options.startup is None:  # Free placement includes the link survey.
            options.startup = round(6 + host_count / 50 if options.placement == "pinned" else 20 + host_count / 16)
        load_at = start + options.startup
        window_start = load_at + options.warmup
        window_end = window_start + options.duration
        phases = parse_phases(options.faults, window_end + FAULT_MARGIN_S)
        load_end = phases[-1].end if phases else window_end
        ended_at = load_end + options.stop + CLEANUP_S
        times = start, load_at, window_start, window_end, phases, load_end, ended_at
        runs.append(Run(name, options, arguments.pipelines, host_count, *times, arguments.stage_count))
        start = ended_at
    return runs


def list_faults(run, entry_hosts, stage_hosts, sites):
    """Yield the time, the phase and the victims of each fault. No host is drawn twice before all have been drawn."""
    generator = random.Random(run.options.seed)
    entries, stages = (itertools.cycle(generator.sample(hosts, len(hosts))) for hosts in (entry_hosts, stage_hosts))
    for phase in run.phases:
        for index in range(phase.count):
            if phase.kind == "mass-loss":
                victims = [next(entries), *itertools.islice(stages, round(len(stage_hosts) * MASS_LOSS_SHARE))]
            elif phase.kind == "site-loss":  # From the last site downward, because the first has the seeds.
                victims = [host for host, site in sites.items() if site == max(sites.values()) - index]
            elif phase.kind == "external":
                victims = []
            else:
                victims = [next(entries if phase.kind.startswith("entry-") else stages)]
            yield phase.start + index * (phase.end - phase.start) / phase.count, phase, victims


def format_timetable(runs, start_at):
    """Return one line for each run, with times in seconds after `start_at`."""
    lines = [f"Seconds after {start_at:.0f}:"]
    for run in runs:
        spans = [("run", run.started_at, run.ended_at), ("fault-free", run.window_start, run.window_end)]
        spans += [(f"{phase.kind} x{phase.count}", phase.start, phase.end) for phase in run.phases]
        text = ", ".join(f"{label} {start - start_at:.0f}-{end - start_at:.0f}" for label, start, end in spans)
        lines.append(f"{run.directory_name} (seed {run.options.seed}): {text}")
    return "\n".join(lines)
