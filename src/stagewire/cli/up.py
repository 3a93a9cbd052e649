"""`stagewire up`."""

import contextlib
import os
import shlex
import time
from pathlib import Path
from typing import Annotated

import typer

from stagewire.api.api_keys import API_KEYS_VARIABLE, load_api_keys
from stagewire.api.cluster_view.size_file import SIZE_FILE_NAME
from stagewire.cli.cluster_options import EntriesOption, PipelinesOption, SparesOption, interrupt_on_termination
from stagewire.cli.options import ConfigOption
from stagewire.config import load_config
from stagewire.launcher.local_cluster import LocalCluster


def run_up(
    pipeline_count: PipelinesOption = 2,
    entry_count: EntriesOption = 3,
    spare_count: SparesOption = 1,
    http_port: Annotated[
        int,
        typer.Option(
            min=0, max=65_000, help="Port of the first entry node; the others count up. 0 selects free ports."
        ),
    ] = 8000,
    data_directory: Annotated[
        Path | None,
        typer.Option("--data-dir", help="Keeps request logs and event logs. Default: a temporary directory."),
    ] = None,
    config_path: ConfigOption = None,
) -> None:
    """Run a local cluster, one process per node, until Ctrl-C."""
    interrupt_on_termination()
    cluster = LocalCluster(
        load_config(config_path),
        pipeline_count=pipeline_count,
        entry_count=entry_count,
        spare_count=spare_count,
        http_port=http_port,
        directory=data_directory,
        api_keys=[key.token for key in load_api_keys()],
        api_keys_path=Path(path) if (path := os.environ.get(f"{API_KEYS_VARIABLE}_FILE")) else None,
    )
    for size_path in data_directory.glob(f"*/{SIZE_FILE_NAME}") if data_directory else ():
        size_path.unlink()  # The options set the size, which may be below that of the previous run.
    typer.echo(f"Starting {cluster.describe_shape()}")
    with contextlib.suppress(KeyboardInterrupt), cluster:
        key_path = cluster.root_directory / "local-cluster.key"
        key_path.unlink(missing_ok=True)
        key_path.touch(mode=0o600)
        key_path.write_text(cluster.cluster_key + "\n")
        urls = cluster.entry_urls
        for pipeline, nodes in sorted(cluster.get_ready_pipelines().items()):
            typer.echo(f"Pipeline {pipeline:<4} process ids {' '.join(str(node.process.pid) for node in nodes)}")
        typer.echo(
            f"Entry nodes   {','.join(urls)}\n"
            f"OpenAI API    {urls[0]}/v1\n"
            f"Dashboard     {urls[0]}/\n"
            f"Event logs    {cluster.log_directory}\n"
            f"Seeds         {','.join(entry.spec.address for entry in cluster.entries)}\n"
            f"Cluster key   export STAGEWIRE_CLUSTER_KEY_FILE={shlex.quote(str(key_path))}\n"
            "Ready. Press Ctrl-C to stop."
        )
        _report_exits(cluster)
        raise typer.Exit(1)


def _report_exits(cluster: LocalCluster) -> None:
    running = list(cluster.nodes)
    while running:
        time.sleep(0.5)
        for node in [node for node in running if not node.is_running]:
            running.remove(node)
            typer.echo(f"{node.log_path.stem} (process {node.process.pid}) exited with code {node.process.returncode}")
