"""Grouping by measured link rate."""

import itertools
from collections import Counter
from random import Random

import pytest

from stagewire.placement.link_groups import ATTEMPT_COUNT, MAX_GROUP_COUNT, LinkClassifier
from stagewire.testing.simulation.links import LinkConditions
from tests.placement.clusters import (
    assert_placement_is_stable,
    get_hosts,
    get_longest_gap,
    get_ready_pipelines,
    open_cluster,
    start_streams,
)

ACTIVATION_BYTES = 2**16


def classify_hosts(seed, host_count, group_count):
    """Return the classifier, each host's true group and the number of probes, on noisy links between unequal CPUs."""
    random = Random(seed)
    true_groups = {f"host-{index}": random.randrange(group_count) for index in range(host_count)}
    cpu_limits = {host: random.uniform(2500, 5000) for host in true_groups}
    classifier, probe_count = LinkClassifier(min_group_size=8), 0
    while hosts := [host for host in true_groups if host not in classifier.groups]:
        host = random.choice(hosts[:16])
        if (group := classifier.choose_group(host)) is not None:
            member = random.choice([other for other in classifier.groups if classifier.groups[other] == group])
            rate = min(3800 if true_groups[host] == true_groups[member] else 900, cpu_limits[host], cpu_limits[member])
            noise = 0.3 if random.random() < 0.03 else random.uniform(0.75, 1.25)
            classifier.record_probe(host, member, rate * noise)
            probe_count += 1
    return classifier, true_groups, probe_count


@pytest.mark.parametrize("group_count", [1, 2, 3, 6])
def test_480_noisy_hosts_are_grouped_with_a_few_probes_each(group_count, seed=0):
    classifier, true_groups, probe_count = classify_hosts(seed, 480, group_count)
    sizes = Counter((true_groups[host], group) for host, group in classifier.groups.items())
    assert len({group for _, group in sizes}) == len(sizes)  # No group mixes true groups.
    assert sum(size for _, size in sizes.most_common(group_count)) >= 475
    assert probe_count <= 480 * (group_count / 2 + 2)


def test_hosts_with_only_slow_links_do_not_restart_the_classification(seed=0):
    random, classifier = Random(seed), LinkClassifier(min_group_size=8)
    true_groups = {f"host-{index}": index % 2 if index < 380 else index for index in range(480)}
    for host in [*list(true_groups)[:100], *true_groups]:  # The first probes may restart it once.
        while host not in classifier.groups and (group := classifier.choose_group(host)) is not None:
            member = next(other for other in classifier.groups if classifier.groups[other] == group)
            rate = 3000 if true_groups[host] == true_groups[member] else 900
            classifier.record_probe(host, member, rate * random.uniform(0.75, 1.25))
    assert len(classifier.groups) == 480
    assert [size for _, size in Counter(classifier.groups.values()).most_common(2)] == [190, 190]


def test_confirmation_rarely_tests_small_groups(seed=0):
    random, classifier = Random(seed), LinkClassifier(min_group_size=8)
    classifier.restart({f"host-{index}": index % 2 if index < 380 else 2 + index % 6 for index in range(400)})
    links = [classifier.choose_test_link(random, is_inside=True) for _ in range(100)]
    assert sum(classifier.groups[host] < 2 for host, _ in links) >= 85


def test_probes_are_bounded_when_every_host_is_its_own_group():
    classifier = LinkClassifier(min_group_size=8)
    classifier.restart(recent_rates=[100.0] * 256)
    for host in map(str, range(12)):
        for _ in range(ATTEMPT_COUNT * MAX_GROUP_COUNT):
            if (group := classifier.choose_group(host)) is None:
                break
            classifier.record_probe(host, str(group), 1.0)
        else:
            assert classifier.choose_group(host) is None
    assert list(classifier.groups.values()) == [*range(MAX_GROUP_COUNT), *[None] * 4]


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


def count_probes(cluster):
    return sum(entry.node.planner.get_statistics()["planner_link_probes_total"] for entry in cluster.entries)


def report_traffic_rates(cluster, rate):
    for members in get_ready_pipelines(cluster).values():
        for stage, successor in itertools.pairwise(members):
            stage.node.stage.link_rates[successor.node_id] = rate


def test_links_that_turn_slow_are_regrouped_through_live_migration(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        cluster.start(6, placement="free")
        cluster.world.run_for(3)
        groups = split_links(cluster, get_hosts(cluster.stages), 2)
        report_traffic_rates(cluster, 900 * ACTIVATION_BYTES)
        clients, ready_counts = [], []
        while count_local_pipelines(cluster, groups) < 6:
            assert cluster.world.now < 40
            if sum(not client.is_finished for client in clients) < 6:
                clients += start_streams(cluster, 3, max_tokens=100)
            cluster.world.run_for(0.02)
            ready_counts.append(len(get_ready_pipelines(cluster)))
        cluster.verify_completion()
        assert min(ready_counts) >= 4
        assert get_longest_gap(clients) < 0.2
        assert_placement_is_stable(cluster)


def test_low_traffic_rate_that_probes_contradict_moves_nothing(seed=0):
    with open_cluster(seed) as cluster:
        cluster.start(3, placement="free")
        cluster.world.run_for(4)
        report_traffic_rates(cluster, 1000.0)
        assert_placement_is_stable(cluster)
        assert len(cluster.world.get_events("link_rates_measured")) == 1


def test_one_slow_host_starts_no_new_survey(seed=0):
    with open_cluster(seed, stage_count=4, activation_bytes=ACTIVATION_BYTES) as cluster:
        cluster.start(6, placement="free")
        cluster.world.run_for(3)
        slow_host, *other_hosts = get_hosts(cluster.stages)
        cluster.network.add_conditions(LinkConditions(bytes_per_s=900 * ACTIVATION_BYTES), [slow_host], other_hosts)
        report_traffic_rates(cluster, 900 * ACTIVATION_BYTES)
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
        assert cluster.world.get_events("link_groups_rejected")
        assert cluster.world.get_events("name_released") == []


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
