"""Options and functions that the commands for local clusters share."""

import signal
from typing import Annotated

import typer

PipelinesOption = Annotated[int, typer.Option("--pipelines", min=1, max=128, help="Number of pipelines.")]
EntriesOption = Annotated[
    int, typer.Option("--entries", min=2, max=64, help="Number of entry nodes. Two record each prompt.")
]
SparesOption = Annotated[int, typer.Option("--spares", min=0, max=512, help="Number of spare stage nodes.")]


def interrupt_on_termination() -> None:
    """Make SIGTERM clean up as Ctrl-C does. SIGINT is set too, since a shell ignores it in a background job."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
