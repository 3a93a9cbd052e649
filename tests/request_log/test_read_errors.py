"""A read error is not damage, and a damaged database is erased once no request depends on it."""

import errno
import os
import random
import sqlite3
from contextlib import suppress

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log import damaged_files, disk
from stagewire.entry.request_log.disk import DATABASE_NAME, DiskError
from stagewire.errors import UsageError
from tests.support.disk_log import create_request, open_log
from tests.support.request_log import LogCluster

SECRET = b"decided record"


@pytest.fixture
def cluster():
    with LogCluster(retention_s=30.0) as cluster:
        yield cluster.start()


def count_damaged_files(node):
    return node.log.get_statistics()["request_log_damaged_files"]


def damage_table(node):
    """Zero the root page of the table `digests`, which no repair can undo."""
    node.process.kill()
    with sqlite3.connect(":memory:") as connection:
        connection.deserialize(node.disk.image)
        query = "SELECT rootpage, page_size FROM sqlite_master, pragma_page_size WHERE name = 'digests'"
        page_number, page_bytes = connection.execute(query).fetchone()
    connection.close()
    image = bytearray(node.disk.image)
    image[(page_number - 1) * page_bytes : page_number * page_bytes] = bytes(page_bytes)
    node.disk.image = node.disk.durable_image = bytes(image)


def damage_schema(node):
    node.process.kill()
    node.disk.flip_bit(b"TABLE groups")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_read_errors_on_all_disks_cost_no_request_and_no_incarnation(cluster, is_restarted):
    request = cluster.nodes[0].complete_request("key")
    incarnations = [node.log.context.store.incarnation for node in cluster.nodes]
    for node in cluster.nodes:
        node.disk.is_unreadable = True
        if is_restarted:
            cluster.restart_node(node)
    cluster.world.run_for(3)
    assert not any(node.log.context.store.is_writable for node in cluster.nodes)
    for node in cluster.nodes:
        node.disk.is_unreadable = False
    cluster.world.run_for(3)
    assert cluster.nodes[0].read_request(request).content == request.content
    assert [node.log.context.store.incarnation for node in cluster.nodes] == incarnations
    assert not cluster.world.get_events("request_log_damaged")


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(1, 20))])
def test_bursts_of_read_errors_reset_no_database(seed):
    generator, requests = random.Random(seed), []
    with LogCluster(seed) as cluster:
        cluster.start()
        for index in range(12):
            for node in generator.sample(cluster.nodes, generator.randint(1, 3)):
                node.disk.failing_read_count = generator.randint(1, 8)
            with suppress(UnavailableError):
                requests.append(generator.choice(cluster.nodes).complete_request(f"key-{index}"))
            cluster.world.run_for(generator.uniform(0, 6))
        cluster.wait_until(lambda: not any(node.disk.failing_read_count for node in cluster.nodes))
        cluster.world.run_for(3)
        cluster.wait_until_stable()
        assert requests and not cluster.world.get_events("request_log_damaged")
        assert all(cluster.nodes[0].read_request(each).content == each.content for each in requests)


@pytest.mark.parametrize("is_running", [False, True])
async def test_real_file_is_kept_while_it_cannot_be_read(tmp_path, monkeypatch, is_running):
    def fail_read(*arguments):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    def fail_reads():
        monkeypatch.setattr(disk, "_commit_group", fail_transaction)
        monkeypatch.setattr(os, "pread", fail_read)

    def fail_transaction(*arguments):
        raise sqlite3.DatabaseError("database disk image is malformed")

    async with open_log(tmp_path) as log:
        await log.write_registers([register := create_request("key")])
        fail_reads()
        with pytest.raises(DiskError):
            await log.read_registers(["key"])
        if is_running:
            await log.store.probe_disk()
            assert not log.store.is_writable
        else:
            times_s = iter(range(0, 1000, 10))
            log.store._environment.clock.now = lambda: next(times_s)
            with pytest.raises(UsageError, match="Input/output error"):
                await log.store.open()
        monkeypatch.undo()
    async with open_log(tmp_path) as log:
        assert await log.read_registers(["key"]) == [register]


@pytest.mark.parametrize("damage", [damage_table, damage_schema])
def test_damaged_file_is_reported_until_the_groups_have_recovered(cluster, damage):
    first, second, third = cluster.nodes
    request = first.complete_request("key")
    cluster.world.run_for(1)
    second.process.kill()
    damage(third)
    third = cluster.restart_node(third)
    cluster.world.run_for(10)
    assert count_damaged_files(third) == 1
    assert SECRET in b"".join(third.disk.damaged_images.values())
    cluster.restart_node(second)
    cluster.wait_until(lambda: not third.disk.damaged_images, 15)
    assert count_damaged_files(third) == 0
    assert third.read_request(request).content == request.content


