"""When an input that has no token leaves its pipeline, if a lap takes seconds. The values are from real processes."""

from random import Random

import pytest
from msgspec.structs import replace

from stagewire.actor import ActorAddress
from stagewire.config import EntryConfig
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.scheduler.locations import LocationIndex
from stagewire.entry.scheduler.model_pool import ModelPool, NodeState
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.recovery import Action, decide_moves
from stagewire.entry.scheduler.stream import Attempt, AttemptReason, Stream
from stagewire.entry.tenancy.fair_share import UsageTable
from stagewire.pipeline.cost import PassCost, PipelineCost
from stagewire.pipeline.messages import PipelineStatus, Prefill, WiringAnnouncement
from tests.support.entry import create_record

POSITION_S, PROMPT_COUNT = 0.005, 100


def create_view(node, pipeline, ring_time_s, backlog_s, now):
    head = ActorAddress(f"head-{pipeline}", "stage")
    cost = PipelineCost(8, slowest=PassCost(position_s=1e-4), slowest_link_s=POSITION_S, kv_capacity=10**6)
    cost.ring_time_s, cost.min_ring_time_s, cost.activation_bytes = ring_time_s, 0.8 * ring_time_s, 65536
    count = round(backlog_s / POSITION_S)
    prefills = [Prefill("other", -60.0, count, False, is_opened=True, total_count=count)] if count else []
    status = PipelineStatus(pipeline, 1, is_ready=True, cost=cost, free_block_count=10**6, prefills=prefills)
    node.views[head] = view = PipelineView(head, status, None, now, now, index=node.index)
    view.record_wiring(WiringAnnouncement(pipeline, 1, "", "", [head], frozenset({"max_tokens"})))
    return view


def is_moved(ring_time_s, backlogs_s, waited_s, reason=AttemptReason.NEW, *, is_draining=False):
    """The prompt has been on the first of two pipelines for `waited_s`, behind the first of `backlogs_s`."""
    node = NodeState(EntryConfig(), "", Random(0))
    pool = ModelPool("", node, LocationIndex(None, 1), None, UsageTable())
    view, other = (create_view(node, index, ring_time_s, time_s, waited_s) for index, time_s in enumerate(backlogs_s))
    view.status.is_draining = is_draining
    view.status.prefills.append(Prefill("own", 0.0, PROMPT_COUNT, False, waited_s, True, PROMPT_COUNT))
    pool.update_views()
    record = replace(create_record("request"), prompt_ids=[1] * PROMPT_COUNT)
    stream = Stream(pool, record, (), Checkpoint(), print, 0.0)
    stream.sampling_fields = frozenset()
    stream.wait(is_deferred=False)
    stream.record_opening(reason)
    stream.set_attempt(attempt := Attempt("own", 0, stream, view, reason, 0.0, 0.0, "own"))
    ((_, decision),) = decide_moves(view, [attempt], [other], waited_s)
    return decision is not None and decision.action is Action.MOVE


@pytest.mark.parametrize(("ring_time_s", "is_expected"), [(0.01, True), (1.8, False)])
def test_interrupted_input_moves_only_if_the_gain_exceeds_the_laps_of_a_move(ring_time_s, is_expected):
    assert is_moved(ring_time_s, (2, 0), 1, AttemptReason.PIPELINE_BROKEN) == is_expected


def test_prompt_that_would_be_late_leaves_a_distant_pipeline_for_an_idle_one():
    assert is_moved(1.8, (22, 0), 6)


@pytest.mark.parametrize(("backlogs_s", "is_expected"), [((1, 18), False), ((1, 1), True), ((12, 40), True)])
def test_prompt_stays_on_a_draining_pipeline_only_for_a_much_earlier_token(backlogs_s, is_expected):
    assert is_moved(1.8, backlogs_s, 1, is_draining=True) == is_expected
