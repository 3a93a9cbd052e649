"""Both sides of a partition accept one idempotent id, with different prompts. No resume joins their tokens."""

import pytest
from msgspec.structs import replace

from stagewire import VERSION_TAG
from stagewire.api.health import publish_tag
from stagewire.entry.errors import UnavailableError
from tests.support.entry import MEMBER_DEATH_S, PRINCIPAL, EntryCluster
from tests.support.known_bugs import KnownBugError, expect_symptom


def resume_without_digest(entry):
    return entry.process.run_until_complete(entry.node.service.resume_request("request", PRINCIPAL, 9))


@pytest.mark.parametrize("has_lost_store", [False, True])
@pytest.mark.parametrize("cause", ["date", "release"])
def test_resume_is_refused_while_the_other_side_may_have_another_prompt(cause, has_lost_store):
    with EntryCluster().start(pipeline_count=2) as cluster:
        cluster.start_entry()
        cluster.world.run_for(2)
        first, second = cluster.entries[0], cluster.entries[2]
        if cause == "release":
            second.process.run(publish_tag, second.node.membership, VERSION_TAG, "0.0.1")
            cluster.world.run_for(2)
        if has_lost_store:
            cluster.isolate_machines(cluster.entries[3])
            cluster.world.run_for(2 * MEMBER_DEATH_S)
            cluster.network.heal()
        stages = [cluster.find_holder(0, index) for index in range(cluster.config.model.stage_count)]
        hosts = [machine.host for machine in (*cluster.entries[:2], *stages)]
        cluster.network.partition(hosts, [other.host for other in cluster.live_machines if other.host not in hosts])
        cluster.world.run_for(30 if has_lost_store else 4)
        for entry, prompt_length in ((first, 20), (second, 21)):
            record = cluster.create_record("request", prompt_length=prompt_length, max_tokens=400)
            state = cluster.submit_record(entry, replace(record, has_date=cause == "date"))
        cluster.wait_until(lambda: len(state.texts) >= 10)
        with pytest.raises(UnavailableError):
            resume_without_digest(first)


@pytest.mark.extended
def test_resume_is_refused_after_membership_has_forgotten_the_other_side():
    with EntryCluster().start(entry_count=4) as cluster:
        first, peer, *others = cluster.entries
        cluster.world.run_for(2)
        peer.process.run(publish_tag, peer.node.membership, VERSION_TAG, "0.0.1")
        cluster.isolate_machines(*others)
        members = first.node.membership
        assert cluster.world.run_until(lambda: not any(members.get_member(each.node_id) for each in others), 1500, 5)
        for entry, prompt_length in ((first, 20), (others[0], 21)):
            cluster.submit_record(entry, cluster.create_record("request", prompt_length=prompt_length, max_tokens=400))
        with pytest.raises(UnavailableError, match="X-Request-Digest"):
            resume_without_digest(first)


def test_prompt_with_a_date_resumes_without_a_digest_on_a_healthy_cluster():
    with EntryCluster().start() as cluster:
        record = replace(cluster.create_record("request", max_tokens=400), has_date=True)
        state = cluster.submit_record(cluster.entries[0], record)
        cluster.wait_until(lambda: len(state.texts) >= 20)
        assert resume_without_digest(cluster.entries[1]).record.request_id == state.record.request_id


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="unknown nodes may have accepted another prompt")
@pytest.mark.parametrize("has_date", [True, False])
def test_resume_is_refused_if_the_other_side_is_unknown(has_date):
    with EntryCluster().start(entry_count=2) as cluster:
        first, hosts = cluster.entries[0], [machine.host for machine in cluster.machines]
        cluster.network.partition(hosts, ["entry-2", "entry-3"])
        cluster.seeds = ["entry-2:7000"]
        second, _ = (cluster.start_entry(host=f"entry-{index}") for index in (2, 3))
        cluster.world.run_for(4)
        for entry, prompt_length in ((first, 20), (second, 21)):
            record = cluster.create_record("request", prompt_length=prompt_length, max_tokens=400)
            cluster.submit_record(entry, replace(record, has_date=has_date))
        with expect_symptom(pytest.fail.Exception), pytest.raises(UnavailableError, match="X-Request-Digest"):
            resume_without_digest(first)


def test_resume_is_refused_while_two_seeds_have_never_answered():
    with EntryCluster() as cluster:
        cluster.seeds = [f"entry-{index}:7000" for index in range(5)]
        cluster.start(entry_count=3)
        cluster.accept_request(cluster.entries[0], "request", is_idempotent=True, is_best_effort=False, max_tokens=400)
        with pytest.raises(UnavailableError, match="--seeds"):
            resume_without_digest(cluster.entries[0])
        cluster.start_entry(host="replacement")
        cluster.world.run_for(5)
        assert resume_without_digest(cluster.entries[0]).texts


def test_last_of_three_entry_nodes_resumes_a_prompt_with_a_date():
    with EntryCluster().start() as cluster:
        first, second, last = cluster.entries
        state = cluster.submit_record(first, replace(cluster.create_record("request", max_tokens=400), has_date=True))
        cluster.wait_until(lambda: len(state.texts) >= 20)
        for entry in (first, second):
            entry.process.kill()
        with pytest.raises(UnavailableError):
            resume_without_digest(last)
        resumed = cluster.resume_with_prompt(last, state, 9)
        cluster.wait_until(lambda: len(resumed.token_ids) >= 20, 1)
        assert resumed.token_ids[:20] == state.token_ids[:20]


def test_every_entry_node_knows_whether_a_request_exists():
    with EntryCluster().start() as cluster:

        def list_answers():
            return [
                each.process.run_until_complete(each.node.service.has_request("request")) for each in cluster.entries
            ]

        assert list_answers() == [False] * 3
        cluster.accept_request(cluster.entries[0], "request")
        assert list_answers() == [True] * 3
        cluster.delete_request(cluster.entries[0], "request")
        assert list_answers() == [False] * 3


def test_stages_among_the_seeds_do_not_count_as_missing_entry_nodes():
    with EntryCluster().start() as cluster:
        stage_addresses = [machine.process.address for machine in cluster.machines if machine not in cluster.entries]
        cluster.seeds = ["replaced-1:7000", "replaced-2:7000", *stage_addresses]
        cluster.seeds += [each.process.address for each in cluster.entries]
        entry = cluster.start_entry(host="replacement")
        cluster.world.run_for(5)
        cluster.accept_request(entry, "request", is_idempotent=True, is_best_effort=False, max_tokens=400)
        assert resume_without_digest(entry).texts
