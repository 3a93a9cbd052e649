"""The import of formats 1 to 3, on simulated nodes that run only the request log."""

import random
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome, load_record
from stagewire.errors import UsageError
from tests.support.entry import UNIX_TIME, create_record, shorten_tombstones
from tests.support.old_formats import (
    RETIRED_VERSION,
    OldRow,
    count_old_rows,
    create_old_disk,
    get_address,
    get_store_id,
    load_disk,
)
from tests.support.request_log import RETENTION_S, LogCluster

COMPLETED = Outcome("completed", "length", finished_at=UNIX_TIME, cached_token_count=16)
CANCELLED = Outcome("cancelled", None, "cancelled", "the request was cancelled", UNIX_TIME)
DELETED = replace(CANCELLED, erasure_reason="deleted")
SECRET = "a secret user"


def create_row(key="request", outcome=COMPLETED, *, created_at=UNIX_TIME, is_stored=True, **fields):
    record = replace(create_record(key, user=SECRET, is_stored=is_stored), created_at=created_at)
    is_answer = outcome is not None and outcome.status == "completed"
    return OldRow(record, outcome=outcome, **{"token_ids": [1, 300, 70000] if is_answer else []} | fields)


class UpgradedCluster(LogCluster):
    def create_disks(self, *row_lists, version=3, **metadata):
        self.disks = [
            create_old_disk(self.world, version, index, len(row_lists), rows, UNIX_TIME, **metadata)
            for index, rows in enumerate(row_lists)
        ]

    def start_stores(self, *indexes):
        nodes = [self.start_node(self.disks[index], host=f"entry-{index}") for index in indexes]
        self.world.run_for(1)
        return nodes

    def wait_for_import(self):
        self.wait_until(lambda: not any(node.log.context.old_roster.pending_stores for node in self.nodes), 120)
        self.wait_until(lambda: not any(count_old_rows(node.disk) for node in self.nodes))


def read_request(node, key="request"):
    return node.run(node.log.read_request(key))


def read_status(node, key="request"):
    if (request := read_request(node, key)) is None:
        return "absent"
    return request.content.outcome.status if request.status == "decided" else request.status


@pytest.fixture
def cluster():
    with UpgradedCluster() as cluster:
        yield cluster


@pytest.fixture
def short_cluster():
    with UpgradedCluster(retention_s=20.0) as cluster:
        yield cluster


def test_format_1_fixture_is_imported_once_its_other_store_is_forgotten(cluster):
    disk = load_disk(cluster.world, (Path(__file__).parent / "request_log_v1.sql").read_text())
    old, new = cluster.start_node(disk), cluster.start_node()
    cluster.world.run_for(3)
    assert old.log.store_id == "a" * 16
    with pytest.raises(UnavailableError, match=f"stagewire forget {'b' * 16}"):
        read_request(new, "finished")
    assert new.run(new.log.forget_store("b" * 16)) == 1
    finished, unfinished = read_request(new, "finished"), read_request(new, "unfinished")
    expected = create_record("finished", user="ada", seed=5, stop=("end",))
    assert load_record(finished.content.record) == expected.drop_prompt(expected.compute_digest())
    assert (finished.content.token_ids, finished.content.outcome) == ([1, 300, 70000], COMPLETED)
    assert load_record(unfinished.content.record) == create_record("unfinished")
    assert (unfinished.status, unfinished.content.token_ids) == ("running", [4])
    cluster.wait_for_import()
    assert list(old.log.unfinished_ids) == ["unfinished"]
    assert disk.query_durable_rows("PRAGMA user_version") == [(5,)]
    assert old.decide_request(read_request(old, "unfinished")).request_id == "unfinished"


def test_format_1_record_keeps_its_background_flag(cluster):
    row = OldRow(replace(create_record("request"), presentation=b'{"background":true}', created_at=UNIX_TIME))
    cluster.create_disks([row], [row], [row], version=1)
    assert load_record(read_request(cluster.start_stores(0, 1, 2)[0]).content.record).is_background


