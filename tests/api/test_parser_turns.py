"""Bodies that may have a schema share one parser thread, on which classes, API keys and users take turns."""

import asyncio
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from stagewire.api import body_reader, generation_routes, parser_queue
from stagewire.api.sender import Sender
from stagewire.pipeline.priority import Priority
from tests.support.http_api import API_KEY, OTHER_API_KEY
from tests.support.transport import wait_until


async def test_backlog_of_one_key_delays_another_key_by_one_body(api, monkeypatch):
    may_parse, checked_bodies, parsed_bodies = threading.Event(), [], []
    create_record = generation_routes.create_record

    def create_record_slowly(context, caller, endpoint, request_id, is_idempotent, body, *options):
        may_parse.wait(60)
        parsed_bodies.append(body)
        return create_record(context, caller, endpoint, request_id, is_idempotent, body, *options)

    monkeypatch.setattr(generation_routes, "create_record", create_record_slowly)
    monkeypatch.setattr(generation_routes, "may_have_schema", lambda body: checked_bodies.append(body) or True)
    tasks = []
    for key, prompt in [*[(API_KEY, "slow")] * 3, (OTHER_API_KEY, "other")]:
        body, headers = {"prompt": prompt, "max_tokens": 1}, {"Authorization": f"Bearer {key}"}
        tasks.append(asyncio.ensure_future(api.session.post("/v1/completions", json=body, headers=headers)))
        await wait_until(lambda: len(checked_bodies) == len(tasks))
    may_parse.set()
    assert [response.status for response in await asyncio.gather(*tasks)] == [200] * 4
    assert [b"other" in body for body in parsed_bodies] == [False, True, False, False]


def run_backlog(monkeypatch, senders):
    """Return `senders` in the order of their jobs, each of which takes a second."""
    now, order, may_start = [0.0], [], threading.Event()
    monkeypatch.setattr(parser_queue, "monotonic", lambda: now[0])

    def run_job(sender):
        now[0] += 1
        order.append(sender)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(may_start.wait, 60)
        queue = parser_queue.ParserQueue(executor)
        for sender in senders:
            queue.create_executor(sender).submit(run_job, sender)
        may_start.set()
    return order


def test_backlog_of_one_user_delays_another_user_of_its_key_by_one_body(monkeypatch):
    bulk, other = Sender("team", user="bulk"), Sender("team", user="other")
    assert run_backlog(monkeypatch, [bulk] * 20 + [other]).index(other) == 1


def test_batch_class_of_many_keys_gets_only_its_minimum_share_beside_a_higher_class(monkeypatch):
    batch = [Sender(str(index), priority=Priority.BATCH) for index in range(110)]
    order = run_backlog(monkeypatch, batch + [Sender("chat", priority=Priority.INTERACTIVE)] * 110)
    assert sum(sender in batch for sender in order[:110]) == 10


@pytest.mark.parametrize("other_fields", [{"user": "other", "priority": "batch"}, {"user": "bulk"}])
async def test_backlog_leaves_body_budget_for_another_user_or_class_of_its_key(api, monkeypatch, other_fields):
    may_parse, waiting_bodies, tasks = threading.Event(), [], []
    set_sender, read_cache_fields = body_reader.BodyReader.set_sender, generation_routes.read_cache_fields
    monkeypatch.setattr(body_reader, "BODY_BUDGET_BYTES", 450_000)
    monkeypatch.setattr(body_reader.BodyReader, "set_sender", lambda *items: waiting_bodies.append(set_sender(*items)))
    monkeypatch.setattr(generation_routes, "read_cache_fields", lambda f: may_parse.wait(60) and read_cache_fields(f))
    for fields in [*[{"user": "bulk", "priority": "batch"}] * 4, other_fields]:
        body = json.dumps({"prompt": "hello", "max_tokens": 1, **fields}) + " " * 100_000
        tasks.append(asyncio.ensure_future(api.session.post("/v1/completions", data=body)))
        await wait_until(lambda: len(waiting_bodies) == len(tasks) or tasks[-1].done())
    may_parse.set()
    assert [response.status for response in await asyncio.gather(*tasks)] == [200, 200, 200, 429, 200]
