"""The options of `stage` and `entry`. They use argparse, because typer would stay in every node's memory."""

import argparse
import os
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import configargparse

from stagewire.errors import UsageError
from stagewire.transport.address import parse_address
from stagewire.transport.interface import Address

MAX_SITE_BYTES = 64


def create_node_parser(role: str, secret_variables: str) -> argparse.ArgumentParser:
    parser: argparse.ArgumentParser = configargparse.ArgumentParser(
        prog=f"stagewire {role}",
        description=f"Run one {role} node. SIGTERM drains it. Secrets are read from {secret_variables}.",
        allow_abbrev=False,
        auto_env_var_prefix="STAGEWIRE_",
    )
    add_address_option(
        parser, "--listen", "The address for other nodes, TCP and, where it passes, UDP.", is_required=True
    )
    parser.add_argument(
        "--seeds",
        metavar="HOST:PORT,...",
        type=parse_seeds,
        action="extend",
        required=True,
        help="The --listen addresses of some nodes. They need not all be up.",
    )
    if role != "relay":
        parser.add_argument("--config", metavar="FILE", type=Path, help="The TOML configuration file.")
        parser.add_argument("--no-relay", action="store_true", help="Do not relay for nodes without an inbound port.")
    if role != "entry":
        parser.add_argument("--state-dir", metavar="DIR", type=Path, help="Where to remember the entry nodes.")
    parser.add_argument(
        "--advertise",
        metavar="HOST:PORT,...",
        type=lambda text: ",".join(_check_address("--advertise", address.strip()) for address in text.split(",")),
        help="The address that peers dial, if not --listen. Each peer also tries any further ones.",
    )
    parser.add_argument("--site", metavar="NAME", type=_check_site, default="", help="The zone or data center.")
    add_address_option(parser, "--metrics", "Serve /metrics, /health and /live, without authentication.")
    return parser


def parse_node_options(parser: argparse.ArgumentParser, arguments: Sequence[str]) -> argparse.Namespace:
    """An option overrides its environment variable. An empty variable is unset, as container templates expect."""
    variables = {name: value for name, value in os.environ.items() if value}
    options: argparse.Namespace = configargparse.ArgumentParser.parse_args(parser, list(arguments), env_vars=variables)
    return options


def add_address_option(parser: argparse.ArgumentParser, option: str, help_text: str, is_required: bool = False) -> None:
    check_address = partial(_check_address, option)
    parser.add_argument(option, metavar="HOST:PORT", type=check_address, required=is_required, help=help_text)


def parse_seeds(text: str) -> list[Address]:
    seeds = [_check_address("--seeds", seed) for seed in dict.fromkeys(text.replace(",", " ").split())]
    if not seeds:
        raise UsageError("--seeds is empty: list at least one HOST:PORT, which may be this node's own")
    for seed in seeds:
        if parse_address(seed)[1] == 0:
            raise UsageError(f"--seeds: invalid address {seed!r}: the port must not be 0")
    return seeds


def _check_address(option: str, address: str) -> Address:
    try:
        parse_address(address)
    except UsageError as error:
        raise UsageError(f"{option}: {error}") from error
    return address


def _check_site(site: str) -> str:
    if not site.isprintable() or len(site.encode()) > MAX_SITE_BYTES:
        raise UsageError(f"--site {site!r:.80} must be printable text of at most {MAX_SITE_BYTES} bytes")
    return site
