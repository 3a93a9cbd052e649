"""The survey alone, on the measured rates of rented machines, with enough seeds to show its error rate."""

import asyncio
import dataclasses
from collections import Counter
from random import Random

import numpy as np
import pytest

from stagewire.membership import MemberRecord
from stagewire.placement.link_survey import LinkSurvey
from stagewire.testing.simulation.world import World
from tests.placement.test_link_groups import BETWEEN_RATES, INSIDE_RATES, PERCENTILES, PROBE_DURATION_S
from tests.support.actors import ActorNode
from tests.support.known_bugs import KnownBugError, expect_symptom

SIZES = [47, 31, 18]


def verify_survey(monkeypatch, seed):
    """A fifth of the hosts send to every peer at the rate of a link between groups."""
    random = Random(seed)
    true_groups = {f"host-{index}": group for index, group in enumerate(random.sample(range(3), 96, counts=SIZES))}
    slow_senders = random.sample(list(true_groups), 19)

    async def measure_rate(survey, site, link):
        is_fast = true_groups[link[0]] == true_groups[link[1]] and link[0] not in slow_senders
        await asyncio.sleep(PROBE_DURATION_S)
        return float(np.interp(random.uniform(0, 100), PERCENTILES, INSIDE_RATES if is_fast else BETWEEN_RATES))

    monkeypatch.setattr(LinkSurvey, "_measure_rate", measure_rate)
    with World(seed) as world:
        node, records = (
            ActorNode(world, "entry"),
            [MemberRecord(host, f"{host}:1", "stage", "") for host in true_groups],
        )
        node.system.environment = dataclasses.replace(node.system.environment, random=random)
        survey = node.process.run(LinkSurvey, node.system, 8, lambda node_id: None)
        node.process.run(survey.survey_nodes, records, is_idle=True)
        assert world.run_until(lambda: world.get_events("link_rates_measured"), 15, interval_s=0.5)
        assert world.get_events("link_rates_measured")[0]["group_sizes"] == pytest.approx(SIZES, abs=3)
        pairs = [(true_groups[record.node_id], survey.get_group(record)) for record in records]
    sizes = Counter(pair for pair in pairs if pair[1] is not None)
    pipeline_counts = [size // 8 for _, size in sorted(sizes.items())]
    assert pipeline_counts == [size // 8 for size in SIZES], f"wrong sizes of the groups: {sizes}"


@pytest.mark.extended
def test_groups_are_found_with_slow_senders(monkeypatch):
    for seed in range(100):
        verify_survey(monkeypatch, seed)


def test_groups_are_found_although_several_probes_mislead(monkeypatch):
    verify_survey(monkeypatch, seed=483)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="about one noisy survey in 300 misplaces a host")
def test_groups_are_found_although_the_votes_for_a_host_mislead(monkeypatch):
    with expect_symptom(match="sizes of the groups"):
        verify_survey(monkeypatch, seed=1882)
