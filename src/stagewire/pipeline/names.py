"""The registry names of stages, and the roles and actor ids that nodes use to address each other."""

import functools
import re
from typing import NamedTuple

STAGE_ROLE = "stage"
ENTRY_ROLE = "entry"
STAGE_ACTOR_ID = "stage"
DISPATCHER_ACTOR_ID = "dispatcher"

_NAME_PATTERN = re.compile(r"pipeline/(\d+)/stage/(\d+)")


class StageName(NamedTuple):
    pipeline: int
    stage: int

    def __str__(self) -> str:
        return f"pipeline/{self.pipeline}/stage/{self.stage}"


@functools.lru_cache(maxsize=8192)
def parse_stage_name(name: str) -> StageName | None:
    """Return None if `name` is not the name of a stage."""
    match = _NAME_PATTERN.fullmatch(name)
    return StageName(int(match[1]), int(match[2])) if match else None
