"""`stagewire keygen`: a new cluster key or API key."""

import os
from pathlib import Path
from typing import Annotated

import typer

from stagewire.api.api_keys import generate_api_key
from stagewire.errors import UsageError
from stagewire.transport.keys import generate_cluster_key


def run_keygen(
    output: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write the key to a new file that only its owner can read.")
    ] = None,
    is_api_key: Annotated[bool, typer.Option("--api-key", help="Generate an API key, for STAGEWIRE_API_KEYS.")] = False,
) -> None:
    """Print a new cluster key, for STAGEWIRE_CLUSTER_KEY on every node, or a new API key."""
    key = generate_api_key() if is_api_key else generate_cluster_key()
    if output is None:
        print(key)
        return
    try:
        with open(output, "x", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            print(key, file=file)
    except OSError as error:
        raise UsageError(f"cannot create --output {output}: {error.strerror}") from error
