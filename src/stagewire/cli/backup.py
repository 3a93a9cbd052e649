"""`stagewire backup`: copies an entry node's data directory."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from stagewire.cli.cluster_options import interrupt_on_termination
from stagewire.entry.request_log.backup import BackupError, create_backup


def run_backup(
    data_directory: Annotated[Path, typer.Argument(metavar="DATA_DIR", readable=False, help="The node's --data-dir.")],
    destination: Annotated[Path, typer.Argument(metavar="DESTINATION", readable=False, help="A directory to create.")],
) -> None:
    """Copy the data directory of a running or stopped entry node. Run it on that machine, as the node's user or root.

    To restore, stop the node and replace its data directory with DESTINATION.
    """
    interrupt_on_termination()
    try:
        byte_count = asyncio.run(create_backup(data_directory, destination))
    except BackupError as error:
        raise SystemExit(f"error: {' '.join(str(error).splitlines())}") from error
    print(f"Wrote {byte_count / 2**20:,.1f} MiB to {destination}.")
