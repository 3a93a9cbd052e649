"""`stagewire stage`: one stage node."""

import contextlib
from typing import Annotated

import typer

from stagewire.cli.node_lifecycle import run_node_process, serve_until_stopped, start_node
from stagewire.cli.options import (
    AdvertiseOption,
    ConfigOption,
    ListenOption,
    MetricsOption,
    SeedsOption,
    SiteOption,
    parse_seeds,
)
from stagewire.config import load_config
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.node.stage_node import StageNode
from stagewire.transport.environment import open_environment
from stagewire.transport.keys import load_cluster_keys

MAX_PIPELINE_NUMBER = 2**24 - 1


def run_stage(
    listen: ListenOption,
    seeds: SeedsOption,
    stage: Annotated[int | None, typer.Option(metavar="K", help="Serve only this stage index, from 0.")] = None,
    pipeline: Annotated[int | None, typer.Option(metavar="P", help="With --stage, serve only this pipeline.")] = None,
    config_path: ConfigOption = None,
    advertise: AdvertiseOption = None,
    site: SiteOption = "",
    metrics: MetricsOption = None,
) -> None:
    """Run one stage node. The cluster key is read from STAGEWIRE_CLUSTER_KEY. SIGTERM drains the node."""
    config = load_config(config_path)
    _check_placement(stage, pipeline, config.model.stage_count)
    seed_addresses = parse_seeds(seeds)
    keys = load_cluster_keys()
    backend = create_backend(config.model)

    async def serve_stage() -> int:
        async with contextlib.AsyncExitStack() as cleanup:
            environment = await cleanup.enter_async_context(open_environment(listen, advertise, keys))
            node = StageNode(
                environment,
                config,
                seeds=seed_addresses,
                site=site,
                stage_index=stage,
                pipeline=pipeline,
                backend=backend,
            )
            await start_node(node, metrics, cleanup)
            return await serve_until_stopped(node)

    run_node_process(serve_stage())


def _check_placement(stage: int | None, pipeline: int | None, stage_count: int) -> None:
    if stage is not None and not 0 <= stage < stage_count:
        raise UsageError(f"--stage {stage} must be from 0 to {stage_count - 1}, as model.stage_count is {stage_count}")
    if pipeline is not None and stage is None:
        raise UsageError("--pipeline requires --stage")
    if pipeline is not None and not 0 <= pipeline <= MAX_PIPELINE_NUMBER:
        raise UsageError(f"--pipeline {pipeline} must be from 0 to {MAX_PIPELINE_NUMBER}")
