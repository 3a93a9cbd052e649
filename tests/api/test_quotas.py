"""The limits of a key name on two entry nodes whose reports arrive at once. Time is virtual."""

import asyncio
import itertools
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewire.api.api_keys import KeyPolicy
from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import Outcome, RequestRecord, format_owner
from stagewire.entry.tenancy.quotas import Quotas
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.messages import OUTPUT_RESERVE_TOKENS
from tests.support.entry import EntryCluster
from tests.support.http_api import ScriptedService, get_request_id

OWNER, OTHER_OWNER = format_owner("key", "team"), format_owner("other-key", "other-team")


class QuotaCluster:
    def __init__(self, **limits):
        self.now, self.limits = 0.0, limits
        self.clients = {}  # By state. Closing one disconnects it.
        self._callbacks, self._reports, self._nodes = [], {}, []
        self._subscribers, self._request_numbers = [[], []], itertools.count()
        clock = SimpleNamespace(now=lambda: self.now, get_unix_time=lambda: self.now)
        for index in range(2):
            service = ScriptedService()
            service.is_automatic = False
            quotas = Quotas(service, self._create_exchange(index), lambda: {"team": KeyPolicy(**limits)}, clock)
            self._nodes.append((service, quotas))
        self.advance_time(1)
        self.advance_time(1)

    def _create_exchange(self, index):
        def register_topic(name, report_type, build_report):
            def send_report():
                self._reports[index] = report = build_report()
                for callback in self._subscribers[1 - index]:
                    callback(report)

            def get_peer_reports():
                return {sender: report for sender, report in self._reports.items() if sender != index}

            self._callbacks.append(send_report)
            return SimpleNamespace(
                send_report=send_report,
                get_peer_reports=get_peer_reports,
                subscribers=self._subscribers[index],
                disconnected_ids=set(),
            )

        return SimpleNamespace(register_topic=register_topic)

    def advance_time(self, duration_s):
        for send_report in self._callbacks:
            send_report()
        self.now += duration_s

    async def submit_request(self, index, max_tokens=90, key_name="team"):
        """The prompt has 10 tokens."""
        _, quotas = self._nodes[index]
        sampling = SamplingParams(max_tokens=max_tokens)
        record = RequestRecord(str(next(self._request_numbers)), "", "", 0.0, "", [1] * 10, sampling, key_name=key_name)
        with quotas.attach_client(record.request_id, OWNER):
            state = await quotas.submit_request(record, is_idempotent=False)
        self.clients[state] = ExitStack()
        self.clients[state].enter_context(quotas.attach_client(state.record.request_id, OWNER))
        return state

    def report_end(self, index, state):
        """Node `index` has recorded an outcome, which the driver of `state` has not applied yet."""
        for callback in self._nodes[index][0]._finish_callbacks:
            callback(state)

    def lose_reports(self):
        """Node 1 lets the report of node 0 expire."""
        del self._reports[0]
        self._callbacks[1]()

    def move_request(self, state, *, is_crash):
        """Node 1 takes `state` over from node 0, and its client resumes there."""
        self.advance_time(0)  # A report expires only after three periodic reports of its reader.
        (service, _), (next_service, next_quotas) = self._nodes
        next_service.states[state.record.request_id] = service.states.pop(state.record.request_id)
        if is_crash:
            del self._reports[0], self._callbacks[0]
        client = self.clients[state.record.request_id] = ExitStack()
        client.enter_context(next_quotas.attach_client(state.record.request_id, OWNER))
        self.advance_time(0)
        return client


async def test_stream_limit_counts_both_nodes_and_only_its_own_name():
    cluster = QuotaCluster(max_streams=2)
    state = await cluster.submit_request(0)
    await cluster.submit_request(1)
    for index in range(2):
        with pytest.raises(OverloadedError, match="2 concurrent requests"):
            await cluster.submit_request(index)
        await cluster.submit_request(index, key_name="other")
    state.set_outcome(Outcome("completed"))
    await cluster.submit_request(1)


