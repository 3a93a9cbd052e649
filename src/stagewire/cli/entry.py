"""`stagewire entry`: one entry node."""

import contextlib
import gc
import ipaddress
import sys
from pathlib import Path

from stagewire.api.api_keys import API_KEYS_VARIABLE, ApiKey, load_api_keys
from stagewire.api.authentication import Authenticator
from stagewire.api.certificate import CertificateContent, ServerCertificate
from stagewire.api.context import ApiContext
from stagewire.api.health import URL_TAG, publish_tag
from stagewire.api.server import check_http_address, serve_api
from stagewire.api.sockets import open_listening_socket
from stagewire.cli.node_lifecycle import run_node_process, serve_until_stopped, start_node
from stagewire.cli.node_options import add_address_option, create_node_parser, parse_node_options
from stagewire.cli.secret_reload import Secret
from stagewire.config import load_config
from stagewire.entry.request_log.backup import serve_backups
from stagewire.entry.request_log.disk import open_disk
from stagewire.errors import UsageError
from stagewire.membership import MembershipSettings
from stagewire.model.backends import create_backend
from stagewire.node.entry_node import EntryNode
from stagewire.transport.address import format_address, parse_address
from stagewire.transport.environment import get_cluster_keys, open_environment
from stagewire.transport.keys import CLUSTER_KEY_VARIABLE, load_cluster_keys

GC_THRESHOLD = 10_000  # At Python's default, collections of requests in progress take a tenth of a saturated node.
# The disk thread releases the GIL in each SQLite call, and the event loop in each callback. Either then waits at least
# this long while the other computes. Python's default of 5 ms starves the request log (journal/request-log-speed.md).
SWITCH_INTERVAL_S = 0.0002


def run_entry(arguments: list[str]) -> None:
    parser = create_node_parser("entry", f"{CLUSTER_KEY_VARIABLE} and {API_KEYS_VARIABLE}")
    add_address_option(parser, "--http", "The address of the HTTP API.", is_required=True)
    parser.add_argument("--data-dir", metavar="DIR", type=Path, required=True, help="The request log's directory.")
    parser.add_argument("--tls-cert", metavar="FILE", type=Path, help="Serve HTTPS with this PEM certificate chain.")
    parser.add_argument("--tls-key", metavar="FILE", type=Path, help="The PEM private key of --tls-cert.")
    options = parse_node_options(parser, arguments)
    config = load_config(options.config)
    keys = load_cluster_keys()
    authenticator = Authenticator(load_api_keys())
    certificate = _load_certificate(options.tls_cert, options.tls_key)
    # Fail before the node joins, because the other entry nodes would add its store to their rosters.
    check_http_address(options.http, authenticator)
    with open_listening_socket(options.http) as http_socket:
        http_ip = ipaddress.ip_address(http_socket.getsockname()[0])
    backend = create_backend(config.model)

    async def serve_entry() -> int:
        async with contextlib.AsyncExitStack() as cleanup:
            # The network closes last, so the HTTP port and the data directory are free when `stagewire drain` returns.
            environment = await cleanup.enter_async_context(open_environment(options.listen, options.advertise, keys))
            disk = open_disk(options.data_dir)
            cleanup.push_async_callback(disk.close)
            settings = MembershipSettings(is_relay=not options.no_relay)
            node = EntryNode(
                environment,
                config,
                disk,
                seeds=options.seeds,
                site=options.site,
                membership_settings=settings,
                backend=backend,
            )
            handle_damage = node.service.log.context.store.request_damage_check
            await cleanup.enter_async_context(serve_backups(disk, options.data_dir, handle_damage))
            node.remember_seeds(options.data_dir)
            await start_node(node, options.metrics, cleanup, _list_secrets(node, authenticator, certificate))
            context = _create_api_context(node, authenticator, options.config, options.data_dir)
            listener = await cleanup.enter_async_context(serve_api(context, options.http, certificate=certificate))
            node.entry_drain.count_unsent_responses = listener.count_unsent_responses
            host = parse_address(node.membership.local_record.address if http_ip.is_unspecified else options.http)[0]
            url = f"{'https' if certificate else 'http'}://{format_address(host, listener.port)}"
            if _may_have_ip_version(host, http_ip.version):  # A wildcard serves only its own address family.
                publish_tag(node.membership, URL_TAG, url)
            if certificate is not None:
                certificate.publish_validity(node.membership)
            return await serve_until_stopped(node, url=url)

    gc.set_threshold(GC_THRESHOLD)
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    run_node_process(serve_entry())


def _create_api_context(
    node: EntryNode, authenticator: Authenticator, config_path: Path | None, data_directory: Path
) -> ApiContext:
    return ApiContext(
        service=node.service,
        dispatcher=node.dispatcher,
        membership=node.membership,
        models=node.models,
        rank_models=node.model_selector.rank_models,
        wait_for_stage_nodes=node.model_selector.wait_for_stage_nodes,
        check_health=node.check_health,
        config=node.config,
        authenticator=authenticator,
        exchange=node.exchange,
        segment_store=node.segment_store,
        get_statistics=node.get_statistics,
        get_cluster_keys=lambda: get_cluster_keys(node.environment),
        config_path=config_path.absolute() if config_path else None,
        data_directory=data_directory,
        size_setting=node.size_setting,
    )


def _may_have_ip_version(host: str, ip_version: int) -> bool:
    try:
        return ipaddress.ip_address(host).version == ip_version
    except ValueError:  # A DNS name.
        return True


def _load_certificate(certificate_path: Path | None, key_path: Path | None) -> ServerCertificate | None:
    if certificate_path is None and key_path is None:
        return None
    if certificate_path is None or key_path is None:
        raise UsageError("--tls-cert and --tls-key must be given together")
    return ServerCertificate(certificate_path, key_path)


def _list_secrets(node: EntryNode, authenticator: Authenticator, certificate: ServerCertificate | None) -> list[Secret]:
    def apply_api_keys(api_keys: list[ApiKey]) -> dict[str, int]:
        authenticator.set_keys(api_keys)
        return {"key_count": len(api_keys)}

    secrets = [Secret("api_keys", load_api_keys, apply_api_keys)] if authenticator.is_key_required else []
    if certificate is not None:

        def apply_certificate(content: CertificateContent) -> None:
            certificate.set_content(content)
            certificate.publish_validity(node.membership)

        secrets.append(Secret("tls_certificate", certificate.read_files, apply_certificate))
    return secrets
