"""Without `model.revision`, a new node must use the Hub commit that the cluster runs, which `main` may have left."""

import asyncio
import os
import sys
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from stagewire.api.health import publish_tag
from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.membership import MemberRecord
from stagewire.model.backends import COMMIT_VARIABLE, create_backend
from stagewire.model.interface import ModelBackend
from stagewire.node.base import Node
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.placement.advertisement import compute_model_digest, parse_advertisement

# The digest of `model.name`, a space and the commit. A stage node publishes it only once it can no longer restart, so
# that it and an entry node never exchange their commits.
COMMIT_TAG = "commit"
PREVIOUS_COMMIT_TAG = "previous_commit"  # The same for an entry node's `previous_model`.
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


def select_commit(records: Iterable[MemberRecord], local_record: MemberRecord, local_tag: str) -> ServedCommit | None:
    """Return the commit that the most nodes run, among those of its model that the local node may use."""
    name_digest, _, local_commit = local_tag.partition(" ")
    if (local := parse_advertisement(local_record.tags)) is None:
        return None
    commits = {local.model_digest: local_commit}
    stage_counts, entry_counts, previous_digests = Counter[str](), Counter[str](), set()
    for record in records:
        if record.is_live and (advertisement := parse_advertisement(record.tags)):
            (stage_counts if record.role == STAGE_ROLE else entry_counts)[advertisement.model_digest] += 1
            previous_digests.add(advertisement.previous_model_digest)
            if (tag := record.tags.get(COMMIT_TAG, "")).startswith(name_digest):
                commits[advertisement.model_digest] = tag.partition(" ")[2]
    if local_record.role != STAGE_ROLE:
        digests = [digest for digest in commits if digest != local.previous_model_digest]
    elif local.model_digest in previous_digests:
        digests = [local.model_digest]
    elif entry_counts[local.model_digest]:
        digests = [digest for digest in commits if entry_counts[digest]]
    else:
        digests = [digest for digest in commits if entry_counts[digest] or digest in previous_digests]
    served = (ServedCommit(stage_counts[digest], entry_counts[digest], commits[digest], digest) for digest in digests)
    return max(served, default=None)


def select_previous_commit(records: Iterable[MemberRecord], name_digest: str, model_digest: str) -> ServedCommit | None:
    """Return the commit of `name_digest` that the most nodes run, other than as the local `model_digest`."""
    stage_counts, entry_counts = Counter[tuple[str, str]](), Counter[tuple[str, str]]()
    for record in records:
        if record.is_live and (peer := parse_advertisement(record.tags)):
            for name, digest in ((COMMIT_TAG, peer.model_digest), (PREVIOUS_COMMIT_TAG, peer.previous_model_digest)):
                if digest and digest != model_digest and (tag := record.tags.get(name, "")).startswith(name_digest):
                    (stage_counts if record.role == STAGE_ROLE else entry_counts)[tag.partition(" ")[2], digest] += 1
    served = (ServedCommit(stage_counts[key], entry_counts[key], *key) for key in stage_counts + entry_counts)
    return max(served, default=None)


async def follow_cluster_commit(node: Node) -> CommitRestartError | None:
    """If `node` must restart with another commit, set `drain_requested` and return the error that restarts it."""
    if node.previous_backend and (restart := await _follow_previous_model(node, node.previous_backend)):
        return restart
    return await _follow_model(node)


async def _follow_previous_model(node: Node, backend: ModelBackend) -> CommitRestartError | None:
    """Decide once, and only before the first restart, because `COMMIT_VARIABLE` holds the commit of one model."""
    config, membership = node.config.previous_model, node.membership
    if config is None or (own_commit := getattr(backend, "hub_commit", None)) is None:
        return None
    name_digest, model_digest = map(compute_model_digest, (backend.model_id, node.backend.fingerprint))
    if config.revision is None and COMMIT_VARIABLE not in os.environ:
        await membership.wait_until_synced()
        served = select_previous_commit(membership.get_members(), name_digest, model_digest)
        if (
            served
            and served.commit != own_commit
            and (restart := await _adopt_commit(node, config, served, own_commit))
        ):
            return restart
    publish_tag(membership, PREVIOUS_COMMIT_TAG, f"{name_digest} {own_commit}")  # Only now, so that it wins no tie.
    return None


async def _follow_model(node: Node) -> CommitRestartError | None:
    """Return None once the node's own commit is the cluster's and has a pipeline's nodes: no serving node restarts."""
    config, membership, model_name = node.config.model, node.membership, node.backend.model_id
    if (own_commit := getattr(node.backend, "hub_commit", None)) is None:
        return None
    tag = f"{compute_model_digest(model_name)} {own_commit}"
    if membership.local_record.role != STAGE_ROLE:
        publish_tag(membership, COMMIT_TAG, tag)
    await membership.wait_until_synced()
    while config.revision is None and not node.control.drain_requested.is_set():
        await asyncio.sleep(_POLL_INTERVAL_S)
        if (served := select_commit(membership.get_members(), membership.local_record, tag)) is None:
            continue
        if served.commit == own_commit:
            if served.stage_node_count >= config.stage_count:
                break
            continue
        if restart := await _adopt_commit(node, config, served, own_commit):
            return restart
        await asyncio.sleep(_RETRY_INTERVAL_S)
    publish_tag(membership, COMMIT_TAG, tag)
    return None


async def _adopt_commit(
    node: Node, config: ModelConfig, served: ServedCommit, own_commit: str
) -> CommitRestartError | None:
    """Return None if `served.commit` does not load with `served.model_digest`, or if `node` is already stopping."""
    try:
        backend = await asyncio.to_thread(create_backend, replace(config, revision=served.commit))
        if compute_model_digest(backend.fingerprint) != served.model_digest:
            raise UsageError("with that commit, this node's fingerprint still differs from the entry nodes'")
    except Exception as error:  # The Hub's client and the model's loaders have their own exception types.
        node.environment.log.write_event("model_commit_failed", commit=served.commit, detail=str(error))
        return None
    if node.control.drain_requested.is_set():
        return None
    node.environment.log.write_event("model_commit_adopted", commit=served.commit, previous_commit=own_commit)
    node.control.drain_requested.set()
    return CommitRestartError(backend.model_id, served.commit)
