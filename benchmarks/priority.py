"""Measures interactive users beside a flood of batch requests, on real processes and with OpenAI's SDK.

    python -m benchmarks.priority
    python -m benchmarks.priority --batch-prompt 8000 --batch-output 16 --users 12 --source old/src

The phases are: the users alone, the flood alone, and both. The flood sends `service_tier: "flex"`, and obeys
`Retry-After`. A sample of each phase's answers is compared with the reference. The last line of the output is JSON.
"""

import argparse
import asyncio
import json
import random
import secrets
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import openai
import uvloop

from benchmarks.trial import parse_source
from stagewire.api.api_keys import generate_api_key
from stagewire.api.parsing import parse_generation_request
from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.reference import ReferenceModel
from stagewire.testing.workloads import generate_words

VERIFIED_COUNT = 6  # Of each class.


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--source", type=parse_source, help="the nodes' version: a checkout, or its src directory")
    parser.add_argument("--pipelines", type=int, default=1)
    parser.add_argument("--stages", type=int, default=8)
    parser.add_argument("--delay-ms", type=float, default=ComputeConfig().delay_ms)
    parser.add_argument("--batch-delay-ms", type=float, default=0.0, help="the fixed cost of a pass")
    parser.add_argument("--users", type=int, default=4, help="each pauses for about 1 s between its prompts")
    parser.add_argument("--user-class", choices=["default", "interactive"], default="default", help="of their key")
    parser.add_argument("--user-prompt", type=int, default=200)
    parser.add_argument("--user-output", type=int, default=48)
    parser.add_argument("--batch-clients", type=int, default=60)
    parser.add_argument("--batch-prompt", type=int, default=32)
    parser.add_argument("--batch-output", type=int, default=512)
    parser.add_argument("--duration", type=float, default=20, help="of the last phase. The others take a third each")
    return parser.parse_args()


class Traffic:
    """The clients of one class."""

    def __init__(self, urls, api_key, prompt_count, output_count, pause_s, **fields):
        self.clients = [openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=api_key, max_retries=0) for url in urls]
        self.prompt_count, self.pause_s = prompt_count, pause_s
        self.fields = {"model": "synthetic", "max_tokens": output_count, **fields}
        self.counts, self.samples, self.answers, self.waiting_since = Counter(), defaultdict(list), [], {}

    async def run_client(self, index):
        generator = random.Random(index)
        await asyncio.sleep(generator.random())
        while True:
            prompt = " ".join([secrets.token_urlsafe(6), *generate_words(generator, self.prompt_count)])
            body = {"messages": [{"role": "user", "content": prompt}], "user": f"user-{index}", **self.fields}
            try:
                await self.send_prompt(generator.choice(self.clients), body, index)
                await asyncio.sleep(self.pause_s * generator.uniform(0.5, 1.5))
            except openai.RateLimitError as error:
                self.counts["refused"] += 1
                await asyncio.sleep(float(error.response.headers["Retry-After"]))

    async def send_prompt(self, client, body, index):
        sent_at, times, texts = time.monotonic(), [], []
        stream = await client.chat.completions.create(**body, stream=True, extra_body={"ignore_eos": True})
        self.counts["accepted"] += 1
        self.waiting_since[index] = sent_at
        async with stream:
            async for chunk in stream:
                times.append(now := time.monotonic())
                texts.append(chunk.choices[0].delta.content or "")
                self.samples["first_token" if len(times) == 1 else "gap"].append(now - self.waiting_since[index])
                self.waiting_since[index] = now
                self.counts["tokens"] += 1
        del self.waiting_since[index]
        self.samples["token_time"].append(statistics.mean(end - start for start, end in pairwise(times)))
        self.answers.append((body, "".join(texts)))

    def pop_results(self, duration_s):
        counts, samples, self.counts, self.samples = self.counts, self.samples, Counter(), defaultdict(list)
        waits_s = [
            *samples["gap"],
            *samples["first_token"],
            *(time.monotonic() - at for at in self.waiting_since.values()),
        ]
        results = {name: counts[name] for name in ("accepted", "refused")}
        results |= {
            "tokens_per_s": round(counts["tokens"] / duration_s),
            "max_wait_s": round(max(waits_s, default=0), 2),
        }
        for name, values in samples.items():
            quantiles = [sorted(values)[int(share * (len(values) - 1))] for share in (0.5, 0.99) if values]
            results[f"{name}_p50_p99_ms"] = [round(1000 * value) for value in quantiles]
        return results

    def verify_answers(self, config):
        model = ReferenceModel(config.model)
        for body, text in self.answers[-VERIFIED_COUNT:]:
            encoded = json.dumps(body | {"ignore_eos": True}).encode()
            parsed = parse_generation_request(encoded, None, model.backend, model.tokenizer, config)
            assert text == model.generate(parsed.prompt_ids, parsed.sampling).text


async def measure_phases(cluster, options):
    urls, (user_key, batch_key), results = cluster.entry_urls, cluster.api_keys, {}
    users = Traffic(urls, user_key, options.user_prompt, options.user_output, 1.0)
    batch = Traffic(urls, batch_key, options.batch_prompt, options.batch_output, 0.0, service_tier="flex")

    def start_clients(traffic, count):
        return [asyncio.create_task(traffic.run_client(index)) for index in range(count)]

    async def run_phase(duration_s, tasks, **named_traffic):
        for task in (await asyncio.wait(tasks, timeout=duration_s, return_when=asyncio.FIRST_EXCEPTION))[0]:
            task.result()
        results.update({name: traffic.pop_results(duration_s) for name, traffic in named_traffic.items()})

    async def stop_clients(tasks):
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    await run_phase(options.duration / 3, tasks := start_clients(users, options.users), users_alone=users)
    await stop_clients(tasks)
    users.waiting_since.clear()
    await run_phase(options.duration / 3, tasks := start_clients(batch, options.batch_clients), batch_alone=batch)
    await run_phase(options.duration, tasks := tasks + start_clients(users, options.users), users=users, batch=batch)
    await stop_clients(tasks)
    return results, (users, batch)


def main():
    options, keys = parse_options(), [generate_api_key() for _ in range(2)]
    compute = ComputeConfig(delay_ms=options.delay_ms, batch_delay_ms=options.batch_delay_ms)
    config = Config(model=ModelConfig(stage_count=options.stages), compute=compute)
    environment = {"PYTHONPATH": str(options.source)} if options.source else {}
    class_line = 'priority = "interactive"' if options.user_class == "interactive" else ""  # 0.4.3 has no such field.
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "keys.toml"
        path.write_text(f'[keys.users]\nkey = "{keys[0]}"\n{class_line}\n[keys.jobs]\nkey = "{keys[1]}"\n')
        with LocalCluster(
            config, pipeline_count=options.pipelines, api_keys=keys, api_keys_path=path, environment=environment
        ) as cluster:
            results, traffic = uvloop.run(measure_phases(cluster, options))
            cluster.stop(timeout_s=0)
    for each in traffic:
        each.verify_answers(config)
    print(json.dumps(results), flush=True)


if __name__ == "__main__":
    main()
