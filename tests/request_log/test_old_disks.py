"""One old disk from before an upgrade erases no later request, and brings no erased request back."""

import msgspec
import pytest
from msgspec.structs import replace

from stagewire.entry.request_log import view_change
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.log_context import LogContext
from tests.request_log.test_history_merge import read_statuses, reboot_nodes
from tests.request_log.test_upgrade_order import ACTIVE, LOST, create_disk
from tests.support.entry import UNIX_TIME, shorten_tombstones
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.old_formats import count_old_rows, create_old_disk
from tests.support.request_log import LogCluster
from tests.support.upgrades import COMPLETED, DELETED, UpgradedCluster, create_row, read_status

extended = pytest.mark.extended


@pytest.fixture
def format_4_cluster(monkeypatch):
    """Its nonces have no creation time, and a view lists only its parent."""

    def create_successor(changer, view, *arguments, create=view_change.ViewChanger._create_successor):
        return replace(create(changer, view, *arguments), parent_ids=(view.view_id,), origin_ids=())

    shorten_tombstones(monkeypatch)
    monkeypatch.setattr(view_change.ViewChanger, "_create_successor", create_successor)
    monkeypatch.setattr(LogContext, "create_nonce", lambda context, group_id: context.create_random_id())
    with LogCluster(retention_s=5) as cluster:
        yield cluster.start()


def create_request(node, lifetime_s=None):
    record = msgspec.msgpack.encode(create_row(created_at=node.process.clock.get_unix_time()).record)
    request = node.create_request("key", record=record, is_idempotent=True)
    if lifetime_s is None:
        return request
    return node.run(node.log.decide_request(request, Content(record, COMPLETED), lifetime_s))


def wait_for_dropped_tombstone(cluster, request):
    cluster.wait_until(lambda: not any(node.list_row_states(request) for node in cluster.nodes), 60)


@pytest.mark.parametrize(
    ("is_deleted", "lifetime_s", "is_closed"),
    [
        (False, 60, False),
        pytest.param(False, None, False, marks=extended),
        pytest.param(True, 60, False, marks=extended),
        pytest.param(True, None, False, marks=extended),
        pytest.param(True, 60, True, marks=extended),
    ],
)
def test_tombstone_on_an_old_disk_spares_a_reused_key(format_4_cluster, is_deleted, lifetime_s, is_closed):
    cluster = format_4_cluster
    node, _, restored = cluster.nodes
    first = create_request(node, 1)
    if is_deleted:
        node.run(node.log.erase_request(first))
    cluster.world.run_for(2)
    assert read_statuses(restored, first) == ["erased"]
    backup = restored.disk.create_snapshot()
    wait_for_dropped_tombstone(cluster, first)
    if is_closed:
        node, _, restored = reboot_nodes(cluster, cluster.nodes)
        cluster.wait_until_stable()
    second = create_request(node, lifetime_s)
    assert (second.group_id != first.group_id) == is_closed
    reboot_nodes(cluster, [restored], [backup])
    cluster.world.run_for(4)
    assert read_statuses(node, second) == ["completed" if lifetime_s else "running"]
    assert not any(each.run(each.log.duplicate_finder.list_duplicates()) for each in cluster.nodes)


@pytest.mark.parametrize(("retention_s", "is_clock_behind"), [(3600, False), pytest.param(5, True, marks=extended)])
def test_old_disk_revives_nothing_with_a_raised_retention_or_a_late_clock(
    format_4_cluster, retention_s, is_clock_behind
):
    cluster = format_4_cluster
    node, _, restored = cluster.nodes
    request, created_at = create_request(node, 5), cluster.world.now
    cluster.world.run_for(0.5)
    backup = restored.disk.create_snapshot()
    node.run(node.log.erase_request(request))
    wait_for_dropped_tombstone(cluster, request)
    cluster.retention_s = retention_s
    (restored,) = reboot_nodes(cluster, [restored], [backup])
    if is_clock_behind:
        restored.process.clock.unix_offset_s = created_at - cluster.world.now
    cluster.world.run_for(3)
    assert read_statuses(node, request) == [None]
    assert cluster.world.get_events("request_log_row_withheld")


