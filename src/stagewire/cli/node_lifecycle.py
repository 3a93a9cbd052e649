"""The life of a node's process: signals, the metrics server, draining and the exit code."""

import asyncio
import contextlib
import gc
import os
import signal
import threading
from collections.abc import Coroutine, Sequence
from typing import Any

from stagewire.cli.secret_reload import Secret, SecretReloader
from stagewire.errors import UsageError
from stagewire.node.base import Node
from stagewire.node.commit_follower import CommitRestartError, follow_cluster_commit
from stagewire.transport.environment import log_unhandled_exceptions, run_event_loop, set_cluster_keys
from stagewire.transport.interface import Environment
from stagewire.transport.keys import ClusterKeys, load_cluster_keys

DRAIN_TIMEOUT_S = 23.5
EXIT_TIMEOUT_S = 24.7  # From the start of the drain.
THREAD_JOIN_TIMEOUT_S = 1.0  # A thread that is loading weights cannot be interrupted.


def run_node_process(serve_node: Coroutine[Any, Any, int]) -> None:
    """Run `serve_node`, and exit with the code that it returns."""

    async def serve_and_limit_exit() -> int:
        exit_code = await serve_node
        _schedule_forced_exit(THREAD_JOIN_TIMEOUT_S, exit_code)
        return exit_code

    try:
        raise SystemExit(run_event_loop(serve_and_limit_exit()))
    except CommitRestartError as error:
        error.restart_process()


def create_cluster_key_secret(environment: Environment) -> Secret:
    def apply_cluster_keys(keys: ClusterKeys) -> dict[str, int]:
        set_cluster_keys(environment, keys)
        return {"key_count": len(keys.accepted_keys)}

    return Secret("cluster_keys", load_cluster_keys, apply_cluster_keys)


async def start_node(
    node: Node,
    metrics_address: str | None,
    cleanup: contextlib.AsyncExitStack,
    secrets: Sequence[Secret] = (),
) -> None:
    """Install the signal handlers, serve the metrics and join the cluster.

    SIGHUP reloads the cluster keys and `secrets`.
    """

    def handle_interrupt() -> None:
        node.control.drain_requested.set()
        signal.signal(signal.SIGINT, signal.SIG_DFL)  # A second Ctrl-C ends the process at once.

    loop = asyncio.get_running_loop()
    reloader = SecretReloader(node.membership, [create_cluster_key_secret(node.environment), *secrets])
    cleanup.callback(node.supervisor.spawn_critical_task(reloader.serve_reloads()).cancel)
    loop.add_signal_handler(signal.SIGINT, handle_interrupt)
    loop.add_signal_handler(signal.SIGTERM, node.control.drain_requested.set)
    loop.add_signal_handler(signal.SIGHUP, reloader.reload_requested.set)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])  # Delivers one that arrived since `main` blocked it.
    cleanup.callback(signal.signal, signal.SIGHUP, signal.SIG_IGN)
    log_unhandled_exceptions(node.environment)
    if metrics_address is not None:
        from stagewire.api.metrics import start_metrics_server  # Imported on demand to save memory.

        cleanup.callback(start_metrics_server(metrics_address, node.get_statistics, node.describe_health))
    gc.freeze()  # Full collections would otherwise traverse every imported module, while tokens wait.
    await node.start()


async def serve_until_stopped(node: Node, **started_fields: object) -> int:
    """Serve until a drain is requested or supervision fails, stop `node`, and return the exit code."""
    log, record, failure = node.environment.log, node.membership.local_record, node.system.failure
    log.write_event(
        "node_started", address=record.address, role=record.role, fingerprint=node.backend.fingerprint, **started_fields
    )
    failure.add_done_callback(lambda _: node.control.drain_requested.set())
    follower = node.supervisor.spawn_critical_task(follow_cluster_commit(node))
    await node.control.drain_requested.wait()
    _schedule_forced_exit(EXIT_TIMEOUT_S, 1)
    if not follower.cancel() and not follower.exception() and (restart := follower.result()):
        node.control.drain_requested.clear()  # A signal during the stop sets it again, which cancels the restart.
        with contextlib.suppress(TimeoutError):  # A node with two models may have streams of the other one.
            await asyncio.wait_for(
                node.stop_after_handover() if node.previous_backend else node.stop(), DRAIN_TIMEOUT_S
            )
        if node.control.drain_requested.is_set():
            return 0
        raise restart
    if failure.done():
        log.write_event("node_failed", detail=str(failure.exception()))
        await node.stop()
        if isinstance(error := failure.exception(), UsageError):
            raise error
        return 1
    log.write_event("node_draining")
    try:
        await asyncio.wait_for(node.drain(), DRAIN_TIMEOUT_S)
    except TimeoutError:
        log.write_event("node_failed", detail=f"the drain did not finish within {DRAIN_TIMEOUT_S} s")
        return 1
    log.write_event("node_stopped")
    return 0


def _schedule_forced_exit(delay_s: float, exit_code: int) -> None:
    timer = threading.Timer(delay_s, os._exit, [exit_code])
    timer.daemon = True
    timer.start()
