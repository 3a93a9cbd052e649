"""Unmodified agent libraries against a real cluster. Needs the extras `transformers` and `test-agents`.

The libraries are imported inside the tests, after the environment has disabled their telemetry and downloads.
"""

import contextlib
import importlib
import json
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Literal

import msgspec
import openai
import pydantic
import pytest

from stagewire.config import Config, ModelConfig, format_config
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.commands import run_command
from tests.support.http_api import API_KEY, run_proxy

pytestmark = pytest.mark.extended

MODEL = "assistant"
CONFIG = Config(
    model=ModelConfig(
        backend="tests.support.slow_backend:SlowBackend",  # Leaves time to inject a fault within a short call.
        name="HuggingFaceTB/SmolLM2-135M-Instruct",
        aliases=(MODEL,),
        stage_count=2,
        max_context_tokens=2048,
        max_output_tokens=128,
    )
)
QUESTION = "What is the weather in Paris?"
MESSAGES = [{"role": "user", "content": QUESTION}]
City = Literal["Paris", "Rome"]


class Report(pydantic.BaseModel, extra="forbid"):
    city: City
    summary: Annotated[str, pydantic.Field(max_length=40)]
    is_sunny: bool


TOOL = {"type": "function", "function": {"name": "report", "parameters": Report.model_json_schema()}}


@pytest.fixture(scope="module")
def cluster():
    environment = {"PYTHONPATH": os.pathsep.join(sys.path)}  # Nodes import the backend from the tests.
    with LocalCluster(CONFIG, pipeline_count=2, api_keys=[API_KEY], environment=environment) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def base_url(cluster, monkeypatch):
    monkeypatch.setenv("LITELLM_LOCAL_MODEL_COST_MAP", "True")
    monkeypatch.setenv("OPENAI_AGENTS_DISABLE_TRACING", "1")
    monkeypatch.setenv("LANGSMITH_TRACING", "false")
    monkeypatch.setenv("OPENAI_API_KEY", API_KEY)
    monkeypatch.setenv("OPENAI_BASE_URL", url := f"{cluster.entry_urls[0]}/v1")
    cluster.wait_until_ready()
    return url


def list_attempts(cluster):
    return [event for event in cluster.read_events() if event["event"] == "attempt_started"]


@contextlib.contextmanager
def inject_fault(cluster, role="stage"):
    """Kill the last stage, or the entry node, of the next request that has a few tokens. Check that it recovered."""
    known_ids = {attempt["request_id"] for attempt in list_attempts(cluster)}
    has_finished = threading.Event()

    def find_running_request():
        assert not has_finished.is_set(), "the client finished before the fault"
        for attempt in list_attempts(cluster):
            if attempt["request_id"] not in known_ids:
                [entry] = (entry for entry in cluster.entries if entry.node_id == attempt["node_id"])
                request = cluster.fetch_json(entry, f"/v1/requests/{attempt['request_id']}")
                if request and request["status"] == "running" and request["token_count"] >= 12:
                    return request, entry
        return None

    def kill_node():
        """A hedge may have moved the request, so only its entry node knows its current pipeline."""
        request, entry = cluster.wait_until(find_running_request, "a running request", 60)
        node = entry if role == "entry" else cluster.find_stage(request["pipeline"], -1)
        node.kill()
        assert node is entry or cluster.fetch_json(entry, f"/v1/requests/{request['id']}", 30)["status"] != "completed"
        return request, node

    with ThreadPoolExecutor(1) as executor:
        fault = executor.submit(kill_node)
        try:
            yield
        finally:
            has_finished.set()
    request, node = fault.result()
    cluster.restart_node(node)
    attempts = [attempt for attempt in list_attempts(cluster) if attempt["request_id"] == request["id"]]
    name, lost_value = ("node_id", node.node_id) if role == "entry" else ("pipeline", request["pipeline"])
    assert any(attempt[name] != lost_value for attempt in attempts)


def test_openai_sdk_parses_a_structured_answer(cluster):
    client = openai.OpenAI(max_retries=0)
    with inject_fault(cluster):
        completion = client.chat.completions.parse(model=MODEL, messages=MESSAGES, response_format=Report)
    assert isinstance(completion.choices[0].message.parsed, Report)
    response = client.responses.parse(model=MODEL, input=QUESTION, text_format=Report)
    assert response.output_parsed == completion.choices[0].message.parsed


@pytest.mark.parametrize("role", ["stage", "entry"])
def test_call_that_a_fault_interrupts_equals_the_reference(cluster, tmp_path, role):
    body = {"messages": MESSAGES, "tools": [TOOL], "tool_choice": "required", "parallel_tool_calls": False}
    body |= {"temperature": 0.8, "top_p": 0.9, "frequency_penalty": 0.3, "logprobs": True, "top_logprobs": 2}
    with run_proxy(cluster.entry_urls) as url, inject_fault(cluster, role):
        client = openai.OpenAI(base_url=f"{url}/v1", max_retries=0)
        with client.chat.completions.stream(model=MODEL, **body) as stream:
            completion = stream.get_final_completion()
    path = f"/v1/requests/{completion.id}"
    stored = cluster.wait_until(lambda: cluster.fetch_json(cluster.entries[0], path), "the stored request", 60)
    reference_config = Config(model=msgspec.structs.replace(CONFIG.model, backend="transformers"))
    (config_path := tmp_path / "config.toml").write_text(format_config(reference_config))
    line = json.dumps({**body, "seed": stored["seed"]})
    expected = json.loads(run_command("reference", "--config", config_path, "--requests", "-", input_text=line).stdout)
    [choice] = completion.choices
    calls = [{"name": call.function.name, "arguments": call.function.arguments} for call in choice.message.tool_calls]
    assert (calls, choice.finish_reason, stored["text"]) == (expected["tool_calls"], "tool_calls", expected["text"])
    assert choice.logprobs.model_dump()["content"] == expected["logprobs"]
    assert stored["seed"] != 0


