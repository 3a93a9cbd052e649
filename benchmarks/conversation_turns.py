"""Times the turns of one long conversation on real processes, with a real tokenizer and synthetic stages.

turns      Cached turns that rotate over the entry nodes: first token, and each process's CPU time.
subagents  Requests that start together on different entry nodes, with a prefix that nothing has computed.
faults     The gap after the loss of one stage, and of a stage together with its first copy.
"""

import argparse
import asyncio
import dataclasses
import json
import os
import random
import secrets
import shlex
import statistics
import time
from pathlib import Path

import aiohttp

from stagewire.config import Config, ModelConfig, StageConfig
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import DEFAULT_NODE_COMMAND, LocalCluster
from stagewire.model.backends import create_backend
from stagewire.model.synthetic import SyntheticBackend

TOKENIZER_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
CHARACTERS_PER_TOKEN = 3.55  # Of Python source code.
TURN_TOKENS, OUTPUT_TOKENS = 875, 16
PARAMETERS = {"type": "object", "properties": {"path": {"type": "string"}}, "required": ["path"]}
TOOLS = [{"type": "function", "function": {"name": "read_file", "parameters": PARAMETERS}}]


class RealTokenizerBackend(SyntheticBackend):
    def load_tokenizer(self):
        return create_backend(ModelConfig(backend="transformers", name=TOKENIZER_MODEL)).load_tokenizer()


class AgentConversation:
    """Each turn reads another part of the standard library's source code."""

    def __init__(self, token_count, seed):
        paths = sorted(Path(os.__file__).parent.glob("*.py"))
        random.Random(seed).shuffle(paths)
        self._text, self._offset = "".join(path.read_text(errors="replace") for path in paths), 0
        self.session_id = secrets.token_hex(8)
        self.messages = [{"role": "user", "content": "Review this code."}]
        while self._offset < token_count * CHARACTERS_PER_TOKEN:
            self.add_turn()

    def add_turn(self):
        start, call_id = self._offset, f"call_{len(self.messages)}"
        self._offset += int(TURN_TOKENS * CHARACTERS_PER_TOKEN)
        function = {"name": "read_file", "arguments": json.dumps({"path": f"part_{start}.py"})}
        self.messages += [
            {"role": "assistant", "content": "", "tool_calls": [{"id": call_id, "function": function}]},
            {"role": "tool", "tool_call_id": call_id, "content": self._text[start : self._offset]},
        ]

    def create_body(self, task=None, **fields):
        messages = [*self.messages, {"role": "user", "content": task}] if task else self.messages
        options = {"stream": True, "stream_options": {"include_usage": True}, "session_id": self.session_id}
        return json.dumps(
            {"messages": messages, "tools": TOOLS, "max_tokens": OUTPUT_TOKENS, **options, **fields}
        ).encode()


@dataclasses.dataclass
class Answer:
    request_id: str = ""
    times: list = dataclasses.field(default_factory=list)  # Of the events, since the request was sent.
    prompt_count: int = 0
    cached_count: int = 0
    refusal_count: int = 0


async def send_turn(session, entry, body, answer=None):
    answer, started_at = answer or Answer(), time.monotonic()
    while (response := await session.post(f"{entry.url}/v1/chat/completions", data=body)).status == 429:
        answer.refusal_count += 1
        response.release()
        await asyncio.sleep(float(response.headers["Retry-After"]))
    async with response:
        assert response.status == 200, await response.text()
        answer.request_id = response.headers["X-Request-Id"]
        async for line in response.content:
            if line.startswith(b"data: {"):
                event = json.loads(line[6:])
                assert "error" not in event, event
                if usage := event.get("usage"):
                    answer.prompt_count = usage["prompt_tokens"]
                    answer.cached_count = usage["prompt_tokens_details"]["cached_tokens"]
                elif event["choices"][0]["delta"].get("content") or event["choices"][0]["finish_reason"]:
                    answer.times.append(time.monotonic() - started_at)
    return answer


def read_cpu_times(nodes):
    """Linux has a clock for each process, whose resolution is finer than that of `/proc`."""
    return [time.clock_gettime(~node.process.pid << 3 | 2) for node in nodes]


def describe_times(values_s):
    return f"median {1000 * statistics.median(values_s):.1f} ms, maximum {1000 * max(values_s):.1f} ms"