def test_copies_merge(cluster):
    def create_running_row(key, **fields):
        return create_row(key, None, **fields)

    failed = Outcome("failed", None, "stage_unavailable", "", UNIX_TIME)
    expiry = replace(CANCELLED, erasure_reason="expired", finished_at=UNIX_TIME - 10)
    copies = {
        "completed": [create_running_row("a"), create_row("a", logprobs=[b"x", b"y", b"z"]), None],
        "cancelled": [
            create_running_row("b", proposal=((1, 7), failed)),
            create_running_row("b", proposal=((2, 3), CANCELLED)),
            create_running_row("b"),
        ],
        "erased": [create_row("c"), create_row("c"), create_row("c", DELETED)],
        "failed": [create_running_row("d", token_ids=[1, 2]), create_running_row("d", token_ids=[1, 3]), None],
        "running": [create_row("e", expiry), create_running_row("e"), create_running_row("e", token_ids=[1, 2])],
    }
    cluster.create_disks(*(list(filter(None, rows)) for rows in zip(*copies.values(), strict=True)))
    node = cluster.start_stores(0, 1, 2)[0]
    assert [read_status(node, key) for key in "abcde"] == list(copies)
    assert read_request(node, "a").content.logprobs == [b"x", b"y", b"z"]
    assert read_request(node, "d").content.outcome.error_code == "token_mismatch"
    assert read_status(node, "f") == "absent"


def test_completion_that_only_a_checkpoint_has_becomes_the_outcome(cluster):
    row = create_row(outcome=None)
    progress = [[4, 5], [], 0.0, [b"x", b"y"], int(row.record.compute_digest(), 16), 2, [(-1, 0), COMPLETED]]
    cluster.create_disks([row], [row], [row], checkpoints={"request": progress})
    content = read_request(cluster.start_stores(0, 1, 2)[0]).content
    assert (content.outcome, content.token_ids, content.logprobs) == (COMPLETED, [4, 5], [b"x", b"y"])
    assert not cluster.disks[0].query_durable_rows("SELECT * FROM metadata WHERE key = 'checkpoints'")


def test_stale_store_waits_for_a_second_one_while_new_prompts_are_accepted(cluster):
    cluster.create_disks([create_row(outcome=None)], *[[create_row(outcome=CANCELLED)]] * 2)
    (stale,), new = cluster.start_stores(0), cluster.start_node(host="new")
    cluster.world.run_for(5)
    for node in (stale, new):
        for key in ("request", "unknown"):
            with pytest.raises(UnavailableError, match=f"stagewire forget {get_address(1)} {get_address(2)}"):
                read_request(node, key)
        with pytest.raises(UnavailableError, match="before the upgrade"):
            node.create_request("request", is_idempotent=True)
        assert node.log.list_blocked_groups()[0].missing_addresses == [get_address(1), get_address(2)]
    assert new.run(new.log.locate_request("new key", is_idempotent=True)).may_exist
    assert new.create_request("new key", is_idempotent=True).is_created_here
    assert "forget" in stale.run(stale.log.describe_handover())
    cluster.start_stores(1)
    assert read_status(new) == "cancelled"
    assert new.create_request("request", is_idempotent=True).request_id == "request"
    with pytest.raises(UnavailableError, match=f"forget {get_address(2)}`"):
        read_request(new, "unknown")
    with pytest.raises(UsageError, match="is running"):
        new.run(new.log.forget_store(get_address(1)))
    new.run(new.log.forget_store(get_address(2)))
    cluster.wait_for_import()
    for node in cluster.nodes:
        cluster.restart_node(node)
    cluster.wait_until_stable()
    assert [read_status(node, "unknown") for node in cluster.nodes] == ["absent"] * 3
    assert not any(node.log.list_blocked_groups() for node in cluster.nodes)


def test_stores_that_handed_over_wait_for_the_last_one(cluster):
    cluster.create_disks([create_row()], [create_row()], [create_row(outcome=DELETED)])
    roster = {get_store_id(0): RETIRED_VERSION, get_store_id(1): RETIRED_VERSION, get_store_id(2): 0}
    cluster.disks[2] = create_old_disk(cluster.world, 3, 2, 3, [create_row(outcome=DELETED)], UNIX_TIME, roster=roster)
    (last,), new = cluster.start_stores(2), cluster.start_node(host="new")
    cluster.world.run_for(0.5)
    last.process.kill()
    cluster.start_stores(0, 1)
    with pytest.raises(UnavailableError):
        read_request(new)
    cluster.start_stores(2)
    assert read_status(new) == "erased"


