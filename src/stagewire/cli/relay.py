"""`stagewire relay`: one node that only relays."""

import contextlib

from stagewire.cli.node_lifecycle import run_node_process, serve_until_stopped, start_node
from stagewire.cli.node_options import create_node_parser, parse_node_options
from stagewire.node.relay_node import RelayNode
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import CLUSTER_KEY_VARIABLE, load_cluster_keys


def run_relay(arguments: list[str]) -> None:
    options = parse_node_options(create_node_parser("relay", CLUSTER_KEY_VARIABLE), arguments)
    keys = load_cluster_keys()

    async def serve_relay() -> int:
        async with contextlib.AsyncExitStack() as cleanup:
            environment = await cleanup.enter_async_context(open_environment(options.listen, options.advertise, keys))
            node = RelayNode(environment, seeds=options.seeds, site=options.site)
            node.remember_seeds(options.state_dir)
            await start_node(node, options.metrics, cleanup)
            return await serve_until_stopped(node)

    run_node_process(serve_relay())