@pytest.mark.parametrize("damage", [damage_table, damage_schema])
def test_damaged_files_with_the_only_copies_are_kept_for_the_retention(cluster, damage):
    cluster.nodes[0].complete_request("key")
    cluster.world.run_for(1)
    for node in (nodes := cluster.nodes):
        damage(node)
    nodes = [cluster.restart_node(node) for node in nodes]
    cluster.world.run_for(15)
    nodes[0].complete_request("later key")
    cluster.world.run_for(10)
    assert [count_damaged_files(node) for node in nodes] == [1, 1, 1]
    cluster.wait_until(lambda: not any(node.disk.damaged_images for node in nodes), 30)


def test_damaged_page_on_every_disk_costs_no_intact_request(cluster):
    first = cluster.nodes[0]
    answer, running, deleted = first.complete_request("a"), first.create_request("b"), first.complete_request("c")
    first.run(first.log.erase_request(deleted))
    cluster.world.run_for(1)
    for node in (nodes := cluster.nodes):
        damage_table(node)
    nodes = [cluster.restart_node(node) for node in nodes]
    cluster.world.run_for(15)
    assert len(cluster.world.get_events("request_log_database_reset")) == 3
    assert [nodes[0].read_request(each).status for each in (answer, running, deleted)] == [
        "decided",
        "running",
        "erased",
    ]


@pytest.mark.parametrize("page_kind", ["leaf", "root"])
async def test_reset_keeps_the_rows_outside_a_damaged_page(tmp_path, page_kind):
    registers = [create_request(f"key-{index}", b"body %03d " % index * 20) for index in range(300)]
    async with open_log(tmp_path) as log:
        await log.write_registers(registers)
        query = "SELECT rootpage, page_size FROM sqlite_master, pragma_page_size WHERE name = 'registers'"
        root_number, page_bytes = await log.store.run_transaction(lambda each: each.execute(query).fetchone())
    data = bytearray((path := tmp_path / DATABASE_NAME).read_bytes())
    offset = (data.index(b"body 150") // page_bytes if page_kind == "leaf" else root_number - 1) * page_bytes
    lost_count = sum(b"body %03d" % index in data[offset : offset + page_bytes] for index in range(300))
    data[offset : offset + page_bytes] = bytes(page_bytes)
    path.write_bytes(data)
    async with open_log(tmp_path) as log:
        with pytest.raises(DiskError):
            await log.read_registers(["key-150"])
        await log.store.probe_disk()
        kept = await log.read_registers(register.key for register in registers)
    assert all(register in registers for register in kept)
    assert len(kept) >= (300 - lost_count - 2 if page_kind == "leaf" else 0)
    assert len(damaged_files.list_names(path)) == 1 and log.store.is_writable


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(40))
def test_random_damaged_pages_give_right_answers_or_none(seed):
    generator = random.Random(seed)
    with LogCluster(seed) as cluster:
        first = cluster.start().nodes[0]
        requests = [first.complete_request(f"key-{index}") for index in range(30)]
        for request in requests[:10]:
            first.run(first.log.erase_request(request))
        cluster.world.run_for(1)
        for node in (nodes := generator.sample(cluster.nodes, seed % 3 + 1)):
            node.process.kill()
            image = bytearray(node.disk.image)
            offset = generator.randrange(8, len(image) // 1024) * 1024
            image[offset : offset + 1024] = bytes(1024)
            node.disk.image = node.disk.durable_image = bytes(image)
        for node in nodes:
            cluster.restart_node(node)
        cluster.world.run_for(30)
        statuses = {}
        for index, request in enumerate(requests):
            with suppress(UnavailableError):
                statuses[index] = cluster.nodes[0].read_request(request).status
        assert statuses == {index: "erased" if index < 10 else "decided" for index in statuses}
        assert len(statuses) == 30 or len(nodes) > 1


def test_erasure_zeroes_only_the_damaged_files(tmp_path):
    path = tmp_path / DATABASE_NAME
    for suffix in ("", "-wal", ".damaged-copy"):
        path.with_name(DATABASE_NAME + suffix).write_bytes(SECRET)
    damaged_files.rename_database(path)
    database_path, wal_path = map(path.with_name, damaged_files.list_names(path))
    os.link(wal_path, tmp_path / "link")
    with database_path.open("rb") as file:
        damaged_files.erase_file(database_path)
        damaged_files.erase_file(wal_path)
        assert file.read() == bytes(len(SECRET))
    assert [each.read_bytes() for each in tmp_path.iterdir()] == [SECRET] * 2
