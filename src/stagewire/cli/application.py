"""The typer application, which lists every command and imports only the selected one."""

import importlib
from typing import Annotated

import typer

# Command NAME is the function run_NAME in stagewire.cli.NAME.
COMMAND_SUMMARIES = {
    "demo": "Kill a stage of a local cluster mid-stream, and verify every stream.",
    "up": "Run a local cluster until Ctrl-C.",
    "stage": "Run one stage node.",
    "entry": "Run one entry node.",
    "relay": "Run a node that only relays for nodes without an inbound port.",
    "keygen": "Print a new cluster key or API key.",
    "status": "Show a cluster's state and problems.",
    "drain": "Move a node's work elsewhere and stop it.",
    "resize": "Set the expected numbers of pipelines and entry nodes.",
    "forget": "Continue without entry nodes that are gone for good.",
    "backup": "Copy the data directory of a running or stopped entry node.",
    "chat": "Chat with a cluster in the terminal.",
    "proxy": "Run a sidecar that resumes streams on another entry node.",
    "reference": "Generate the expected output in a single process.",
    "bench": "Measure a running cluster under load.",
    "chaos": "Run a local cluster under load and seeded faults.",
    "verify": "Check a saved history against the guarantees.",
    "simulate": "Run seeded fault simulations on virtual time.",
}


def create_application(selected_command: str | None) -> typer.Typer:
    """Return an application that lists every command and can run `selected_command`."""
    application = typer.Typer(
        callback=_read_global_options,
        no_args_is_help=True,
        add_completion=False,
        rich_markup_mode=None,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120},
    )
    for name, summary in COMMAND_SUMMARIES.items():
        register_command = application.command(name, short_help=summary)
        if name == selected_command:
            register_command(getattr(importlib.import_module(f"stagewire.cli.{name}"), f"run_{name}"))
        else:
            register_command(lambda: None)
    return application


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print("stagewire", version("stagewire"))
        raise typer.Exit


def _read_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version and exit.")
    ] = False,
) -> None:
    """Serve one language model as a pipeline of stages on machines that fail."""