async def test_token_rate_holds_when_all_of_a_burst_goes_to_either_node():
    cluster, accepted_count = QuotaCluster(max_tokens_per_minute=600), 0
    for second in range(600):
        for _ in range(3):
            try:
                await cluster.submit_request(second // 30 % 2)
                accepted_count += 1
            except OverloadedError:
                break
        cluster.advance_time(1)
    assert 100 * accepted_count == pytest.approx(600 + 10 * 600, abs=100)  # The initial bucket and ten minutes.


async def test_retry_after_is_the_time_until_a_request_is_admitted():
    cluster = QuotaCluster(max_tokens_per_minute=60)
    await cluster.submit_request(0)  # Larger than the limit.
    with pytest.raises(OverloadedError, match="60 tokens per minute") as raised:
        await cluster.submit_request(1)
    assert raised.value.retry_after_s == pytest.approx(41)
    cluster.advance_time(40)
    with pytest.raises(OverloadedError):
        await cluster.submit_request(1)
    cluster.advance_time(1)
    await cluster.submit_request(1)


async def test_unused_output_is_refunded_on_both_nodes():
    cluster = QuotaCluster(max_tokens_per_minute=100)
    for index in range(5):
        state = await cluster.submit_request(index % 2, max_tokens=500)
        state.append_tokens([1] * 10)
        state.set_outcome(Outcome("completed"))
    with pytest.raises(OverloadedError):
        await cluster.submit_request(1)


async def test_output_limit_of_a_whole_context_is_charged_as_it_is_generated():
    cluster = QuotaCluster(max_tokens_per_minute=6000)
    states = [await cluster.submit_request(index % 2, max_tokens=100_000) for index in range(4)]
    states[0].append_tokens([1] * 3000)
    cluster.advance_time(0)
    for index in range(2):
        with pytest.raises(OverloadedError, match="6000 tokens per minute") as raised:
            await cluster.submit_request(index)
        assert raised.value.retry_after_s == pytest.approx((4 * (10 + OUTPUT_RESERVE_TOKENS) + 3001 - 6000) / 100)


async def test_token_rate_holds_when_answers_are_longer_than_their_reserve():
    cluster, states = QuotaCluster(max_tokens_per_minute=6000), []
    for second in range(3600):
        with suppress(OverloadedError):
            states.append(await cluster.submit_request(second % 2, max_tokens=100_000))
        for state in states:
            if state.outcome is None:
                state.append_tokens([1] * 100)
                if len(state.token_ids) == 5000:
                    state.set_outcome(Outcome("completed"))
        cluster.advance_time(1)
    assert sum(10 + len(state.token_ids) for state in states) == pytest.approx(61 * 6000, abs=6 * 5000)


async def test_request_without_a_client_is_not_abandoned_for_output_that_it_may_never_generate():
    cluster = QuotaCluster(max_tokens_per_minute=6000)
    state = await cluster.submit_request(0, max_tokens=100_000)
    cluster.clients[state].close()
    await cluster.submit_request(1, max_tokens=100_000)
    assert state.outcome is None


async def test_request_without_a_client_is_charged_only_its_prompt_and_its_tokens():
    cluster = QuotaCluster(max_streams=1, max_tokens_per_minute=100)
    for index in range(3):
        state = await cluster.submit_request(index % 2, max_tokens=500)
        cluster.clients[state].close()
    state.append_tokens([1] * 70)
    cluster.advance_time(0)
    with pytest.raises(OverloadedError, match="tokens per minute"):
        await cluster.submit_request(1)


@pytest.mark.parametrize("is_crash", [False, True])
async def test_takeover_charges_the_unused_output_once(is_crash):
    cluster = QuotaCluster(max_tokens_per_minute=60)
    client = cluster.move_request(await cluster.submit_request(0), is_crash=is_crash)
    with pytest.raises(OverloadedError) as raised:
        await cluster.submit_request(1)
    assert raised.value.retry_after_s == pytest.approx(41)
    client.close()
    await cluster.submit_request(1)


def test_submissions_beyond_the_limit_of_a_key_reserve_no_capacity():
    with EntryCluster().start() as cluster:
        entry, reserved_ids = cluster.entries[0], []
        node, policies = entry.node, {"team": KeyPolicy(max_streams=2, max_tokens_per_minute=200)}
        quotas = entry.process.run(Quotas, node.service, node.exchange, lambda: policies, entry.process.clock)

        async def refuse_slowly(record, *arguments):
            reserved_ids.append(record.request_id)
            await asyncio.sleep(1)
            raise OverloadedError("overloaded", "no capacity")

        async def submit_request(request_id):
            record = replace(cluster.create_record(request_id), key_name="team")
            with quotas.attach_client(request_id, OWNER), pytest.raises(OverloadedError) as raised:
                await quotas.submit_request(record, is_idempotent=False)
            return raised.value.code

        node.dispatcher.reserve_capacity = refuse_slowly
        for round_index in range(4):  # A refused request is refunded.
            calls = [entry.process.spawn(submit_request(f"{round_index}-{index}")) for index in range(10)]
            cluster.world.run_for(1.1)
            assert [call.result() for call in calls] == ["overloaded"] * 2 + ["stream_limit_exceeded"] * 8
        assert len(reserved_ids) == 8


@pytest.mark.parametrize("cancel_index", [0, 1])
@pytest.mark.parametrize("submit_index", [0, 1])
async def test_cancel_on_any_node_frees_the_stream_and_its_tokens_at_once(cancel_index, submit_index):
    cluster = QuotaCluster(max_streams=1, max_tokens_per_minute=60)
    cluster.report_end(cancel_index, await cluster.submit_request(0))
    state = await cluster.submit_request(submit_index)
    assert state.outcome is None


async def test_request_that_two_nodes_end_is_refunded_once():
    cluster = QuotaCluster(max_tokens_per_minute=600)
    state = await cluster.submit_request(0)
    await cluster.submit_request(1, max_tokens=590)
    for index in (0, 1, 0):
        cluster.report_end(index, state)
    for index in range(2):
        with pytest.raises(OverloadedError) as raised:
            await cluster.submit_request(index)
        assert raised.value.retry_after_s == pytest.approx(1.1)


async def test_peer_that_was_silent_is_not_refunded_twice():
    cluster = QuotaCluster(max_tokens_per_minute=600)
    state = await cluster.submit_request(0)
    await cluster.submit_request(1, max_tokens=590)
    cluster.lose_reports()
    cluster.advance_time(0)
    state.set_outcome(Outcome("completed"))
    with pytest.raises(OverloadedError) as raised:
        await cluster.submit_request(1)
    assert raised.value.retry_after_s == pytest.approx(1.1)


@pytest.mark.parametrize("idle_s", [1, 15])
async def test_lower_limit_does_not_charge_earlier_usage_again(idle_s):
    cluster = QuotaCluster(max_tokens_per_minute=120_000)
    (await cluster.submit_request(0, max_tokens=20_000)).append_tokens([1] * 20_000)
    cluster.advance_time(idle_s)
    cluster.limits["max_tokens_per_minute"] = 6_000
    (await cluster.submit_request(1, max_tokens=6_000)).append_tokens([1] * 6_000)
    with pytest.raises(OverloadedError, match="6000 tokens per minute"):
        await cluster.submit_request(1)


async def test_requests_without_a_client_stay_within_the_token_burst():
    cluster, states = QuotaCluster(max_tokens_per_minute=200), []
    with pytest.raises(OverloadedError):
        while True:
            states.append(await cluster.submit_request(0))
            cluster.clients[states[-1]].close()
    assert sum(state.record.sampling.max_tokens for state in states if state.outcome is None) <= 2 * 200


@pytest.mark.parametrize(("limits", "expected_count"), [({"max_streams": 2}, 4), ({"max_tokens_per_minute": 200}, 3)])
async def test_submission_abandons_the_oldest_request_without_a_client_on_either_node(limits, expected_count):
    cluster, states = QuotaCluster(**limits), []
    for index in (0, 0, 0, 1, 1, 1, 0, 0):
        states.append(await cluster.submit_request(index))
        cluster.clients[states[-1]].close()
    codes = [state.outcome and state.outcome.error_code for state in states]
    assert codes == ["abandoned"] * (8 - expected_count) + [None] * expected_count


async def test_request_above_the_token_limit_abandons_nothing_that_fits_within_the_limit():
    cluster = QuotaCluster(max_tokens_per_minute=200)
    state = await cluster.submit_request(0)
    cluster.clients[state].close()
    await cluster.submit_request(1, max_tokens=5000)
    assert state.outcome is None


@pytest.mark.parametrize("limits", [{"max_streams": 2}, {"max_tokens_per_minute": 200}])
async def test_requests_that_a_fault_detached_are_not_abandoned_and_still_bound_the_key(limits):
    cluster, states = QuotaCluster(**limits), []
    for _ in range(4):
        states.append(await cluster.submit_request(0))
        cluster._nodes[0][0].orphaned_ids.add(states[-1].record.request_id)
        cluster.clients[states[-1]].close()
    with pytest.raises(OverloadedError):
        await cluster.submit_request(1)
    assert not any(state.outcome for state in states)


def test_driver_abandons_a_request_whose_client_has_only_just_left():
    with EntryCluster().start(entry_count=2) as cluster:
        policies, states = {"team": KeyPolicy(max_streams=1)}, []
        quotas = [
            entry.process.run(Quotas, entry.node.service, entry.node.exchange, lambda: policies, entry.process.clock)
            for entry in cluster.entries
        ]
        for number, index in enumerate((0, 0, 0, 1)):
            record = replace(cluster.create_record(str(number), max_tokens=400), key_name="team")
            call = quotas[index].submit_request(record, is_idempotent=False)
            states.append(cluster.entries[index].process.run_until_complete(call))
            cluster.world.run_for(0.05)
        assert [state.outcome and state.outcome.error_code for state in states] == ["abandoned"] * 2 + [None] * 2


async def test_request_with_two_drivers_is_exempt_if_either_has_taken_it_over():
    cluster = QuotaCluster(max_streams=1)
    service, _ = cluster._nodes[1]
    for _ in range(2):
        state = await cluster.submit_request(0)
        cluster.clients[state].close()
        service.states[state.record.request_id] = state
        service.orphaned_ids.add(state.record.request_id)
        cluster.advance_time(0)
    with pytest.raises(OverloadedError):
        await cluster.submit_request(0)


@pytest.mark.parametrize("limits", [{"max_streams": 1}, {"max_tokens_per_minute": 300}])
def test_streams_of_a_dead_entry_node_stop_counting_before_its_report_expires(limits):
    with EntryCluster().start(entry_count=3) as cluster:
        policies = {"team": KeyPolicy(**limits)}
        quotas = [
            entry.process.run(Quotas, entry.node.service, entry.node.exchange, lambda: policies, entry.process.clock)
            for entry in cluster.entries
        ]

        def submit_request(index):
            record = replace(cluster.create_record(str(index), max_tokens=400), key_name="team")
            quotas[index]._clients._owners[record.request_id] = [OWNER]  # A killed process detaches no client.
            call = quotas[index].submit_request(record, is_idempotent=False)
            return cluster.entries[index].process.run_until_complete(call)

        submit_request(0)
        cluster.world.run_for(0.05)
        with pytest.raises(OverloadedError):
            submit_request(1)
        cluster.entries[0].process.kill()
        cluster.world.run_for(0.5)
        assert submit_request(1).outcome is None


async def test_request_whose_client_left_first_is_abandoned_before_an_older_one():
    cluster = QuotaCluster(max_streams=2)
    states = [await cluster.submit_request(0)]
    for _ in range(3):
        states.append(await cluster.submit_request(1))
        cluster.clients[states[-1]].close()
        cluster.advance_time(0.1)
    cluster.clients[states[0]].close()
    await cluster.submit_request(1)
    assert [state.outcome and state.outcome.error_code for state in states] == [None, "abandoned", None, None]


@pytest.mark.parametrize(
    ("limits", "expected_codes"),
    [({"max_streams": 1}, ["abandoned", None]), ({"max_tokens_per_minute": 100}, ["abandoned", "abandoned"])],
)
async def test_requests_whose_clients_left_before_their_acceptance_fit_within_twice_each_limit(limits, expected_codes):
    """An abandoned request's prompt stays charged, so 205 tokens would remain after the first."""
    cluster, is_admitted = QuotaCluster(**limits), asyncio.Event()
    service, quotas = cluster._nodes[0]
    submit_request = service.submit_request

    async def submit_after_admission(record, **options):
        options["check_quota"](replace(record, request_id=get_request_id(record.request_id)))
        await is_admitted.wait()
        return await submit_request(record, **options)

    service.submit_request, submissions = submit_after_admission, []
    for request_id in ("first", "second"):
        record = RequestRecord(request_id, "", "", 0.0, "", [1] * 5, SamplingParams(max_tokens=95), key_name="team")
        with quotas.attach_client(request_id, OWNER):
            submissions.append(asyncio.create_task(quotas.submit_request(record, is_idempotent=True)))
            await asyncio.sleep(0)
    with pytest.raises(OverloadedError):
        await cluster.submit_request(1)
    is_admitted.set()
    states = await asyncio.gather(*submissions)
    await cluster.submit_request(1)
    assert [state.outcome and state.outcome.error_code for state in states] == expected_codes


async def test_request_of_a_peer_is_not_abandoned_before_its_resume_has_taken_it_over():
    cluster, states = QuotaCluster(max_streams=2), []
    for _ in range(4):
        states.append(await cluster.submit_request(0))
        cluster.clients[states[-1]].close()
        cluster.advance_time(0.1)
    with cluster._nodes[1][1].attach_client(states[0].record.request_id, OWNER):
        await cluster.submit_request(1)
    assert [state.outcome and state.outcome.error_code for state in states] == [None, "abandoned", None, None]


@pytest.mark.parametrize("index", [0, 1])
async def test_call_of_another_key_holds_no_stream_and_prevents_no_abandonment(index):
    cluster = QuotaCluster(max_streams=1)
    state = await cluster.submit_request(0)
    cluster.clients[state].close()
    with cluster._nodes[index][1].attach_client(state.record.request_id, OTHER_OWNER):
        for _ in range(2):
            cluster.advance_time(0.1)
            cluster.clients[await cluster.submit_request(index)].close()
    assert state.outcome.error_code == "abandoned"


async def test_call_of_another_key_does_not_change_the_order_of_abandonment():
    cluster, states = QuotaCluster(max_streams=1), []
    for _ in range(2):
        states.append(await cluster.submit_request(0))
        cluster.clients[states[-1]].close()
        cluster.advance_time(0.1)
    with cluster._nodes[0][1].attach_client(states[0].record.request_id, OTHER_OWNER):
        pass
    await cluster.submit_request(0)
    assert [state.outcome and state.outcome.error_code for state in states] == ["abandoned", None]


@pytest.mark.parametrize(("owner", "expected_status"), [(OWNER, "completed"), (OTHER_OWNER, "failed")])
def test_resume_prevents_an_abandonment_from_its_arrival_at_a_node_that_is_no_holder(owner, expected_status):
    with EntryCluster().start(entry_count=4) as cluster:
        driver, record = cluster.entries[0], replace(cluster.create_record("request"), key_name="team")
        state = driver.process.run_until_complete(driver.node.service.submit_request(record, is_idempotent=False))
        cluster.wait_until(lambda: len(cluster.list_holders("request")) == 3)
        (other,) = (entry for entry in cluster.entries if entry not in cluster.list_holders("request"))
        other.node.service.log.read_request = lambda request_id: asyncio.Event().wait()  # It never takes over.
        other.process.spawn(other.node.service.resume_request(state.record.request_id, owner))
        cluster.world.run_for(0.01)
        driver.process.run(driver.node.service.abandon_request, state.record.request_id, "over the limit")
        cluster.wait_until(lambda: state.outcome)
        assert state.status == expected_status
