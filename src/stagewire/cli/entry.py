"""`stagewire entry`: one entry node."""

import contextlib
import ssl
from pathlib import Path
from typing import Annotated

import typer

from stagewire.api.context import ApiContext
from stagewire.api.server import serve_api
from stagewire.api.sockets import is_loopback_address, open_listening_socket
from stagewire.cli.node_lifecycle import run_node_process, serve_until_stopped, start_node
from stagewire.cli.options import (
    AdvertiseOption,
    ConfigOption,
    ListenOption,
    MetricsOption,
    SeedsOption,
    SiteOption,
    check_address,
    parse_seeds,
)
from stagewire.config import load_config
from stagewire.entry.disk import open_disk
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.node.entry_node import EntryNode
from stagewire.transport.address import format_address, parse_address
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import load_cluster_keys, read_secret

API_KEYS_VARIABLE = "STAGEWIRE_API_KEYS"


def run_entry(
    listen: ListenOption,
    seeds: SeedsOption,
    http: Annotated[str, typer.Option(metavar="HOST:PORT", callback=check_address, help="The API's address.")],
    data_directory: Annotated[Path, typer.Option("--data-dir", metavar="DIR", help="The request log's directory.")],
    config_path: ConfigOption = None,
    advertise: AdvertiseOption = None,
    site: SiteOption = "",
    metrics: MetricsOption = None,
    tls_cert: Annotated[Path | None, typer.Option(metavar="FILE", help="Serve HTTPS with this PEM chain.")] = None,
    tls_key: Annotated[Path | None, typer.Option(metavar="FILE", help="The PEM private key of --tls-cert.")] = None,
) -> None:
    """Run one entry node. Secrets are read from STAGEWIRE_CLUSTER_KEY and STAGEWIRE_API_KEYS. SIGTERM drains it."""
    config = load_config(config_path)
    seed_addresses = parse_seeds(seeds)
    keys = load_cluster_keys()
    api_keys = _load_api_keys()
    ssl_context = _create_ssl_context(tls_cert, tls_key)
    _check_http_address(http, api_keys)
    backend = create_backend(config.model)

    async def serve_entry() -> int:
        async with contextlib.AsyncExitStack() as cleanup:
            # The network closes last, so the HTTP port and the data directory are free when `stagewire drain` returns.
            environment = await cleanup.enter_async_context(open_environment(listen, advertise, keys))
            disk = open_disk(data_directory)
            cleanup.push_async_callback(disk.close)
            node = EntryNode(environment, config, disk, seeds=seed_addresses, site=site, backend=backend)
            await start_node(node, metrics, cleanup)
            context = _create_api_context(node, api_keys)
            port = await cleanup.enter_async_context(serve_api(context, http, ssl_context=ssl_context))
            url = f"{'https' if ssl_context else 'http'}://{format_address(parse_address(http)[0], port)}"
            return await serve_until_stopped(node, url=url)

    run_node_process(serve_entry())


def _create_api_context(node: EntryNode, api_keys: list[str]) -> ApiContext:
    return ApiContext(
        service=node.service,
        dispatcher=node.dispatcher,
        membership=node.membership,
        registry=node.registry,
        backend=node.backend,
        tokenizer=node.tokenizer,
        config=node.config,
        api_keys=api_keys,
        get_statistics=node.get_statistics,
    )


def _load_api_keys() -> list[str]:
    text = read_secret(API_KEYS_VARIABLE)
    api_keys = (text or "").replace(",", " ").split()
    if text is not None and not api_keys:
        raise UsageError(f"{API_KEYS_VARIABLE} is set but contains no key")
    return api_keys


def _check_http_address(http_address: str, api_keys: list[str]) -> None:
    """Fail before the node joins, because the other entry nodes would add its store to their rosters."""
    if not api_keys and not is_loopback_address(http_address):
        raise UsageError(f"--http {http_address} is not a loopback address, so {API_KEYS_VARIABLE} must be set")
    open_listening_socket(http_address).close()


def _create_ssl_context(certificate_path: Path | None, key_path: Path | None) -> ssl.SSLContext | None:
    if certificate_path is None and key_path is None:
        return None
    if certificate_path is None or key_path is None:
        raise UsageError("--tls-cert and --tls-key must be given together")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate_path, key_path, password="")  # Without a password, OpenSSL would prompt.
    except OSError as error:
        is_invalid = isinstance(error, ssl.SSLError)
        reason = "expected a PEM certificate and its unencrypted private key" if is_invalid else error.strerror
        raise UsageError(f"cannot load --tls-cert {certificate_path} and --tls-key {key_path}: {reason}") from error
    return context
