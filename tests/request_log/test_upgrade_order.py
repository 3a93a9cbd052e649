"""An upgrade from formats 1 to 3 is safe in any order, with late stores, and after a rollback."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from tests.support.entry import UNIX_TIME, shorten_tombstones
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.old_formats import count_old_rows, create_old_disk, get_address, get_store_id
from tests.support.upgrades import (
    CANCELLED,
    COMPLETED,
    DELETED,
    SECRET,
    UpgradedCluster,
    create_row,
    read_request,
    read_status,
)

ACTIVE, LOST, RETIRED = range(3)


@pytest.fixture
def cluster():
    with UpgradedCluster() as cluster:
        yield cluster


@pytest.fixture
def short_cluster(monkeypatch):
    shorten_tombstones(monkeypatch)
    with UpgradedCluster(retention_s=6.0) as cluster:
        yield cluster


def create_disk(cluster, index, states, rows):
    roster = {get_store_id(each): state for each, state in enumerate(states)}
    return create_old_disk(cluster.world, 3, index, len(states), rows, UNIX_TIME, roster=roster)


def stop_nodes(cluster):
    cluster.world.run_for(0.5)
    for node in cluster.nodes:
        node.process.kill()


def wait_for_dropped_tombstones(cluster):
    cluster.wait_until(
        lambda: not any(node.disk.query_durable_rows("SELECT 1 FROM registers") for node in cluster.nodes)
    )
    views = cluster.nodes[0].log.context.views.active_views
    cluster.wait_until(lambda: all(view.horizon_ms for view in views.values()))


@pytest.mark.parametrize("has_met", [True, pytest.param(False, marks=pytest.mark.extended)])
@pytest.mark.parametrize("outdated_outcome", [COMPLETED, None])
def test_delete_wins_although_two_outdated_stores_import_first(cluster, outdated_outcome, has_met):
    cluster.disks = [
        *(create_disk(cluster, index, [ACTIVE] * 3, [create_row(outcome=outdated_outcome)]) for index in (0, 1)),
        *(create_disk(cluster, index, [LOST, LOST, ACTIVE, ACTIVE], [create_row(outcome=DELETED)]) for index in (2, 3)),
    ]
    read_request(cluster.start_stores(0, 1)[0])
    if not has_met:  # Each pair then chooses import groups of its own.
        stop_nodes(cluster)
    cluster.start_stores(2, 3)
    if not has_met:
        cluster.world.run_for(3)
        cluster.start_stores(0, 1)
    cluster.wait_for_import()
    assert [read_status(node) for node in cluster.nodes] == ["erased"] * 4


@pytest.mark.xfail(raises=KnownBugError, reason="two outdated stores cannot tell that their roster is outdated")
def test_two_outdated_stores_that_start_alone_serve_no_deleted_request(cluster):
    cluster.create_disks([create_row()], [create_row()], [create_row(outcome=DELETED)])
    node = cluster.start_stores(0, 1)[0]
    with expect_symptom(match="completed"), suppress(UnavailableError):
        assert read_status(node) == "erased"


@pytest.mark.parametrize("outcome", [COMPLETED, CANCELLED])
def test_outcome_of_a_late_store_ends_the_imported_request(cluster, outcome):
    cluster.create_disks(*[[create_row(outcome=None)]] * 2, [create_row(outcome=outcome)])
    node = cluster.start_stores(0, 1)[0]
    assert read_status(node) == "running"
    cluster.start_stores(2)
    cluster.wait_for_import()
    assert read_request(node).content.outcome == outcome


@pytest.mark.parametrize("version", [1, 2])
def test_unfinished_request_waits_for_a_holder_that_could_end_it_alone(cluster, version):
    rows = [create_row(outcome=None), create_row("answer")]
    cluster.create_disks(rows, rows, [create_row()], version=version)
    node = cluster.start_stores(0, 1)[0]
    assert read_status(node, "answer") == "completed"
    with pytest.raises(UnavailableError, match=get_store_id(2)):
        read_request(node)
    cluster.start_stores(2)
    assert read_status(node) == "completed"


def test_import_waits_for_the_last_active_store(cluster):
    cluster.disks = [
        create_disk(cluster, 0, [RETIRED, ACTIVE, ACTIVE], [create_row(outcome=None)]),
        create_disk(cluster, 1, [RETIRED, RETIRED, ACTIVE], [create_row(outcome=None)]),
        create_disk(cluster, 2, [RETIRED, RETIRED, ACTIVE], [create_row()]),
    ]
    node = cluster.start_stores(0, 1)[0]
    with pytest.raises(UnavailableError, match=get_address(2)):
        read_request(node)
    cluster.start_stores(2)
    assert read_status(node) == "completed"


def test_retired_store_does_not_vote_for_one_of_two_active_stores(cluster):
    states = [RETIRED, ACTIVE, ACTIVE]
    cluster.disks = [create_disk(cluster, index, states, [create_row()]) for index in range(3)]
    with pytest.raises(UnavailableError, match=get_address(2)):
        read_request(cluster.start_stores(0, 1)[0])


def test_forgotten_store_and_silent_store_are_two_missing_stores(cluster):
    row, deleted_row = (create_row(outcome=outcome, holders=(2, 3, 4)) for outcome in (COMPLETED, DELETED))
    cluster.create_disks([], [], [row], [deleted_row], [deleted_row])
    node = cluster.start_stores(0, 1, 2)[0]
    cluster.world.run_for(3)
    node.run(node.log.forget_store(get_address(4)))
    with pytest.raises(UnavailableError, match=get_address(3)):
        read_request(node)
    cluster.start_stores(3)
    assert read_status(node) == "erased"


def test_forgotten_stores_that_return_import_their_rows(cluster):
    rows = [create_row(holders=(2, 3))]
    cluster.create_disks([], [], rows, rows)
    node = cluster.start_stores(0, 1)[0]
    cluster.world.run_for(3)
    for index in (2, 3):
        node.run(node.log.forget_store(get_address(index)))
    cluster.wait_for_import()
    cluster.start_stores(2, 3)
    cluster.wait_for_import()
    assert read_status(node) == "completed"


@pytest.mark.parametrize("is_running", [False, True])
def test_store_that_damage_has_emptied_counts_as_missing(cluster, is_running):
    cluster.create_disks([create_row()], [create_row(outcome=DELETED)], [create_row(outcome=DELETED)])
    (damaged,) = cluster.start_stores(1)
    damaged.run(damaged.log.context.store._reset_database())
    damaged.run(damaged.log.context.store.probe_disk())
    if not is_running:
        cluster.restart_node(damaged)
    (node,) = cluster.start_stores(0)
    cluster.world.run_for(3)
    with pytest.raises(UnavailableError, match=get_address(1)):
        read_request(node)
    assert cluster.disks[1].damaged_images
    cluster.start_stores(2)
    assert read_status(node) == "erased"
    cluster.wait_for_import()
    assert read_status(node, "unknown") == "absent"


def test_two_emptied_stores_are_missing_until_they_are_forgotten(cluster):
    rows = [create_row(holders=(0, 1))]
    cluster.create_disks(rows, rows, [])
    for index in (0, 1):
        (damaged,) = cluster.start_stores(index)
        damaged.run(damaged.log.context.store._reset_database())
        damaged.run(damaged.log.context.store.probe_disk())
    (node,) = cluster.start_stores(2)
    cluster.world.run_for(5)
    with pytest.raises(UnavailableError, match=f"forget {get_address(0)} {get_address(1)}"):
        read_request(node)
    for index in (0, 1):
        node.run(node.log.forget_store(get_address(index)))
    cluster.wait_for_import()


def test_read_error_at_the_start_does_not_lose_a_saved_completion(cluster):
    row = create_row(outcome=None)
    progress = [[4, 5], [], 0.0, [], int(row.record.compute_digest(), 16), 2, [(-1, 0), COMPLETED]]
    cluster.create_disks([row], [row], [row])
    cluster.disks[0] = disk = create_old_disk(
        cluster.world, 3, 0, 3, [row], UNIX_TIME, checkpoints={"request": progress}
    )
    node = cluster.start_node(disk, host="entry-0")
    assert cluster.world.run_until(lambda: node.log.context.store.is_writable, 1, interval_s=0)
    disk.is_unreadable = True
    cluster.world.run_for(0.5)
    disk.is_unreadable = False
    cluster.world.run_for(2)
    cluster.start_stores(1, 2)
    assert read_request(node).content.outcome == COMPLETED


def roll_back(cluster, rows):
    """Stores 0 and 1 return to format 3, accept `rows`, and stop. Store 2 keeps its format 4 directory."""
    stop_nodes(cluster)
    cluster.disks[:2] = (create_disk(cluster, index, [ACTIVE, ACTIVE, LOST], rows) for index in (0, 1))


def create_new_row(cluster, key, outcome=COMPLETED, **fields):
    unix_time = cluster.all_nodes[0].process.clock.get_unix_time() + 0.1
    return create_row(key, outcome and replace(outcome, finished_at=unix_time), created_at=unix_time, **fields)


@pytest.mark.parametrize("start_order", [[(0, 1, 2)], [(2,), (0,), (1,)], [(0, 1), (2,)]])
def test_second_upgrade_imports_what_happened_after_the_rollback(cluster, start_order):
    cluster.create_disks(*[[create_row("kept"), create_row("deleted")]] * 3)
    cluster.start_stores(0, 1, 2)
    cluster.wait_for_import()
    new_rows = [create_new_row(cluster, "new", holders=(0, 1)), create_new_row(cluster, "unfinished", None)]
    roll_back(cluster, [create_row("kept"), create_row("deleted", DELETED), *new_rows])
    for indexes in start_order:
        cluster.start_stores(*indexes)
        cluster.world.run_for(2)
    cluster.wait_for_import()
    cluster.wait_until_stable()
    for node in cluster.nodes:
        statuses = [read_status(node, key) for key in ("kept", "deleted", "new", "unfinished")]
        assert statuses == ["completed", "erased", "completed", "running"]


@pytest.mark.extended
def test_second_upgrade_keeps_new_requests_although_the_first_has_dropped_tombstones(short_cluster):
    cluster = short_cluster
    cluster.create_disks(*[[create_row()]] * 3)
    cluster.start_stores(0, 1, 2)
    cluster.wait_for_import()
    wait_for_dropped_tombstones(cluster)
    roll_back(cluster, [create_row(), create_new_row(cluster, "new", None)])
    cluster.start_stores(2, 0)
    cluster.world.run_for(3)
    node = cluster.start_stores(1)[0]
    cluster.wait_for_import()
    assert (read_status(node), read_status(node, "new")) == ("erased", "running")


@pytest.mark.extended
@pytest.mark.parametrize("clock_offset_s", [0, -3600])
@pytest.mark.parametrize(("state", "holders"), [(LOST, (0, 1, 2)), (RETIRED, (0, 1))])
def test_two_late_stores_do_not_revive_a_request_whose_tombstone_is_gone(short_cluster, state, holders, clock_offset_s):
    cluster, states = short_cluster, [state, state, ACTIVE, ACTIVE]
    rows = [create_row(outcome=None, holders=holders), create_row("answer", holders=holders)]
    tombstones = [create_row(key, DELETED, holders=(2, 3)) for key in ("request", "answer")]
    cluster.disks = [create_disk(cluster, index, states, tombstones if index >= 2 else rows) for index in range(4)]
    node = cluster.start_stores(2, 3)[0]
    assert read_status(node) == "erased"
    wait_for_dropped_tombstones(cluster)
    for index in (0, 1):
        cluster.start_node(cluster.disks[index], host=f"entry-{index}").process.clock.unix_offset_s = clock_offset_s
    cluster.wait_until(lambda: not any(map(count_old_rows, cluster.disks)))
    assert {read_status(node, key) for key in ("request", "answer")} <= {"absent", "erased"}
    assert not any(SECRET.encode() in disk.durable_image for disk in cluster.disks)


def test_retired_stores_do_not_revive_a_request_that_ended_long_before_the_upgrade(cluster):
    rows = [create_row(outcome=None, created_at=UNIX_TIME - 10**6, holders=(0, 1))]
    states = [RETIRED, RETIRED, ACTIVE, ACTIVE]
    cluster.disks = [create_disk(cluster, index, states, [] if index >= 2 else rows) for index in range(4)]
    assert read_status(cluster.start_stores(0, 1, 2, 3)[0]) == "erased"


@pytest.mark.parametrize("downtime_s", [0, 10**6])
def test_backups_from_before_and_after_the_import_restore_every_answer(cluster, downtime_s):
    unix_time = UNIX_TIME - downtime_s
    outcome = replace(COMPLETED, finished_at=unix_time)
    rows = [create_row(f"request-{index}", outcome, created_at=unix_time) for index in range(12)]
    cluster.create_disks(rows, rows, rows, [])
    backups = [disk.create_snapshot() for disk in cluster.disks[:3]]
    cluster.start_stores(0, 1, 2, 3)
    cluster.wait_for_import()
    stop_nodes(cluster)
    cluster.disks = [*backups, cluster.disks[3].create_snapshot()]
    node = cluster.start_stores(3, 0, 1, 2)[0]
    cluster.wait_for_import()
    assert {read_status(node, row.record.request_id) for row in rows} == {"completed"}


@pytest.mark.extended
def test_late_stores_revive_nothing_after_the_retention_was_raised(short_cluster):
    cluster, states = short_cluster, [LOST, LOST, ACTIVE, ACTIVE]
    row_lists = *[[create_row()]] * 2, *[[create_row(outcome=DELETED)]] * 2
    cluster.disks = [create_disk(cluster, index, states, rows) for index, rows in enumerate(row_lists)]
    assert read_status(cluster.start_stores(2, 3)[0]) == "erased"
    wait_for_dropped_tombstones(cluster)
    stop_nodes(cluster)
    cluster.retention_s = 3600.0
    node = cluster.start_stores(2, 3, 0, 1)[0]
    cluster.wait_for_import()
    assert read_status(node) in ("absent", "erased")