async def measure_turns(session, cluster, options):
    conversation, entries, nodes = AgentConversation(options.tokens, options.seed), cluster.entries, cluster.nodes
    first = await send_turn(session, entries[0], conversation.create_body())
    print(f"first turn: {first.prompt_count} tokens in {first.times[0]:.2f} s")
    await asyncio.sleep(3)
    before = read_cpu_times(nodes)
    await asyncio.sleep(2)
    idle_rates = [(end - start) / 2 for start, end in zip(before, read_cpu_times(nodes), strict=True)]
    rows = []
    for index in range(1, options.turns + 1):
        conversation.add_turn()
        body, entry = conversation.create_body(), entries[index % len(entries)]
        started_at, before = time.monotonic(), read_cpu_times(nodes)
        answer = await send_turn(session, entry, body)
        await asyncio.sleep(0.3)
        elapsed_s, samples = time.monotonic() - started_at, zip(before, read_cpu_times(nodes), idle_rates, strict=True)
        cpu_s = dict(zip(nodes, (end - start - rate * elapsed_s for start, end, rate in samples), strict=True))
        other_s = sum(cpu_s[node] for node in entries if node is not entry)
        rows.append((answer.times[0], cpu_s[entry], other_s, sum(cpu_s[node] for node in cluster.stages)))
        print(f"{answer.cached_count} of {answer.prompt_count} cached:", *(f"{1000 * item:.0f}" for item in rows[-1]))
    names = "first token", "CPU of the turn's entry node", "CPU of the other entry nodes", "CPU of all stages"
    for name, values in zip(names, zip(*rows, strict=True), strict=True):
        print(f"{name}: {describe_times(values)}")


async def measure_subagents(session, cluster, options):
    for index in range(options.turns):
        conversation = AgentConversation(options.tokens, options.seed + index)
        bodies = [conversation.create_body(task=f"Task {number}.") for number in range(len(cluster.entries))]
        answers = await asyncio.gather(*map(send_turn, [session] * len(bodies), cluster.entries, bodies))
        computed_count = sum(answer.prompt_count - answer.cached_count for answer in answers)
        times = ", ".join(f"{answer.times[0]:.2f}" for answer in answers)
        print(f"computed {computed_count / answers[0].prompt_count:.2f} prompts; first tokens after {times} s")
        await asyncio.sleep(1)


async def measure_faults(session, cluster, options):
    conversation, entry = AgentConversation(options.tokens, options.seed), cluster.entries[0]
    await send_turn(session, entry, conversation.create_body(tools=None))
    for _ in range(options.turns):
        await asyncio.sleep(8)
        conversation.add_turn()
        body = conversation.create_body(tools=None, max_tokens=200, ignore_eos=True)
        task = asyncio.create_task(send_turn(session, entry, body, answer := Answer()))
        while len(answer.times) < 60 and not task.done():
            await asyncio.sleep(0.01)
        starts = select_events(entry.read_events(), "attempt_started")
        pipelines = cluster.get_ready_pipelines()
        victims = [pipelines.pop(starts[-1]["pipeline"])[1]]
        if options.with_copy:
            holders = sorted((stages[1] for stages in pipelines.values()), key=lambda node: node.get_rss_bytes())
            victims.append(holders[-1])
        for node in victims:
            node.is_exit_expected = True
            node.process.kill()
        await task
        gap_s = max(end - start for start, end in zip(answer.times, answer.times[1:], strict=False))
        print(f"{len(victims)} lost at {answer.prompt_count} tokens ({answer.cached_count} cached): gap {gap_s:.3f} s")
        for node in victims:
            cluster.restart_node(node, is_same_address=False)
        cluster.wait_until_ready()


CASES = {"turns": measure_turns, "subagents": measure_subagents, "faults": measure_faults}


async def run_case(cluster, options):
    headers, timeout = {"Content-Type": "application/json"}, aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
        await CASES[options.case](session, cluster, options)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--tokens", type=int, default=110_000)
    parser.add_argument("--turns", type=int, default=12)
    parser.add_argument("--pipelines", type=int, default=2)
    parser.add_argument("--entries", type=int, default=3)
    parser.add_argument("--row-bytes", type=int, default=8192)
    parser.add_argument("--activation-bytes", type=int, default=65536)
    parser.add_argument("--budget-mib", type=float, default=16_384, help="Blocks use memory only once they exist.")
    parser.add_argument("--with-copy", action="store_true", help="Also kill the stage that has the first copy.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="For the logs.")
    parser.add_argument("--node-command", type=shlex.split, default=DEFAULT_NODE_COMMAND)
    options = parser.parse_args()
    model = ModelConfig(
        backend="conversation_turns:RealTokenizerBackend",
        stage_count=2,
        activation_bytes=options.activation_bytes,
        kv_bytes_per_token=options.row_bytes,
        max_context_tokens=262_144,
    )
    with LocalCluster(
        Config(model=model, stage=StageConfig(kv_budget_mib=options.budget_mib)),
        pipeline_count=options.pipelines,
        entry_count=options.entries,
        directory=options.directory,
        node_command=options.node_command,
        environment={"PYTHONPATH": str(Path(__file__).resolve().parent)},
    ) as cluster:
        asyncio.run(run_case(cluster, options))


if __name__ == "__main__":
    main()