def test_response_stream_survives_the_loss_of_its_entry_node(cluster):
    request = {"input": QUESTION, "tools": [openai.pydantic_function_tool(Report)], "parallel_tool_calls": False}
    with run_proxy(cluster.entry_urls) as url, inject_fault(cluster, "entry"):
        client = openai.OpenAI(base_url=f"{url}/v1", max_retries=0)
        with client.responses.stream(model=MODEL, tool_choice="required", **request) as stream:
            events = list(stream)
    [call] = events[-1].response.output
    assert [event.sequence_number for event in events] == list(range(len(events)))
    assert "".join(event.delta for event in events if event.type.endswith(".delta")) == call.arguments
    assert isinstance(call.parsed_arguments, Report)


def test_message_stream_survives_the_loss_of_its_entry_node(cluster):
    anthropic = importlib.import_module("anthropic")
    request = {
        "model": MODEL,
        "messages": MESSAGES,
        "tools": [{"name": "report", "input_schema": Report.model_json_schema()}],
    }
    options = {"max_tokens": 128, "tool_choice": {"type": "tool", "name": "report"}, "metadata": {"user_id": "ada"}}
    with run_proxy(cluster.entry_urls) as url:
        client = anthropic.Anthropic(base_url=url, api_key=API_KEY, max_retries=0)
        with inject_fault(cluster, "entry"), client.messages.stream(**request, **options) as stream:
            event_types, message = [event.type for event in stream], stream.get_final_message()
        expected = client.messages.create(**request, **options)
        prompt_count = client.messages.count_tokens(**request).input_tokens
    assert [event_types.count(name) for name in ("message_start", "content_block_start", "message_stop")] == [1, 1, 1]
    assert (message.content[0].input, message.stop_reason) == (expected.content[0].input, "tool_use")
    assert isinstance(Report.model_validate(message.content[0].input), Report)
    assert expected.usage.cache_read_input_tokens == prompt_count - expected.usage.input_tokens > 0


def test_scores_of_a_prompt_depend_on_neither_a_fault_nor_the_cache(cluster):
    request = {"model": MODEL, "prompt": " ".join(map(str, range(250))), "max_tokens": 1, "echo": True, "logprobs": 1}
    client = openai.OpenAI(max_retries=0)
    with inject_fault(cluster):
        interrupted = client.completions.create(user="ada", **request)
    assert interrupted.choices == client.completions.create(user="ada", **request).choices
    assert len(interrupted.choices[0].logprobs.token_logprobs) == interrupted.usage.prompt_tokens + 1


@pytest.mark.parametrize("model_class", ["OpenAIResponsesModel", "OpenAIChatCompletionsModel"])
async def test_agents_sdk_finishes_a_tool_loop(cluster, model_class):
    agents, cities = importlib.import_module("agents"), []

    @agents.function_tool
    def get_weather(city: City, is_metric: bool) -> str:
        """Return the weather in a city."""
        cities.append(city)
        agent.tools = []  # This small model would otherwise call it again.
        return "sunny"

    agent = agents.Agent(
        name="weather",
        model=getattr(agents, model_class)(MODEL, openai.AsyncOpenAI(max_retries=0)),
        model_settings=agents.ModelSettings(tool_choice="get_weather"),
        tools=[get_weather],
        output_type=Report,
    )
    with inject_fault(cluster):
        result = agents.Runner.run_streamed(agent, QUESTION, run_config=agents.RunConfig(tracing_disabled=True))
        async for _ in result.stream_events():
            pass
    assert len(cities) == 1 and len(result.raw_responses) == 2
    assert isinstance(result.final_output, Report)


@pytest.mark.filterwarnings("error:Handling of this")
@pytest.mark.parametrize("provider", ["openai-chat", "openai-responses"])
async def test_pydantic_ai_returns_a_structured_answer(cluster, provider):
    pydantic_ai = importlib.import_module("pydantic_ai")
    agent = pydantic_ai.Agent(f"{provider}:{MODEL}", output_type=Report, model_settings={"parallel_tool_calls": False})
    with inject_fault(cluster):
        async with agent.run_stream(QUESTION) as stream:
            assert isinstance(await stream.get_output(), Report)
    result = await agent.run("And in Rome?", message_history=stream.all_messages())
    assert isinstance(result.output, Report)


def test_litellm_calls_a_tool_and_recognizes_a_context_overflow(base_url):
    litellm = importlib.import_module("litellm")
    options = {"model": f"openai/{MODEL}", "api_base": base_url}
    choice = {"type": "function", "function": {"name": "report"}}
    message = litellm.completion(messages=MESSAGES, tools=[TOOL], tool_choice=choice, **options).choices[0].message
    result = {"role": "tool", "tool_call_id": message.tool_calls[0].id, "name": "report", "content": "saved"}
    assert litellm.completion(messages=[*MESSAGES, message, result], max_tokens=4, **options).choices[0].message.content
    with pytest.raises(litellm.ContextWindowExceededError):
        litellm.completion(messages=MESSAGES * 300, **options)


@pytest.mark.parametrize("use_responses_api", [False, True])
def test_langchain_parses_an_answer_and_recognizes_a_context_overflow(use_responses_api):
    model = importlib.import_module("langchain_openai").ChatOpenAI(model=MODEL, use_responses_api=use_responses_api)
    assert isinstance(model.with_structured_output(Report).invoke(QUESTION), Report)
    with pytest.raises(importlib.import_module("langchain_core.exceptions").ContextOverflowError):
        model.invoke(MESSAGES * 300)
