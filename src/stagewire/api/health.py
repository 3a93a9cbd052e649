"""What a node reports about itself. A stage imports this module, so it must not import aiohttp."""

from collections.abc import Callable, Sequence

from stagewire.membership import Membership
from stagewire.pipeline.summary import PipelineSummary

# Tags of the member record.
URL_TAG = "url"  # Of an entry node's HTTP API.
CERTIFICATE_EXPIRY_TAG = "certificate_expiry"  # Unix seconds.
CERTIFICATE_START_TAG = "certificate_start"
AUTHORITY_EXPIRY_TAG = "authority_expiry"  # Only if it precedes `CERTIFICATE_EXPIRY_TAG`.
FAILED_RELOADS_TAG = "failed_reloads"  # The secrets whose last reload failed, separated by spaces.
SEEDS_GONE_TAG = "seeds_gone"  # Present while none of the node's configured seeds is alive.

MAX_LISTED_PIPELINES = 8
REPAIR_REASON = "request_log_repairing"  # One entry node gives it for the cluster, if it has no other reason.

_EXPLANATIONS = {
    "draining": "This node is handing over its work and will stop.",
    "insufficient_entry_nodes": "Fewer than 2 entry nodes can record a request, so new prompts are refused.",
    "entry_node_syncing": "This entry node has not learned the groups of the request log yet.",
    REPAIR_REASON: "This node serves, but stored requests are being copied. Stop no entry node until this ends.",
    "model_retiring": "The last pipeline is draining, so new prompts are refused.",
    "no_pipeline_ready": "No pipeline is ready.",
}


def publish_tag(membership: Membership, name: str, value: str) -> None:
    """An empty `value` removes the tag."""
    record = membership.local_record
    if record.is_live and record.tags.get(name, "") != value:
        other_tags = {key: item for key, item in record.tags.items() if key != name}
        membership.update_local_record(tags=other_tags | ({name: value} if value else {}))


def explain_health_reason(reason: str) -> str:
    return _EXPLANATIONS.get(reason, reason)


def build_health_body(
    reason: str | None, describe_pipelines: Callable[[], Sequence[PipelineSummary]] = tuple
) -> dict[str, str]:
    """The body has no address, because the route requires no API key."""
    if reason is None:
        return {"status": "ok"}
    sentences = [explain_health_reason(reason)]
    if reason == "no_pipeline_ready":
        summaries = [summary for summary in describe_pipelines() if summary.reason][:MAX_LISTED_PIPELINES]
        sentences += [f"Pipeline {summary.pipeline}: {summary.reason}." for summary in summaries]
    body = {"status": "unavailable", "reason": reason, "detail": " ".join(sentences)}
    if reason not in ("draining", "no_pipeline_ready") and any(summary.ready for summary in describe_pipelines()):
        body["pipeline_status"] = "ready"  # This node can continue the streams of clients that resume by POST.
    return body
