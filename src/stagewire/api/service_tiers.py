"""The priority class that a request asks for, with OpenAI's `service_tier` or vLLM's `priority`."""

from stagewire.api.fields import RequestFields
from stagewire.pipeline.priority import Priority

TIER_NAMES = {Priority.BATCH: "flex", Priority.DEFAULT: "default", Priority.INTERACTIVE: "priority"}
_TIERS = {name: priority for priority in Priority for name in (TIER_NAMES[priority], priority.name.lower())}


def read_max_priority(fields: RequestFields) -> Priority:
    """Return the lower class of the two fields. "auto" and the tiers of other providers leave the key's class."""
    priority = _TIERS.get(fields.read_value("service_tier", "auto"), Priority.INTERACTIVE)
    if isinstance(value := fields.read_value("priority", "interactive"), str):
        return min(priority, _TIERS[value])
    return min(priority, Priority.BATCH if value > 0 else Priority.INTERACTIVE if value < 0 else Priority.DEFAULT)
