"""Request lengths and arrival intervals, from a trace file or from the shipped quantile table."""

import csv
import math
import re
import tomllib
from importlib import resources
from pathlib import Path
from typing import NamedTuple

import numpy as np

from stagewire.errors import UsageError
from stagewire.launcher.event_logs import read_lines

TRACE_COLUMNS = ("arrival_s", "prompt_tokens", "output_tokens")
_SAMPLED_ROW_COUNT = 50_000
_DELIMITERS = ",;\t|"


class TraceRow(NamedTuple):
    interval_s: float  # Since the previous arrival.
    prompt_tokens: int
    output_tokens: int


def sample_trace(seed: int) -> list[TraceRow]:
    """Draw each column independently from the quantile table."""
    table = tomllib.loads(resources.files(__package__).joinpath("conversation_quantiles.toml").read_text("utf-8"))
    generator = np.random.default_rng(seed)
    columns = [
        np.interp(generator.random(_SAMPLED_ROW_COUNT), table["probabilities"], table[name]).tolist()
        for name in TraceRow._fields
    ]
    return [TraceRow(interval, round(prompt), round(output)) for interval, prompt, output in zip(*columns, strict=True)]


def load_trace(path: Path) -> list[TraceRow]:
    """Read a CSV file with `TRACE_COLUMNS`. Lines above the header and further columns are ignored."""
    lines = read_lines(path)
    for number, line in lines:
        delimiter = max(_DELIMITERS, key=line.count)
        header = [re.sub(r"[\s-]+", "_", cell.lower()) for cell in _split_line(line, delimiter, f"{path}:{number}")]
        if set(TRACE_COLUMNS) <= set(header):
            break
    else:
        raise UsageError(f"{path} has no header line with the columns {', '.join(TRACE_COLUMNS)}")
    if repeated := [name for name in TRACE_COLUMNS if header.count(name) > 1]:
        raise UsageError(f"{path}:{number}: the column {repeated[0]} appears twice")
    requests = []
    for number, line in lines:
        location = f"{path}:{number}"
        cells = _split_line(line, delimiter, location)
        if any(cells[len(header) :]):
            raise UsageError(f"{location}: {len(cells)} values, but the header has {len(header)} columns")
        if any(cells):
            values = dict(zip(header, cells, strict=False))
            requests.append([_parse_cell(name, values.get(name, ""), location) for name in TRACE_COLUMNS])
    if not requests:
        raise UsageError(f"{path} has no requests below its header")
    requests.sort(key=lambda request: request[0])
    return [
        TraceRow(request[0] - previous[0], int(request[1]), int(request[2]))
        for previous, request in zip([requests[0], *requests], requests, strict=False)
    ]


def _split_line(line: str, delimiter: str, location: str) -> list[str]:
    try:
        return [cell.strip() for cell in next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))]
    except csv.Error as error:
        raise UsageError(f"{location}: {error}") from error


def _parse_cell(name: str, text: str, location: str) -> float:
    if name == "arrival_s":
        pattern, expected = r"[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?", "seconds such as 1234.5"
    else:  # "1.000" is refused because it may mean one thousand.
        pattern, expected = r"\+?\d+(\.0{1,2})?", "a token count such as 1234"
    if not re.fullmatch(pattern, text) or not math.isfinite(float(text)):
        raise UsageError(f"{location}: {name} is {text!r:.40}, expected {expected}")
    return float(text)
