"""Real processes without an inbound port serve prompts, outlive their relays, and can be inspected and drained."""

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.launcher.event_logs import select_events
from stagewire.testing.scenario import open_scenario
from stagewire.testing.workloads import WorkloadSpec
from tests.support.commands import run_command
from tests.support.scenarios import requires_network, verify_scenario, wait_for_tokens

pytestmark = [pytest.mark.extended, requires_network]


def test_outbound_only_stages_outlive_their_relays(tmp_path):
    config, workload = (
        Config(model=ModelConfig(stage_count=2)),
        WorkloadSpec(prompt_tokens=50, output_tokens=20, stream_count=2),
    )
    options = {"has_network": True, "outbound_only_share": 1.0, "pipeline_count": 1, "relay_count": 2, "spare_count": 1}
    with open_scenario(tmp_path, config, **options) as scenario:
        cluster, injector = scenario.cluster, scenario.injector
        cluster.wait_until(lambda: set(cluster.list_used_relays()) == set(cluster.relays), "both relays")
        relays = cluster.relays
        with scenario.run_load(workload) as load:
            for inject, relay in zip((injector.lose_node_silently, injector.kill_node), relays, strict=True):
                wait_for_tokens(cluster, load, 15)
                inject(relay)
            wait_for_tokens(cluster, load, 30)
        status = run_command(
            "status", "--entries", cluster.entry_urls[0], "--members", STAGEWIRE_API_KEY=cluster.api_key
        )
        assert status.stdout.count("outbound only from 198.18.") == 3
        stage = cluster.find_stage(0, 1)
        stage.is_exit_expected = True
        arguments = "drain", stage.node_id, "--seeds", cluster.entries[0].spec.address
        assert "has drained" in run_command(*arguments, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key).stdout
        cluster.wait_until_ready()
    _, events = verify_scenario(scenario, exercised=["output"])
    assert {event["member_id"] for event in select_events(events, "member_dead")} <= {each.node_id for each in relays}
