"""`stagewire verify`."""

from pathlib import Path
from typing import Annotated

import typer

from stagewire.cli import load_options as options
from stagewire.cli.report_output import RunResult, print_result, verify_with_progress
from stagewire.config import load_config
from stagewire.launcher.event_logs import load_event_logs
from stagewire.testing.history import find_history_file, load_history
from stagewire.testing.promises import is_verified
from stagewire.testing.report import build_report


def run_verify(
    paths: Annotated[
        list[Path],
        typer.Argument(
            metavar="HISTORY...", help="History files (also .gz) or output directories of one run, which are merged."
        ),
    ],
    log_paths: options.LogsOption = None,
    fault_list_path: options.FaultListOption = None,
    config_path: Annotated[
        Path | None, typer.Option("--config", help="Replaces the configuration in the history.")
    ] = None,
    clock_skew_ms: Annotated[
        float,
        typer.Option(
            min=0, callback=options.check_finite, help="Largest difference between the stage machines' clocks."
        ),
    ] = 0.0,
    is_strict: Annotated[
        bool, typer.Option("--strict", help="Also fail if no fault exercised refusal or resume.")
    ] = False,
    is_json: options.JsonOption = False,
) -> None:
    """Check a history and the nodes' event logs, with one verdict per promise."""
    history_paths = [find_history_file(path) if path.is_dir() else path for path in paths]
    history = load_history(history_paths, [fault_list_path] if fault_list_path else [])
    if config_path:
        history.starts[0].config = load_config(config_path)
    events = load_event_logs([*(log_paths or []), *(path / "logs" for path in paths if (path / "logs").is_dir())])
    verdicts = verify_with_progress(history, events, clock_skew_ms / 1000)
    print_result(RunResult(build_report(history, events), verdicts), is_json)
    if not is_verified(verdicts, is_strict=is_strict):
        raise typer.Exit(1)
