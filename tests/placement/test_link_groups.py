"""Grouping by measured link rate."""

import asyncio
from collections import Counter
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from stagewire.placement import link_survey
from stagewire.placement.link_groups import MAX_GROUP_COUNT, LinkClassifier, choose_test_link
from stagewire.placement.link_prober import LinkProber
from stagewire.testing.simulation.links import LinkConditions
from stagewire.transport.address import parse_address
from tests.placement.clusters import (
    assert_placement_is_stable,
    get_hosts,
    get_longest_gap,
    get_ready_pipelines,
    open_cluster,
    start_streams,
)
from tests.support.known_bugs import KnownBugError, expect_symptom

ACTIVATION_BYTES = 2**16
# The activations per second of 3,335 probes between 48 rented machines in three groups, at these percentiles.
PERCENTILES = [0, 1, 5, 10, 25, 50, 75, 90, 95, 99, 100]
INSIDE_RATES = [140, 1520, 2300, 2770, 3360, 3830, 4230, 4710, 5100, 6150, 6400]
BETWEEN_RATES = [200, 950, 1070, 1140, 1270, 1450, 1690, 2210, 2420, 2850, 4350]
PROBE_DURATION_S = 0.16


def run_survey(classifier, hosts, measure_rate, random):
    while links := classifier.choose_links(hosts, (), random)[:64]:
        classifier.probes += [(host, other, measure_rate(host, other)) for host, other in links]
    return classifier.find_groups(dict.fromkeys(hosts, 1), min_node_count=4)


def classify_hosts(seed, host_count, group_count):
    """Return the result, each host's true group and the number of probes, on noisy links between unequal CPUs."""
    random = Random(seed)
    true_groups = {f"host-{index}": random.randrange(group_count) for index in range(host_count)}
    cpu_limits = {host: random.uniform(2500, 5000) for host in true_groups}

    def measure_rate(host, member):
        rate = min(3800 if true_groups[host] == true_groups[member] else 900, cpu_limits[host], cpu_limits[member])
        return rate * (0.3 if random.random() < 0.03 else random.uniform(0.75, 1.25))

    groups = run_survey(classifier := LinkClassifier(), true_groups, measure_rate, random)
    return SimpleNamespace(groups=groups), true_groups, len(classifier.probes)


@pytest.mark.parametrize("group_count", [1, 2, 3, 6])
@pytest.mark.parametrize("seed", range(3))
def test_480_noisy_hosts_are_grouped_with_a_few_probes_each(seed, group_count):
    classifier, true_groups, probe_count = classify_hosts(seed, 480, group_count)
    sizes = Counter((true_groups[host], group) for host, group in classifier.groups.items())
    assert len({group for _, group in sizes}) == len(sizes)  # No group mixes true groups.
    assert sum(size for _, size in sizes.most_common(group_count)) >= 475
    assert probe_count <= 480 * (group_count / 2 + 2)


@pytest.mark.parametrize("known_host_count", [0, pytest.param(100, marks=pytest.mark.extended)])
def test_hosts_with_only_slow_links_do_not_restart_the_classification(known_host_count, seed=0):
    random = Random(seed)
    true_groups = {f"host-{index}": index % 2 if index < 380 else index for index in range(480)}

    def measure_rate(host, member):
        return (3000 if true_groups[host] == true_groups[member] else 900) * random.uniform(0.75, 1.25)

    known_groups = run_survey(first := LinkClassifier(), list(true_groups)[:known_host_count], measure_rate, random)
    groups = run_survey(LinkClassifier(known_groups, first.list_rates()), true_groups, measure_rate, random)
    assert len(groups) == 480
    assert [size for _, size in Counter(groups.values()).most_common(2)] == [190, 190]


def test_slow_hosts_do_not_wait_for_the_same_few_partners(seed=0):
    random, classifier, round_count = Random(seed), LinkClassifier(), 0
    rates = {f"host-{index}": min(5000, 4000 * random.lognormvariate(0, 0.5)) for index in range(240)}
    while links := classifier.choose_links(rates, (), random)[:64]:
        round_count += 1
        classifier.probes += [(a, b, min(rates[a], rates[b]) * random.lognormvariate(0, 0.3)) for a, b in links]
    assert len(classifier.probes) / round_count >= 20