def test_two_lost_stores_may_have_an_absent_id(cluster):
    roster = {get_store_id(index): int(index >= 2) for index in range(4)}
    rows = [create_row(holders=(0, 1))]
    cluster.create_disks(rows, rows, *[[create_row("other", holders=(2, 3))]] * 2, roster=roster)
    node = cluster.start_stores(0, 1)[0]
    assert read_status(node) == "completed"
    with pytest.raises(UnavailableError, match=get_address(3)):
        read_request(node, "other")
    cluster.start_stores(2, 3)
    assert read_status(node, "other") == "completed"


@pytest.mark.parametrize("version", [1, 2, 3])
def test_answer_keeps_its_remaining_retention_after_a_long_downtime(short_cluster, version):
    cluster, long_ago = short_cluster, UNIX_TIME - 10**6
    rows = [
        create_row(key, replace(COMPLETED, finished_at=long_ago), created_at=long_ago, age_s=age_s)
        for key, age_s in (("older", 12.0), ("newer", 0.0))
    ]
    cluster.create_disks(rows, rows, rows, version=version)
    node = cluster.start_stores(0, 1, 2)[0]
    for wait_s, expected in ((5, ["completed"] * 2), (4, ["erased", "completed"]), (12, ["erased"] * 2)):
        cluster.world.run_for(wait_s)
        assert [read_status(node, key) for key in ("older", "newer")] == expected


def test_long_downtime_that_format_3_counted_does_not_age_an_answer(short_cluster):
    rows = [create_row(age_s=10_000.0 + 10.0)]
    short_cluster.create_disks(rows, rows, rows, resumed_at=UNIX_TIME - 5.0, long_downtime_s=10_000.0)
    short_cluster.start_stores(0)
    short_cluster.world.run_for(3)
    node = short_cluster.start_stores(1, 2)[0]
    assert read_status(node) == "completed"
    short_cluster.world.run_for(7)
    assert read_status(node) == "erased"


def test_old_row_is_erased_at_its_expiry_while_the_import_waits(short_cluster):
    short_cluster.create_disks([create_row(age_s=10.0)], [], [])
    (node,) = short_cluster.start_stores(0)
    short_cluster.world.run_for(5)
    assert SECRET.encode() in node.disk.durable_image
    short_cluster.world.run_for(7)
    assert SECRET.encode() not in node.disk.durable_image
    short_cluster.start_stores(1, 2)
    assert read_status(node) == "erased"


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("outcome", [None, replace(COMPLETED, finished_at=UNIX_TIME - RETENTION_S - 1)])
def test_request_that_expired_on_the_other_stores_does_not_return(cluster, version, outcome):
    row = create_row(outcome=outcome, created_at=UNIX_TIME - RETENTION_S - 1, recorded_on=(0,))
    cluster.create_disks([row], [], [], version=version)
    node = cluster.start_stores(0, 1)[0]
    with pytest.raises(UnavailableError, match=get_store_id(2)):  # It may have the second copy.
        read_request(node)
    cluster.start_stores(2)
    assert read_status(node) == "erased"


@pytest.mark.extended
@pytest.mark.parametrize("is_forgotten", [False, True])
def test_late_store_does_not_revive_a_request_whose_tombstone_is_gone(short_cluster, monkeypatch, is_forgotten):
    shorten_tombstones(monkeypatch)
    cluster = short_cluster
    cluster.create_disks(*[[create_row()]] * 3)
    node = cluster.start_stores(0, 1)[0]
    node.run(node.log.erase_request(read_request(node)))
    assert not any(SECRET.encode() in disk.durable_image for disk in cluster.disks[:2])
    if is_forgotten:
        node.run(node.log.forget_store(get_address(2)))
    cluster.wait_until(lambda: not node.disk.query_durable_rows("SELECT * FROM registers"), 60)
    (late,) = cluster.start_stores(2)
    assert read_status(late) in ("absent", "erased")
    cluster.wait_for_import()
    assert read_status(late) in ("absent", "erased")
    assert SECRET.encode() not in late.disk.durable_image


def test_backup_from_before_the_upgrade_does_not_revive_a_deleted_request(cluster):
    cluster.create_disks(*[[create_row()]] * 3)
    backup = cluster.disks[2].create_snapshot()
    first, _, third = cluster.start_stores(0, 1, 2)
    cluster.wait_for_import()
    first.run(first.log.erase_request(read_request(first)))
    restored = cluster.restart_node(third, backup)
    cluster.world.run_for(1)
    assert read_status(restored) == "erased"
    cluster.wait_for_import()


