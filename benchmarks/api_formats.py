"""Measures the CPU time that each API's format costs an entry node: parsing a request, and rendering a token.

Usage: python -m benchmarks.api_formats

The tokenizer is that of SmolLM2. A later turn finds the tokens of its earlier messages in the segment cache.
"""

import json
import sysconfig
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from benchmarks.agent_programs import CONTEXT_TOKENS, format_call, write_model
from stagewire.api.parsing import parse_generation_request
from stagewire.api.rendering import create_format
from stagewire.config import Config, ModelConfig
from stagewire.model.backends import create_backend
from tests.support.answers import create_state

SCHEMA = {"type": "object", "properties": {"input": {"type": "string"}}, "required": ["input"]}
NAMES = [f"tool{index}" for index in range(20)]
SOURCE_TEXT = "".join(path.read_text() for path in sorted(Path(sysconfig.get_path("stdlib"), "asyncio").glob("*.py")))


class MemoryCache(dict):
    def find_segments(self, segments):
        self.segments = segments
        return list(map(self.get, segments))

    def add_segment(self, index, packed_ids):
        self[self.segments[index]] = packed_ids


def create_bodies(turn_count):
    """Return one conversation in each format."""
    chat, items, messages = ([{"role": "user", "content": "Explain the event loop."}] for _ in range(3))
    for index in range(turn_count):
        call_id, arguments = f"call{index}", {"input": f"part {index}"}
        result, call = SOURCE_TEXT[index * 2000 :][:2000], {"name": "tool0", "arguments": json.dumps(arguments)}
        chat.append({"role": "assistant", "content": "", "tool_calls": [{"id": call_id, "function": call}]})
        chat.append({"role": "tool", "tool_call_id": call_id, "content": result})
        items.append({"type": "custom_tool_call", "call_id": call_id, "name": "tool0", **arguments})
        items.append({"type": "custom_tool_call_output", "call_id": call_id, "output": result})
        use = {"type": "tool_use", "id": call_id, "name": "tool0", "input": arguments}
        messages.append({"role": "assistant", "content": [use]})
        messages.append(
            {"role": "user", "content": [{"type": "tool_result", "tool_use_id": call_id, "content": result}]}
        )
    functions = [{"type": "function", "function": {"name": name, "parameters": SCHEMA}} for name in NAMES]
    return {
        "chat": {"messages": chat, "tools": functions},
        "responses": {"input": items, "tools": [{"type": "custom", "name": name} for name in NAMES]},
        "messages": {"messages": messages, "tools": [{"name": name, "input_schema": SCHEMA} for name in NAMES]},
    }


def measure_cpu_ms(function, *arguments):
    """Return the median of five calls."""
    times_ms = []
    for _ in range(5):
        started_at = time.process_time()
        function(*arguments)
        times_ms.append(1000 * (time.process_time() - started_at))
    return sorted(times_ms)[2]


def render_stream(state):
    output_format = create_format(state)
    for index, text in enumerate(state.texts):
        output_format.render_token(index, text)


def main():
    with tempfile.TemporaryDirectory() as directory:
        write_model(Path(directory))
        config = Config(model=ModelConfig("transformers", directory, 2, max_context_tokens=CONTEXT_TOKENS))
        tokenizer = (backend := create_backend(config.model)).load_tokenizer()

    def parse_body(body, endpoint, cache=None):
        return parse_generation_request(body, endpoint, backend, tokenizer, config, segment_cache=cache)

    print("format      prompt tokens  first turn ms  later turn ms  text token us  call token us")
    for turn_count in (0, 216):
        bodies = create_bodies(turn_count)
        bodies["completions"] = {"prompt": parse_body(json.dumps(bodies["chat"]).encode(), "chat").prompt_ids}
        for endpoint, document in bodies.items():
            body, cache = json.dumps(document).encode(), MemoryCache()
            request = parse_body(body, endpoint, cache)
            row = [measure_cpu_ms(parse_body, body, endpoint), measure_cpu_ms(parse_body, body, endpoint, cache)]
            for answer in (SOURCE_TEXT[:16_000], format_call("tool0", input=SOURCE_TEXT[:16_000])):
                output = SimpleNamespace(token_ids=tokenizer.encode_text(answer), logprobs=(), finish_reason="stop")
                state = create_state(tokenizer, request, output)
                row.append(1000 * measure_cpu_ms(render_stream, state) / len(state.texts))
            print(f"{endpoint:12}{len(request.prompt_ids):13}" + "".join(f"{value:15.2f}" for value in row))


if __name__ == "__main__":
    main()
