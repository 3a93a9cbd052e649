"""`stagewire stage`: one stage node."""

import contextlib

from stagewire.cli.node_lifecycle import run_node_process, serve_until_stopped, start_node
from stagewire.cli.node_options import create_node_parser, parse_node_options
from stagewire.config import load_config
from stagewire.errors import UsageError
from stagewire.membership import MembershipSettings
from stagewire.model.backends import create_backend
from stagewire.node.stage_node import StageNode
from stagewire.pipeline.host import SystemHost
from stagewire.placement.claimant import check_constraints
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import CLUSTER_KEY_VARIABLE, load_cluster_keys

MAX_PIPELINE_NUMBER = 2**24 - 1


def run_stage(arguments: list[str]) -> None:
    parser = create_node_parser("stage", CLUSTER_KEY_VARIABLE)
    parser.add_argument("--stage", metavar="K", type=int, help="Serve only this stage index, from 0.")
    parser.add_argument("--pipeline", metavar="P", type=int, help="With --stage, serve only this pipeline.")
    options = parse_node_options(parser, arguments)
    if (options.pipeline or 0) > MAX_PIPELINE_NUMBER:
        raise UsageError(f"--pipeline must be at most {MAX_PIPELINE_NUMBER}, got {options.pipeline}")
    config = load_config(options.config)
    check_constraints(options.stage, options.pipeline, config.model.stage_count)
    keys = load_cluster_keys()
    host = SystemHost(config.stage.kv_disk_directory)
    backend = create_backend(config.model)

    async def serve_stage() -> int:
        async with contextlib.AsyncExitStack() as cleanup:
            environment = await cleanup.enter_async_context(open_environment(options.listen, options.advertise, keys))
            node = StageNode(
                environment,
                config,
                seeds=options.seeds,
                site=options.site,
                stage_index=options.stage,
                pipeline=options.pipeline,
                membership_settings=MembershipSettings(is_relay=not options.no_relay),
                backend=backend,
                host=host,
            )
            node.remember_seeds(options.state_dir)
            await start_node(node, options.metrics, cleanup)
            return await serve_until_stopped(node)

    run_node_process(serve_stage())
