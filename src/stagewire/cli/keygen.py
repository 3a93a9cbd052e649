"""`stagewire keygen`: a new cluster key."""

import os
from pathlib import Path
from typing import Annotated

import typer

from stagewire.errors import UsageError
from stagewire.transport.keys import generate_cluster_key


def run_keygen(
    output: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write the key to a new file that only its owner can read.")
    ] = None,
) -> None:
    """Print a new cluster key, for STAGEWIRE_CLUSTER_KEY on every node."""
    key = generate_cluster_key()
    if output is None:
        print(key)
        return
    try:
        with open(output, "x", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            print(key, file=file)
    except OSError as error:
        raise UsageError(f"cannot create --output {output}: {error.strerror}") from error
