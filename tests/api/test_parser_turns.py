"""Bodies that may have a schema share one parser thread, on which API keys take turns."""

import asyncio
import threading

from stagewire.api import generation_routes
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
