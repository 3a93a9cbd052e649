"""Simulated nodes that run only the request log, and start with disks in formats 1 to 3."""

from msgspec.structs import replace

from stagewire.entry.records import Outcome
from tests.support.entry import UNIX_TIME, create_record
from tests.support.old_formats import OldRow, count_old_rows, create_old_disk
from tests.support.request_log import LogCluster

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
