"""Without `model.revision`, a new node must use the Hub commit that the cluster runs, which `main` may have left."""

import asyncio
import os
import sys
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from stagewire.api.health import publish_tag
from stagewire.errors import UsageError
from stagewire.membership import MemberRecord
from stagewire.model.backends import COMMIT_VARIABLE, create_backend
from stagewire.node.base import Node
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.placement.advertisement import compute_model_digest, parse_advertisement

COMMIT_TAG = "commit"  # Of an entry node: the digest of `model.name`, a space and the commit.
_POLL_INTERVAL_S = 1.0
_RETRY_INTERVAL_S = 10.0


class ServedCommit(NamedTuple):
    """The greatest is the cluster's."""

    stage_node_count: int
    entry_node_count: int
    commit: str
    model_digest: str


class CommitRestartError(Exception):
    """The node has stopped, and its process must start again with `commit`."""

    def __init__(self, model_name: str, commit: str) -> None:
        super().__init__(f"{model_name}@{commit}")

    def restart_process(self) -> NoReturn:
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | {COMMIT_VARIABLE: str(self)})


def select_commit(records: Iterable[MemberRecord], model_name: str) -> ServedCommit | None:
    """Return the commit of `model_name`, among those of the entry nodes, that the most nodes run."""
    stage_counts, entry_counts = Counter[str](), Counter[tuple[str, str]]()
    for record in records:
        if record.is_live and (advertisement := parse_advertisement(record.tags)):
            name_digest, _, commit = record.tags.get(COMMIT_TAG, "").partition(" ")
            if record.role == STAGE_ROLE:
                stage_counts[advertisement.model_digest] += 1
            elif name_digest == compute_model_digest(model_name):
                entry_counts[commit, advertisement.model_digest] += 1
    return max((ServedCommit(stage_counts[key[1]], count, *key) for key, count in entry_counts.items()), default=None)


async def follow_cluster_commit(node: Node) -> str | None:
    """If `node` must restart with another commit, set `drain_requested` and return that commit.

    Returns None once the node's own commit is the cluster's and has a pipeline's nodes, so no serving node restarts.
    """
    config, membership, model_name = node.config.model, node.membership, node.backend.model_id
    if (own_commit := getattr(node.backend, "hub_commit", None)) is None:
        return None
    if membership.local_record.role != STAGE_ROLE:
        publish_tag(membership, COMMIT_TAG, f"{compute_model_digest(model_name)} {own_commit}")
    await membership.wait_until_synced()
    while config.revision is None:
        await asyncio.sleep(_POLL_INTERVAL_S)
        if (served := select_commit(membership.get_members(), model_name)) is None:
            continue
        if served.commit == own_commit:
            if served.stage_node_count >= config.stage_count:
                break
            continue
        try:
            backend = await asyncio.to_thread(create_backend, replace(config, revision=served.commit))
            if compute_model_digest(backend.fingerprint) != served.model_digest:
                raise UsageError("with that commit, this node's fingerprint still differs from the entry nodes'")
        except UsageError as error:
            node.environment.log.write_event("model_commit_failed", commit=served.commit, detail=str(error))
            await asyncio.sleep(_RETRY_INTERVAL_S)
            continue
        if node.control.drain_requested.is_set():
            break
        node.environment.log.write_event("model_commit_adopted", commit=served.commit, previous_commit=own_commit)
        node.control.drain_requested.set()
        return served.commit
    return None
