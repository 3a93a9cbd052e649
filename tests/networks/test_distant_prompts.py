"""A long prompt on pipelines whose stages have no inbound port, at round trips of 200 to 400 ms."""

import pytest

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.testing.checks import MAX_STALL_S
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.networks import DISTANT_LINK, get_stage_hosts, hide_hosts
from tests.support.simulated_load import assert_no_failure, create_cluster, submit_prompt

CONFIG = Config(model=ModelConfig(stage_count=6), compute=ComputeConfig(5, 0.12))
LATE_MOVE = pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="the prefill takes 23 s, and a failover over relayed links takes 13 s"
)


@pytest.mark.extended
@pytest.mark.simulations
@pytest.mark.parametrize("is_moved", [False, pytest.param(True, marks=LATE_MOVE)])
def test_long_prompt_gets_its_first_token_in_time(is_moved):
    with create_cluster(1, CONFIG) as cluster:
        hosts = get_stage_hosts(2 * CONFIG.model.stage_count)
        hide_hosts(cluster.network, hosts)
        cluster.network.add_conditions(DISTANT_LINK, hosts)
        cluster.start(2).world.run_for(15)
        client = submit_prompt(cluster, 7500, 1)
        cluster.world.run_for(12)
        if is_moved:
            (attempt,) = cluster.world.get_events("attempt_started")
            cluster.find_holder(attempt["pipeline"], 1).process.kill(silent=True)
        cluster.wait_until(lambda: client.is_finished)
        assert_no_failure(cluster)
        with expect_symptom():
            assert client.stream.token_times[0] - client.stream.sent_at < MAX_STALL_S