def test_confirmation_rarely_tests_small_groups(seed=0):
    random = Random(seed)
    groups = {f"host-{index}": index % 2 if index < 380 else 2 + index % 6 for index in range(400)}
    links = [choose_test_link(groups, random, is_inside=True) for _ in range(100)]
    assert sum(groups[host] < 2 for host, _ in links) >= 85


@pytest.mark.parametrize("rate", [1.0, None])
def test_probes_are_bounded_when_every_host_is_its_own_group(rate, seed=0):
    classifier, hosts = LinkClassifier(known_rates=[100.0] * 256), list(map(str, range(12)))
    groups = run_survey(classifier, hosts, lambda *_: rate, Random(seed))
    assert len(classifier.probes) <= 2 * MAX_GROUP_COUNT * len(hosts)
    assert groups == dict.fromkeys(hosts)


def test_group_that_was_formed_over_slow_links_is_classified_again(seed=0):
    def measure_rate(host, member):
        return 3000 if int(host) % 3 == int(member) % 3 else 900

    classifier = LinkClassifier(dict.fromkeys("012", 0), known_rates=[900.0] * 2)
    groups = run_survey(classifier, list(map(str, range(24))), measure_rate, Random(seed))
    assert len({(int(host) % 3, group) for host, group in groups.items()}) == len(set(groups.values())) == 3


def split_links(cluster, hosts, group_count):
    """Give `hosts` the link rates of rented machines, and return their groups."""
    hosts = cluster.world.random.sample(hosts, len(hosts))
    groups = [hosts[index::group_count] for index in range(group_count)]
    for index, group in enumerate(groups):
        for other in groups[:index]:
            cluster.network.add_conditions(LinkConditions(bytes_per_s=900 * ACTIVATION_BYTES), group, other)
    for index in range(4):
        rate = (2500 + 430 * index) * ACTIVATION_BYTES
        cluster.network.add_conditions(LinkConditions(0.0001, 0.001, bytes_per_s=rate), hosts[index::4])
    return groups


def count_local_pipelines(cluster, groups):
    pipelines = [set(get_hosts(members)) for members in get_ready_pipelines(cluster).values()]
    return sum(hosts <= set(group) for hosts in pipelines for group in groups)


