"""Erasing a row needs its size in free space, because its zeroed pages pass through the write-ahead log."""

import pytest

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.acceptor import Acceptor
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.registers import RowState
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.request_log import LogCluster, create_content, generate_keys

LARGE_XFAIL = pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a row is erased in one transaction")


@pytest.mark.parametrize("name", ["small", pytest.param("large", marks=LARGE_XFAIL)])
def test_answer_expires_on_a_disk_without_room_to_erase_a_large_one(monkeypatch, name):
    monkeypatch.setattr(tables, "MAX_DELETE_BYTES", 10_000)
    write_registers = Acceptor.write_registers

    def write_without_space(acceptor):
        if any(each.old.byte_count > 10_000 and each.new.state == RowState.ERASED for each in acceptor.changes):
            raise DiskError("database or disk is full")
        write_registers(acceptor)

    with LogCluster() as cluster:
        node, keys = cluster.start().nodes[0], generate_keys(0)
        content = Content(bytes(20_000), create_content().outcome)
        requests = {"large": node.run(node.log.decide_request(node.create_request(next(keys)), content, 5))}
        requests["small"] = node.complete_request(next(keys), lifetime_s=6)
        monkeypatch.setattr(Acceptor, "write_registers", write_without_space)
        cluster.world.run_for(15)
        with expect_symptom():
            assert node.list_row_states(requests[name]) == [RowState.ERASED]
