"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from stagewire.errors import UsageError
from stagewire.transport.address import parse_address
from stagewire.transport.interface import Address

MAX_SITE_BYTES = 64


def check_address(parameter: typer.CallbackParam, address: str | None) -> str | None:
    if address is not None:
        _parse_port(parameter.opts[0], address)
    return address


def check_site(site: str) -> str:
    if not site.isprintable() or len(site.encode()) > MAX_SITE_BYTES:
        raise UsageError(f"--site {site!r:.80} must be printable text of at most {MAX_SITE_BYTES} bytes")
    return site


def parse_seeds(values: list[str] | None) -> list[Address]:
    """Return the distinct addresses in the values of all `--seeds` options."""
    seeds = list(dict.fromkeys(" ".join(values or ()).replace(",", " ").split()))
    for seed in seeds:
        if _parse_port("--seeds", seed) == 0:
            raise UsageError(f"--seeds: invalid address {seed!r}: the port must not be 0")
    return seeds


def _parse_port(option: str, address: str) -> int:
    try:
        return parse_address(address)[1]
    except UsageError as error:
        raise UsageError(f"{option}: {error}") from error


ConfigOption = Annotated[Path | None, typer.Option("--config", metavar="FILE", help="The TOML configuration file.")]
ListenOption = Annotated[
    str, typer.Option(metavar="HOST:PORT", callback=check_address, help="The address for other nodes, TCP and UDP.")
]
AdvertiseOption = Annotated[
    str | None,
    typer.Option(metavar="HOST:PORT", callback=check_address, help="The address that peers dial, if not --listen."),
]
SeedsOption = Annotated[
    list[str] | None,
    typer.Option(metavar="HOST:PORT,...", help="The --listen addresses of some nodes. They need not all be up."),
]
SiteOption = Annotated[
    str, typer.Option(metavar="NAME", callback=check_site, help="This machine's zone or data center.")
]
MetricsOption = Annotated[
    str | None, typer.Option(metavar="HOST:PORT", callback=check_address, help="Serve Prometheus metrics here.")
]