@pytest.fixture
def cluster():
    with UpgradedCluster() as cluster:
        yield cluster


def create_answer(key="request", age_s=0.0, **fields):
    unix_time = UNIX_TIME - age_s
    return create_row(key, replace(COMPLETED, finished_at=unix_time), created_at=unix_time, **fields)


@pytest.mark.parametrize(
    ("age_s", "is_closed"),
    [(10**6, False), pytest.param(60, False, marks=extended), pytest.param(10**6, True, marks=extended)],
)
def test_one_backup_of_format_3_revives_no_request_that_ended_before_the_upgrade(cluster, age_s, is_closed):
    """An age of 60 s represents a shorter `retention_s` before the upgrade."""
    cluster.create_disks(*[[create_answer("kept")]] * 3)
    cluster.start_stores(0, 1, 2)
    cluster.wait_for_import()
    if is_closed:
        reboot_nodes(cluster, cluster.nodes)
        cluster.wait_until_stable()
    rows = [create_answer("kept"), create_answer(age_s=age_s)]
    backup = create_old_disk(cluster.world, 3, 2, 3, rows, UNIX_TIME - age_s)
    (node,) = reboot_nodes(cluster, cluster.nodes[2:], [backup])
    cluster.wait_until(lambda: not count_old_rows(backup))
    assert (read_status(node, "kept"), read_status(node)) == ("completed", "erased")


@pytest.mark.parametrize("start_order", [[(0, 1, 2)], pytest.param([(1, 2), (0,)], marks=extended)])
def test_lost_store_of_format_3_revives_no_request_that_a_shorter_retention_has_erased(cluster, start_order):
    cluster.disks = [create_disk(cluster, 0, [ACTIVE] * 3, [create_answer("kept"), create_answer(age_s=60)])]
    cluster.disks += (create_disk(cluster, index, [LOST, ACTIVE, ACTIVE], [create_answer("kept")]) for index in (1, 2))
    for indexes in start_order:
        node = cluster.start_stores(*indexes)[0]
        cluster.world.run_for(3)
    cluster.wait_for_import()
    assert (read_status(node, "kept"), read_status(node)) == ("completed", "erased")


@pytest.mark.parametrize("start_order", [[(0, 1, 2)], pytest.param([(1, 2), (0,)], marks=extended)])
def test_delete_of_format_3_spares_a_request_that_reused_its_key(cluster, start_order):
    deleted_row = create_row(outcome=replace(DELETED, finished_at=UNIX_TIME - 10**6))
    cluster.create_disks([deleted_row], [create_answer()], [create_answer()])
    for indexes in start_order:
        node = cluster.start_stores(*indexes)[0]
        cluster.world.run_for(3)
    cluster.wait_for_import()
    assert read_status(node) == "completed"


@extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="formats 1 to 3 did not save their `retention_s`")
def test_backup_that_joins_the_upgrade_revives_no_request_that_a_shorter_retention_has_erased(cluster):
    cluster.create_disks([create_answer(age_s=60)], [], [])
    status = read_status(cluster.start_stores(0, 1, 2)[0])
    with expect_symptom():
        assert status == "erased"


@extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a tombstone of format 4 has no creation time")
def test_restored_tombstone_of_format_4_spares_a_reused_key_of_the_losing_history(format_4_cluster):
    cluster = format_4_cluster
    *restored, absent = cluster.nodes
    first = create_request(absent, 1)
    absent.run(absent.log.erase_request(first))
    cluster.world.run_for(0.5)
    backups = [node.disk.create_snapshot() for node in restored]
    wait_for_dropped_tombstone(cluster, first)
    second = create_request(absent, 60)
    cluster.world.run_for(0.5)
    absent.lose_power()
    node = reboot_nodes(cluster, restored, backups)[0]
    cluster.world.run_for(4)
    node.run(node.log.forget_store(absent.address))
    cluster.wait_until(lambda: node.get_view(first).is_closed)
    assert read_statuses(node, first) == ["erased"]
    absent = cluster.restart_node(absent)
    cluster.world.run_for(3)
    is_kept = read_statuses(node, second) == ["completed"] or cluster.world.get_events("request_log_row_withheld")
    with expect_symptom():
        assert is_kept
