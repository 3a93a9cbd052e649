"""Clients of `compare_hosts.py` that check whether every acknowledged write to the request log outlasts the faults.

They submit short background requests, and read, cancel and delete them through random entry nodes, so that any instant
follows a write by a few milliseconds. Afterwards, every entry node must agree with all that they were told.
"""

import asyncio
import contextlib
import dataclasses
import random
import time
from collections import Counter

import aiohttp
import msgspec

from stagewire.api.parsing import parse_generation_request
from stagewire.model.reference import ReferenceModel

FINAL_STATUSES = ("completed", "failed", "cancelled")
PROMPT_COUNT, MAX_OUTPUT_TOKENS = 16, 4
CALL_TIMEOUT_S, RETRY_INTERVAL_S = 5, 0.05
AUDIT_CONCURRENCY = 32


@dataclasses.dataclass
class Request:
    request_id: str
    reference_text: str
    outcome: tuple | None = None  # The first final status that was reported, with its text.
    is_delete_sent: bool = False
    is_deleted: bool = False  # A DELETE got 200, or a call got 404 after one was sent.


class StatusClients:
    def __init__(self, urls, api_key, config, seed):
        self.urls, self.headers = urls, {"Authorization": f"Bearer {api_key}"}
        self.random = random.Random(seed)
        model = ReferenceModel(config.model)
        self.reference_texts = {}
        for prompt in (f"status check {index}" for index in range(PROMPT_COUNT)):
            body = {"messages": [{"role": "user", "content": prompt}], "max_tokens": MAX_OUTPUT_TOKENS}
            request = parse_generation_request(
                msgspec.json.encode(body), None, model.backend, model.tokenizer, config, request_id="", created_at=0
            )
            self.reference_texts[prompt] = model.generate(request.prompt_ids, request.sampling).text
        self.requests, self.violations, self.counts = [], [], Counter()

    async def run(self, client_count, load_end, deadline):
        """Both times are Unix seconds. A request that has no final answer at `deadline` is a violation."""
        timeout = aiohttp.ClientTimeout(CALL_TIMEOUT_S)
        async with aiohttp.ClientSession(headers=self.headers, timeout=timeout) as self.session:
            await asyncio.gather(*(self.run_client(load_end) for _ in range(client_count)))
            pending = iter(self.requests)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(deadline - time.time()):
                    await asyncio.gather(*(self.audit_requests(pending) for _ in range(AUDIT_CONCURRENCY)))
        if missing_count := len(self.requests) - self.counts["audited"]:
            self.violations.append(f"{missing_count} accepted requests had no final answer at the deadline")

    async def send_call(self, method, path, body=None):
        """Return the status and the body. The status is None without an answer."""
        try:
            async with self.session.request(method, self.random.choice(self.urls) + path, json=body) as reply:
                status, content = reply.status, await reply.json()
        except (aiohttp.ClientError, TimeoutError):
            status, content = None, None
        if status not in (200, 404):
            self.counts[f"status {status}"] += 1
            await asyncio.sleep(RETRY_INTERVAL_S)
        return status, content

    async def run_client(self, load_end):
        while time.time() < load_end:
            prompt = self.random.choice(list(self.reference_texts))
            body = {"input": prompt, "max_output_tokens": MAX_OUTPUT_TOKENS, "background": True}
            status, content = await self.send_call("POST", "/v1/responses", body)
            if status != 200:
                continue
            self.requests.append(request := Request(content["id"], self.reference_texts[prompt]))
            if self.random.random() < 0.3:
                await self.check_call(request, "POST", "/cancel")
            while not await self.check_call(request, "GET") and time.time() < load_end:
                await asyncio.sleep(RETRY_INTERVAL_S)
            if self.random.random() < 0.3:
                await self.check_call(self.random.choice(self.requests), "DELETE")

    async def audit_requests(self, pending):
        for request in pending:
            for _ in range(2):
                while not await self.check_call(request, "GET"):
                    await asyncio.sleep(RETRY_INTERVAL_S)
            self.counts["audited"] += 1
            self.counts["deleted" if request.is_deleted else request.outcome[0] if request.outcome else "lost"] += 1

    async def check_call(self, request, method, suffix=""):
        """Compare the answer with what was known before the call. Return whether the answer is final."""
        before = dataclasses.replace(request)
        request.is_delete_sent |= method == "DELETE"
        status, content = await self.send_call(method, f"/v1/requests/{request.request_id}{suffix}")
        problem = None
        if status == 404 or (status == 200 and method == "DELETE"):
            request.is_deleted = request.is_delete_sent
            problem = None if request.is_delete_sent else "an accepted request got 404"
        elif status != 200:
            return False
        elif before.is_deleted:
            problem = "a deleted request was served"
        else:
            outcome = content["status"], content["text"]
            is_final = outcome[0] in FINAL_STATUSES
            expected = request.outcome if is_final else before.outcome
            if expected not in (None, outcome):
                problem = f"the outcome {expected} became {outcome}"
            elif not request.reference_text.startswith(outcome[1]) or (
                outcome[0] == "completed" and outcome[1] != request.reference_text
            ):
                problem = f"{outcome} differs from the reference"
            elif not is_final:
                return False
            request.outcome = request.outcome or outcome
        if problem:
            self.violations.append(f"{request.request_id}: {problem}")
        return True