@pytest.mark.parametrize("version", [1, 3])
def test_damaged_row_counts_as_a_silent_store(cluster, version):
    cluster.create_disks(*[[create_row()]] * 3, version=version)
    cluster.disks[0].flip_bit(b"\xa6status")
    node = cluster.start_stores(0, 1)[0]
    with pytest.raises(UnavailableError, match=get_store_id(2)):
        read_request(node)
    cluster.start_stores(2)
    assert read_request(node).content.outcome == COMPLETED
    cluster.wait_for_import()


@pytest.mark.parametrize("full_count", [1, 3])
def test_full_disks_serve_their_old_answers(cluster, full_count):
    cluster.create_disks(*[[create_row()]] * 3, version=2)
    for disk in cluster.disks[:full_count]:
        disk.is_full = True
    assert [read_status(node) for node in cluster.start_stores(0, 1, 2)] == ["completed"] * 3
    for disk in cluster.disks[1:]:
        disk.is_full = False
    cluster.wait_for_import()


def test_store_can_drain_once_its_rows_are_imported(cluster):
    rows = [create_row(f"request-{index}") for index in range(50)]
    cluster.create_disks(rows, rows, rows)
    first, *others = cluster.start_stores(0, 1, 2)
    cluster.drain_node(first)
    cluster.wait_for_import()
    assert {read_status(others[0], row.record.request_id) for row in rows} == {"completed"}
    assert read_status(others[0], "unknown") == "absent"


def create_history(generator, version, store_count):
    """Return each store's rows, and each id's status. Its last write is on two holders, and maybe on the third."""
    row_lists, statuses = [[] for _ in range(store_count)], {}
    outcomes = {"running": None, "completed": COMPLETED, "cancelled": CANCELLED}
    outcomes |= {"erased": DELETED} if version > 1 else {}
    for key in (f"request-{index}" for index in range(40)):
        holders = tuple(generator.sample(range(store_count), min(store_count, 3)))
        statuses[key] = generator.choice(list(outcomes))
        row = create_row(key, outcomes[statuses[key]], holders=holders)
        stale_rows = [None, create_row(key, None, holders=holders), row]
        for index, copy in zip(holders, [row, row, generator.choice(stale_rows)], strict=False):
            row_lists[index] += filter(None, [copy])
    return row_lists, statuses


def run_interrupted_migration(seed, store_count):
    generator = random.Random(seed)
    with UpgradedCluster(seed) as cluster:
        row_lists, statuses = create_history(generator, version := seed % 3 + 1, store_count)
        cluster.create_disks(*row_lists, version=version)
        for disk in cluster.disks:
            disk.fsync_latency_s = generator.choice([0.002, 0.03])
        stopped_indexes = generator.sample(range(store_count), store_count)
        if generator.random() < 0.5:
            cluster.start_node(host="new")
        for _ in range(30):
            for _ in range(generator.randint(0, len(stopped_indexes))):
                cluster.start_node(cluster.disks[index := stopped_indexes.pop()], host=f"entry-{index}")
            cluster.world.run_for(generator.expovariate(5))
            if not (nodes := [node for node in cluster.nodes if node.is_started and node.host != "new"]):
                continue
            node, key, action = generator.choice(nodes), generator.choice(list(statuses)), generator.random()
            if action < 0.3:
                node.lose_power() if action < 0.1 else node.process.kill()
                stopped_indexes.insert(0, cluster.disks.index(node.disk))
                continue
            if action < 0.45:
                cluster.isolate_nodes(*generator.sample(nodes, len(nodes) // 2))
            with suppress(UnavailableError):
                node.create_request(f"new-{action}", is_idempotent=True)
            with suppress(UnavailableError):
                assert read_status(node, key) == statuses[key]
            cluster.network.heal()
        cluster.start_stores(*stopped_indexes)
        cluster.wait_for_import()
        cluster.wait_until_stable(120)
        node = generator.choice(cluster.nodes)
        for key, status in statuses.items():
            lookup = node.run(node.log.look_up_key(key))
            assert [request.request_id for request in lookup.requests] == [key]
            assert read_status(node, key) == status
            assert lookup.requests[0].content.token_ids == ([1, 300, 70000] if status == "completed" else [])


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(1, 12))])
def test_interrupted_migration_gives_the_right_status_or_none(seed):
    run_interrupted_migration(seed, store_count=[3, 2, 5, 9][seed % 4])
