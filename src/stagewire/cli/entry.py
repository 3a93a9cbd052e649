"""`stagewire entry`: one entry node."""

import contextlib
import gc
import ssl
from pathlib import Path

from stagewire.api.context import ApiContext
from stagewire.api.server import check_http_address, serve_api
from stagewire.api.sockets import open_listening_socket
from stagewire.cli.node_lifecycle import run_node_process, serve_until_stopped, start_node
from stagewire.cli.node_options import API_KEYS_VARIABLE, add_address_option, create_node_parser, load_api_keys
from stagewire.config import load_config
from stagewire.entry.request_log.disk import open_disk
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.node.entry_node import EntryNode
from stagewire.transport.address import format_address, parse_address
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import CLUSTER_KEY_VARIABLE, load_cluster_keys

GC_THRESHOLD = 10_000  # At Python's default, collections of requests in progress take a tenth of a saturated node.


def run_entry(arguments: list[str]) -> None:
    parser = create_node_parser("entry", f"{CLUSTER_KEY_VARIABLE} and {API_KEYS_VARIABLE}")
    add_address_option(parser, "--http", "The address of the HTTP API.", is_required=True)
    parser.add_argument("--data-dir", metavar="DIR", type=Path, required=True, help="The request log's directory.")
    parser.add_argument("--tls-cert", metavar="FILE", type=Path, help="Serve HTTPS with this PEM certificate chain.")
    parser.add_argument("--tls-key", metavar="FILE", type=Path, help="The PEM private key of --tls-cert.")
    options = parser.parse_args(arguments)
    config = load_config(options.config)
    keys = load_cluster_keys()
    api_keys = load_api_keys()
    ssl_context = _create_ssl_context(options.tls_cert, options.tls_key)
    # Fail before the node joins, because the other entry nodes would add its store to their rosters.
    check_http_address(options.http, api_keys)
    open_listening_socket(options.http).close()
    backend = create_backend(config.model)

    async def serve_entry() -> int:
        async with contextlib.AsyncExitStack() as cleanup:
            # The network closes last, so the HTTP port and the data directory are free when `stagewire drain` returns.
            environment = await cleanup.enter_async_context(open_environment(options.listen, options.advertise, keys))
            disk = open_disk(options.data_dir)
            cleanup.push_async_callback(disk.close)
            node = EntryNode(environment, config, disk, seeds=options.seeds, site=options.site, backend=backend)
            await start_node(node, options.metrics, cleanup)
            context = _create_api_context(node, api_keys)
            port = await cleanup.enter_async_context(serve_api(context, options.http, ssl_context=ssl_context))
            url = f"{'https' if ssl_context else 'http'}://{format_address(parse_address(options.http)[0], port)}"
            return await serve_until_stopped(node, url=url)

    gc.set_threshold(GC_THRESHOLD)
    run_node_process(serve_entry())


def _create_api_context(node: EntryNode, api_keys: list[str]) -> ApiContext:
    return ApiContext(
        service=node.service,
        dispatcher=node.dispatcher,
        membership=node.membership,
        backend=node.backend,
        tokenizer=node.tokenizer,
        config=node.config,
        api_keys=api_keys,
        get_statistics=node.get_statistics,
    )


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