@pytest.mark.extended
@pytest.mark.parametrize("group_count", [1, 3])
def test_cold_start_groups_free_nodes_by_link_rate(group_count, seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        groups = split_links(cluster, [f"stage-{index}" for index in range(24)], group_count)
        cluster.start(6, placement="free")
        cluster.wait_until(lambda: cluster.world.get_events("link_rates_measured"), 15)
        cluster.wait_until(lambda: count_local_pipelines(cluster, groups) == 6, 3)
        (event,) = cluster.world.get_events("link_rates_measured")
        assert event["group_sizes"] == [24 // group_count] * group_count
        assert 2300 < event["inside_bytes_per_s"]["median"] / ACTIVATION_BYTES < 3800
        if group_count == 1:
            assert cluster.world.get_events("name_released") == []
        else:
            assert 850 < event["between_bytes_per_s"]["median"] / ACTIVATION_BYTES < 1000
        assert_placement_is_stable(cluster)


def imitate_measured_probes(monkeypatch, random, true_groups, slow_sender_share):
    """Draw each probe's rate from the measured ones. A slow sender has the rate of a crossing link to every peer."""
    slow_senders = random.sample(list(true_groups), round(slow_sender_share * len(true_groups)))

    async def measure_rate(prober, peer):
        membership = prober.system.membership
        sender, receiver = (
            parse_address(membership.get_member(end.node_id).address)[0] for end in (prober.address, peer)
        )
        is_fast = true_groups[sender] == true_groups[receiver] and sender not in slow_senders
        await asyncio.sleep(PROBE_DURATION_S)
        rate = np.interp(random.uniform(0, 100), PERCENTILES, INSIDE_RATES if is_fast else BETWEEN_RATES)
        return float(rate) * ACTIVATION_BYTES

    monkeypatch.setattr(LinkProber, "_measure_rate", measure_rate)


@pytest.mark.parametrize(("sizes", "slow_sender_share"), [([47, 31, 18], 0), ([47, 31, 18], 0.2), ([96], 0.2)])
@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.extended) for seed in (1, 2))])
@pytest.mark.extended
def test_groups_are_found_with_the_noise_of_rented_machines(monkeypatch, seed, sizes, slow_sender_share):
    random = Random(seed)
    hosts = random.sample([f"stage-{index}" for index in range(96)], 96)
    groups = [[hosts.pop() for _ in range(size)] for size in sizes]
    true_groups = {host: index for index, group in enumerate(groups) for host in group}
    imitate_measured_probes(monkeypatch, random, true_groups, slow_sender_share)
    with open_cluster(seed, stage_count=8) as cluster:
        cluster.start(12, placement="free")
        cluster.wait_until(lambda: cluster.world.get_events("link_rates_measured"), 15)
        cluster.wait_until(lambda: count_local_pipelines(cluster, groups) == sum(size // 8 for size in sizes), 3)
        (event,) = cluster.world.get_events("link_rates_measured")
        assert event["group_sizes"] == pytest.approx(sizes, abs=3)
        assert len(sizes) > 1 or cluster.world.get_events("name_released") == []


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(3, 23))
def test_whole_cluster_is_grouped_with_slow_senders(monkeypatch, seed):
    test_groups_are_found_with_the_noise_of_rented_machines(monkeypatch, seed, [47, 31, 18], 0.2)


@pytest.mark.extended
def test_groups_found_under_load_are_regrouped_through_live_migration(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        groups = split_links(cluster, [f"stage-{index}" for index in range(24)], 2)
        cluster.start(6, placement="free")
        clients, ready_counts = start_streams(cluster, 3), []
        assert cluster.world.get_events("link_rates_measured") == []
        while count_local_pipelines(cluster, groups) < 6:
            assert cluster.world.now < 40
            if sum(not client.is_finished for client in clients) < 6:
                clients += start_streams(cluster, 3)
            cluster.world.run_for(0.02)
            ready_counts.append(len(get_ready_pipelines(cluster)))
        cluster.verify_completion()
        assert any(event["reason"] == "locality" for event in cluster.world.get_events("placement_planned"))
        assert min(ready_counts) >= 4
        assert get_longest_gap(clients) < 0.2
        assert_placement_is_stable(cluster)


@pytest.mark.extended
@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="links that turn slow after the survey regroup no pipeline"
)
def test_links_that_turn_slow_are_regrouped_through_live_migration(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        cluster.start(6, placement="free")
        cluster.world.run_for(3)
        groups = split_links(cluster, get_hosts(cluster.stages), 2)
        clients, ready_counts = [], []
        while count_local_pipelines(cluster, groups) < 6:
            with expect_symptom():
                assert cluster.world.now < 40
            if sum(not client.is_finished for client in clients) < 6:
                clients += start_streams(cluster, 3)
            cluster.world.run_for(0.02)
            ready_counts.append(len(get_ready_pipelines(cluster)))
        cluster.verify_completion()
        assert min(ready_counts) >= 4
        assert get_longest_gap(clients) < 0.2
        assert_placement_is_stable(cluster)


def count_probes(cluster):
    return sum(entry.node.planner.get_statistics()["planner_link_probes_total"] for entry in cluster.entries)


@pytest.mark.extended
def test_confirmed_groups_survive_slow_probes(seed=0):
    random, groups = Random(seed), {str(host): host % 2 for host in range(16)}
    classifier = LinkClassifier(groups, known_rates=[3000.0, 900.0] * 16)
    classifier.probes += [("0", "2", random.uniform(50, 100)) for _ in range(200)]
    new_groups = run_survey(classifier, list(map(str, range(200))), lambda *_: random.uniform(50, 100), random)
    assert groups.items() <= new_groups.items()
    assert len(new_groups) == 200


@pytest.mark.extended
def test_links_that_turn_slow_under_load_start_no_survey(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        cluster.start(3, placement="free")
        cluster.world.run_for(4)
        probe_count = count_probes(cluster)
        cluster.limit_link_rate(200)
        for index in range(12):
            cluster.submit_request(range(200 * index, 200 * index + 200))
        assert_placement_is_stable(cluster)
        assert count_probes(cluster) == probe_count


@pytest.mark.extended
def test_one_slow_host_starts_no_new_survey(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        cluster.start(6, placement="free")
        cluster.world.run_for(3)
        slow_host, *other_hosts = get_hosts(cluster.stages)
        cluster.network.add_conditions(LinkConditions(bytes_per_s=900 * ACTIVATION_BYTES), [slow_host], other_hosts)
        for index in range(12):  # Traffic measures the slow links.
            cluster.submit_request(range(200 * index, 200 * index + 200))
        cluster.world.run_for(15)
        assert len(cluster.world.get_events("link_rates_measured")) == 1


def test_rates_that_vary_at_random_move_nothing(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        hosts, rules = [f"stage-{index}" for index in range(16)], []

        def slow_random_hosts():
            while rules:
                cluster.network.remove_rule(rules.pop())
            conditions = LinkConditions(bytes_per_s=500 * ACTIVATION_BYTES)
            rules.append(cluster.network.add_conditions(conditions, cluster.world.random.sample(hosts, 6)))
            cluster.world.call_later(0.5, slow_random_hosts)

        slow_random_hosts()
        cluster.start(4, placement="free")
        cluster.world.run_for(20)
        assert [len(event["group_sizes"]) for event in cluster.world.get_events("link_rates_measured")] == [1]
        assert cluster.world.get_events("name_released") == []


@pytest.mark.extended
@pytest.mark.parametrize("is_planner_killed", [False, True])
def test_groups_that_fresh_probes_contradict_move_nothing(monkeypatch, is_planner_killed, seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        hosts = [f"stage-{index}" for index in range(16)]
        conditions = LinkConditions(bytes_per_s=500 * ACTIVATION_BYTES)
        rule = cluster.network.add_conditions(conditions, hosts[::2], hosts[1::2])

        def restore_links_and_choose(*arguments):
            cluster.network.remove_rule(rule)
            return choose_test_link(*arguments)

        monkeypatch.setattr(link_survey, "choose_test_link", restore_links_and_choose)
        cluster.start(4, placement="free")
        cluster.world.run_for(20)
        assert [event["group_count"] for event in cluster.world.get_events("link_groups_rejected")] == [2]
        if is_planner_killed:
            min(cluster.entries, key=lambda entry: entry.node_id).process.kill()
        cluster.wait_until(lambda: cluster.world.get_events("link_rates_measured"), 60)
        assert cluster.world.get_events("link_rates_measured")[0]["group_sizes"] == [16]
        assert cluster.world.get_events("name_released") == []


def test_hosts_that_join_one_at_a_time_form_a_new_group(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        hosts = [f"stage-{index}" for index in range(12)]
        cluster.network.add_conditions(LinkConditions(bytes_per_s=900 * ACTIVATION_BYTES), hosts[:8], hosts[8:])
        cluster.start(2, placement="free")
        for _ in range(4):
            cluster.world.run_for(10)
            cluster.start_stage()
        cluster.world.run_for(10)
        assert cluster.world.get_events("link_rates_measured")[-1]["group_sizes"] == [8, 4]


def test_next_planner_continues_without_new_probes(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(3, placement="free")
        cluster.world.run_for(4)
        min(cluster.entries, key=lambda entry: entry.node_id).process.kill()
        cluster.world.run_for(20)
        assert count_probes(cluster) == 0


def test_nodes_on_one_host_are_not_probed():
    with open_cluster() as cluster:
        start_process, ports = cluster.world.start_process, iter(range(7000, 8000))
        cluster.start_entry()
        cluster.world.start_process = lambda host: start_process("stage-0", next(ports))
        for _ in range(9):
            cluster.start_stage()
        cluster.world.run_for(10)
        assert len(get_ready_pipelines(cluster)) == 3
        assert count_probes(cluster) == 0


@pytest.mark.extended
def test_480_free_nodes_are_grouped_within_a_minute(seed=0):
    with open_cluster(seed, stage_count=8, activation_bytes=ACTIVATION_BYTES) as cluster:
        groups = split_links(cluster, [f"stage-{index}" for index in range(480)], 4)
        for start_node in cluster.world.random.sample([cluster.start_entry] * 3 + [cluster.start_stage] * 480, 483):
            start_node()
            cluster.world.run_for(0.01)
        assert cluster.world.run_until(lambda: count_local_pipelines(cluster, groups) == 60, 60, interval_s=0.5)
        print(f"{cluster.world.now:.1f} s", cluster.world.get_events("link_rates_measured"))
