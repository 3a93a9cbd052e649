"""Admission under Poisson arrivals, with a mean stream duration of one time unit."""

import heapq
from collections import Counter
from contextlib import suppress
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewire.config import EntryConfig
from stagewire.entry.errors import OverloadedError
from stagewire.entry.scheduler.admission import check_memory, check_streams, create_refusal
from stagewire.entry.scheduler.model_pool import ModelPool, NodeState
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.settings import MAX_PROMPT_TOKENS
from stagewire.entry.tenancy.fair_share import Usage, UsageTable, compute_fair_share
from stagewire.pipeline.cost import PipelineCost
from stagewire.pipeline.messages import PipelineStatus
from stagewire.pipeline.priority import Priority
from tests.support.entry import create_record


class Entry:
    """An entry node in front of one pipeline that is limited only by its number of streams."""

    def __init__(self, capacity, list_peer_streams=list):
        self.usage = UsageTable(list_peer_streams)
        node = NodeState(EntryConfig(max_streams_per_pipeline=capacity), "", Random(0), usage=self.usage)
        self.pool = ModelPool("", node, None, None, self.usage)
        status = PipelineStatus(0, 0, cost=PipelineCost(1, kv_capacity=1), free_block_count=1)
        self.view = PipelineView(None, status, None, 0.0, 0.0)

    def admit_request(self, record, cluster_stream_count=0):
        """Return the owner of the request's usage."""
        self.view.status.other_sequence_count = max(0, cluster_stream_count - self.usage.total.stream_count)
        arrival = SimpleNamespace(stream=SimpleNamespace(record=record, pool=self.pool), views=[self.view])
        if refusal := check_memory(arrival) or check_streams(arrival):
            raise create_refusal(*refusal)
        self.usage.set_usage(owner := object(), record, Usage(1, 0, 0, len(record.prompt_ids)))
        return owner


def simulate_arrivals(capacity, offered_load, choose_caller, entry_count=1, arrival_count=15_000, **weights):
    """Return each caller class's admitted fraction, and its mean share of `capacity`."""
    random, now, streams = Random(0), 0.0, []
    entries = [Entry(capacity) for _ in range(entry_count)]
    sent, admitted, active, occupancy = Counter(), Counter(), Counter(), Counter()
    for index in range(arrival_count):
        now += random.expovariate(offered_load * capacity)
        while streams and streams[0][0] < now:
            _, entry, owner, record, caller_class = heapq.heappop(streams)
            entry.usage.set_usage(owner, record, Usage())
            active[caller_class] -= 1
        if index == arrival_count // 5:
            sent, admitted, occupancy = Counter(), Counter(), Counter()
        caller_class, principal, user = choose_caller(random)
        record = replace(create_record("request", principal=principal, user=user), weight=weights.get(principal, 1.0))
        entry = random.choice(entries)
        sent[caller_class] += 1
        occupancy.update(active)
        try:
            owner = entry.admit_request(record, len(streams))
        except OverloadedError:
            continue
        heapq.heappush(streams, (now + random.uniform(0.5, 1.5), entry, owner, record, caller_class))
        admitted[caller_class] += 1
        active[caller_class] += 1
        assert len(streams) <= capacity
    shares = {name: occupancy[name] / sent.total() / capacity for name in sent}
    return {name: admitted[name] / sent[name] for name in sent}, shares


def create_mix(heavy_fraction):
    return lambda random: (
        ("heavy", "key", "heavy") if random.random() < heavy_fraction else ("light", "key", str(random.randrange(200)))
    )


@pytest.mark.parametrize(
    ("other_counts", "expected"), [([], 30), ([2], 28), ([40], 15), ([2, 20], 14), ([20, 20], 10), ([1, 2, 3], 24)]
)
def test_fair_share(other_counts, expected):
    assert compute_fair_share(30, [(count, 1) for count in other_counts]) == expected


@pytest.mark.parametrize(("capacity", "entry_count"), [(32, 1), (256, 1), (256, 3)])
def test_user_who_sends_half_of_a_threefold_overload_does_not_displace_light_users(capacity, entry_count):
    _, shares = simulate_arrivals(capacity, 3, create_mix(0.5), entry_count)
    # Whenever the load dips below the reserve, every user is admitted, which gives the heavy user a few streams.
    assert shares["heavy"] < max(0.05, 5 / capacity)
    assert sum(shares.values()) > 0.9


@pytest.mark.parametrize("entry_count", [1, 3])
def test_heavy_user_gets_the_capacity_that_light_users_leave(entry_count):
    admitted, shares = simulate_arrivals(256, 3, create_mix(0.9), entry_count)
    assert admitted["light"] > 0.99
    assert sum(shares.values()) > 0.88


def test_lone_user_may_use_nearly_all_capacity():
    _, shares = simulate_arrivals(256, 3, create_mix(1.0))
    assert shares["heavy"] > 0.89


def test_api_key_gains_nothing_from_many_user_names():
    def choose_caller(random):
        return ("many", "many", str(random.random())) if random.random() < 0.7 else ("one", "one", "")

    _, shares = simulate_arrivals(256, 3, choose_caller)
    assert shares["one"] > 0.42


def test_normal_load_with_zipf_users_is_never_refused():
    admitted, _ = simulate_arrivals(256, 15 / 32, lambda random: ("all", "key", str(int(random.paretovariate(0.1)))), 3)
    assert admitted == {"all": 1.0}


def test_saturated_api_keys_share_by_weight():
    _, shares = simulate_arrivals(256, 6, lambda random: (key := random.choice(["small", "large"]), key, ""), large=3)
    assert shares["large"] / shares["small"] == pytest.approx(3, rel=0.25)


def test_prompt_tokens_are_bounded_and_one_user_cannot_take_all():
    entry = Entry(1000)
    records = [create_record("", user=user, prompt_length=MAX_PROMPT_TOKENS // 10) for user in "abc"]
    for record in [records[0]] * 9:
        entry.admit_request(record)
    with pytest.raises(OverloadedError, match="prompt tokens"):
        entry.admit_request(records[0])
    entry.admit_request(records[1])
    with pytest.raises(OverloadedError, match="prompt tokens"):
        entry.admit_request(records[2])


def test_keys_of_one_class_share_what_the_higher_classes_leave():
    entry, streams = Entry(100), []

    def submit_until_refused(principal, priority, max_count=100):
        record = replace(create_record("request", principal=principal), priority=priority)
        with suppress(OverloadedError):
            for _ in range(max_count):
                streams.append((entry.admit_request(record), record))

    submit_until_refused("flood", Priority.DEFAULT, 40)
    for _ in range(200):  # The flood is always the first to ask for a stream that has ended.
        submit_until_refused("flood", Priority.BATCH)
        submit_until_refused("later", Priority.BATCH)
        entry.usage.set_usage(*streams.pop(40), Usage())
    assert Counter(record.principal for _, record in streams[40:]) == pytest.approx({"flood": 25, "later": 25}, abs=3)
    submit_until_refused("flood", Priority.DEFAULT)
    submit_until_refused("flood", Priority.INTERACTIVE)
    assert entry.usage.stream_counts[Priority.DEFAULT :] == [90, 90]


def test_batch_prompts_leave_memory_for_the_other_classes():
    entry, record = Entry(1000), create_record("", prompt_length=MAX_PROMPT_TOKENS // 10)
    with pytest.raises(OverloadedError, match="prompt tokens"):
        for _ in range(6):
            entry.admit_request(replace(record, priority=Priority.BATCH))
    for _ in range(4):
        entry.admit_request(record)
