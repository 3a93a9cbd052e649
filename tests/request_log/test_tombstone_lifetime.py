"""A cache namespace's tombstone outlasts the blocks of a request with a longer retention. Durations are virtual."""

from types import SimpleNamespace

from msgspec.structs import replace

from stagewire.api.cache_generations import CacheGenerations
from tests.support.entry import create_record, shorten_tombstones
from tests.support.request_log import LogCluster


def create_generations(node):
    exchange = SimpleNamespace(register_topic=lambda *arguments: SimpleNamespace(subscribers=[]))
    return CacheGenerations(exchange, node.log)


def test_namespace_is_not_reused_after_the_retention_was_lowered(monkeypatch):
    shorten_tombstones(monkeypatch)
    with LogCluster(retention_s=1) as cluster:
        node = cluster.start(2).nodes[0]
        generations = create_generations(node)
        record = replace(create_record("request"), cache_namespace="scope", min_retention_s=30)
        deleted = node.run(generations.assign_namespace(record))
        node.run(generations.retire_namespace(deleted))
        cluster.world.run_for(25)
        later = node.run(create_generations(node).assign_namespace(record))  # As after a restart.
        assert later.cache_namespace not in (deleted.cache_namespace, record.request_id)
