"""What a node publishes about its placement, in the tags of its member record."""

import hashlib
from collections.abc import Mapping

import msgspec

from stagewire.membership import Membership
from stagewire.model.weight_sharing import LoadProgress
from stagewire.pipeline.names import StageName
from stagewire.transport.interface import NodeId

MAX_FAILURE_BYTES = 200  # A member record fits in one datagram.

SLOWNESS_TAG, UNAVAILABLE_TAG = "slowness", "unavailable"  # For readers that need only one field.


class Advertisement(msgspec.Struct, frozen=True, omit_defaults=True):
    model_digest: str = msgspec.field(name="model")
    required_stage: int | None = msgspec.field(name="stage", default=None)
    required_pipeline: int | None = msgspec.field(name="pipeline", default=None)
    loaded_stage: int | None = msgspec.field(name="loaded", default=None)
    # A suggested name that the node has accepted and not yet claimed.
    target_pipeline: int | None = None
    target_stage: int | None = None
    replaced_id: NodeId | None = msgspec.field(name="replaces", default=None)  # The target's holder, which must yield.
    # "draining", "releasing" (it moves its streams away before a planned move) or "yielding" (to its replacement).
    unavailable_reason: str | None = msgspec.field(name=UNAVAILABLE_TAG, default=None)
    loading_stage: int | None = msgspec.field(name="loading", default=None)
    load_progress: str | None = msgspec.field(name="progress", default=None)  # Of `format_load_progress`.
    load_time_s: float = msgspec.field(name="load_time", default=0.0)  # Of the last load that succeeded.
    failure: str | None = None  # Why the node cannot load its weights or compute.
    slowness: str | None = None  # The planner's verdict: how the node is much slower than its peers.
    # Of an entry node.
    previous_model_digest: str | None = msgspec.field(name="previous_model", default=None)
    stage_count: int | None = None
    is_isolated: bool = msgspec.field(name="isolated", default=False)  # It reaches no pipeline, so it plans last.

    @property
    def pinned_name(self) -> StageName | None:
        return _build_name(self.required_pipeline, self.required_stage)

    @property
    def target_name(self) -> StageName | None:
        return _build_name(self.target_pipeline, self.target_stage)

    @property
    def intended_name(self) -> StageName | None:
        return self.target_name or self.pinned_name

    def describe_load(self) -> str:
        return f"loading the weights of stage {self.loading_stage}" + (
            f" ({self.load_progress})" if self.load_progress else ""
        )

    @property
    def is_leaving(self) -> bool:
        """Whether the node is about to give up the name that it holds, if any."""
        return self.failure is not None or self.unavailable_reason is not None

    @property
    def is_working(self) -> bool:
        """Whether the node can serve a name, now or after a planned move."""
        return self.failure is None and self.unavailable_reason in (None, "releasing")


_TAG_NAMES = frozenset(field.encode_name for field in msgspec.structs.fields(Advertisement))


def compute_model_digest(fingerprint: str) -> str:
    """Shorten `fingerprint`, because every update about a node carries its tags."""
    return hashlib.blake2b(fingerprint.encode(), digest_size=5).hexdigest()


def format_load_progress(progress: LoadProgress) -> str:
    """It has coarse steps, because the whole cluster gossips each change."""
    percentage = 10 * int(10 * progress.share)
    return f"{progress.phase} {percentage}%" if percentage else progress.phase


def shorten_failure(failure: str) -> str:
    return failure.encode(errors="replace")[:MAX_FAILURE_BYTES].decode(errors="ignore")


def parse_advertisement(tags: Mapping[str, str]) -> Advertisement | None:
    """Return None if the node takes no part in placement."""
    try:
        return msgspec.convert(tags, Advertisement, strict=False)
    except msgspec.ValidationError:
        return None


def publish_advertisement(membership: Membership, advertisement: Advertisement) -> None:
    current_tags = membership.local_record.tags
    tags = {key: value for key, value in current_tags.items() if key not in _TAG_NAMES}
    tags |= {key: str(value) for key, value in msgspec.to_builtins(advertisement).items()}
    if tags != current_tags:
        membership.update_local_record(tags=tags)


def _build_name(pipeline: int | None, stage: int | None) -> StageName | None:
    return None if pipeline is None or stage is None else StageName(pipeline, stage)
