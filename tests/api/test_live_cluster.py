"""Unmodified clients against a cluster of real processes."""

import json
import os
import pty
import re
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

import openai
import pytest

from stagewire.api.api_keys import generate_api_key
from stagewire.api.cluster_view.size_file import SizeFile
from stagewire.launcher.event_logs import select_events
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.http_api import API_KEY, CONFIG, OTHER_API_KEY, compute_reference_text, create_cluster, run_proxy

MESSAGES = [{"role": "user", "content": "Hello wörld"}]
CHAT_REQUEST = {"model": "synthetic", "messages": MESSAGES, "extra_body": {"ignore_eos": True}}
RESPONSE_REQUEST = {"model": "synthetic", "input": MESSAGES, "extra_body": {"ignore_eos": True}}


@pytest.fixture(scope="module")
def cluster():
    with create_cluster() as cluster:
        yield cluster


def create_sdk_client(url, api_key=API_KEY):
    return openai.OpenAI(base_url=f"{url}/v1", api_key=api_key, max_retries=0)


def join_chunks(chunks):
    return "".join(chunk.choices[0].delta.content or "" for chunk in chunks)


@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK deprecates its `completions` resource.
def test_sdk_text_equals_the_reference(cluster):
    client = create_sdk_client(cluster.entry_urls[0])
    expected = compute_reference_text(messages=MESSAGES, max_tokens=20, ignore_eos=True)
    assert join_chunks(client.chat.completions.create(**CHAT_REQUEST, max_tokens=20, stream=True)) == expected
    assert client.chat.completions.create(**CHAT_REQUEST, max_tokens=20).choices[0].message.content == expected
    assert client.responses.create(**RESPONSE_REQUEST, max_output_tokens=20).output_text == expected
    stop = expected[30:40]
    stopped = client.chat.completions.create(**CHAT_REQUEST, max_tokens=20, stop=stop, stream=True)
    assert join_chunks(stopped) == expected.partition(stop)[0]
    chunks = client.completions.create(model="synthetic", prompt="Hello", max_tokens=20, seed=7, stream=True)
    text = "".join(chunk.choices[0].text for chunk in chunks)
    assert text == compute_reference_text(prompt="Hello", max_tokens=20, seed=7)


def test_resume_with_the_digest_of_other_content_is_refused(cluster):
    body = json.dumps({"prompt": "Hello", "max_tokens": 5, "ignore_eos": True, "stream": True}).encode()

    def send_request(url, **headers):
        headers |= {"Authorization": f"Bearer {API_KEY}", "Idempotency-Key": "digest"}
        with urlopen(Request(f"{url}/v1/completions", body, headers)) as response:
            return response.headers["X-Request-Digest"], response.read()

    digest, _ = send_request(cluster.entry_urls[0])
    assert b"id: 2\n" in send_request(cluster.entry_urls[1], **{"Last-Event-ID": "1", "X-Request-Digest": digest})[1]
    with pytest.raises(HTTPError, match="503") as raised:
        send_request(cluster.entry_urls[1], **{"Last-Event-ID": "1", "X-Request-Digest": "0" * 16})
    with raised.value as response:
        assert json.load(response)["error"]["code"] == "request_conflict"


def test_sdk_resumes_a_response_on_another_entry_node(cluster):
    first, second, third = map(create_sdk_client, cluster.entry_urls)
    with first.responses.create(**RESPONSE_REQUEST, max_output_tokens=60, background=True, stream=True) as stream:
        events = [next(stream) for _ in range(10)]
    response_id = events[0].response.id
    with second.responses.stream(response_id=response_id, starting_after=9) as stream:
        events += list(stream)
    assert [event.sequence_number for event in events] == list(range(68))
    text = "".join(event.delta for event in events if event.type == "response.output_text.delta")
    assert text == compute_reference_text(messages=MESSAGES, max_tokens=60, ignore_eos=True)
    assert third.responses.retrieve(response_id).output_text == text


def test_only_the_owning_key_can_read_or_cancel(cluster):
    stream = create_sdk_client(cluster.entry_urls[0]).responses.create(**RESPONSE_REQUEST, stream=True)
    response_id = next(stream).response.id
    for url in cluster.entry_urls:
        responses = create_sdk_client(url, OTHER_API_KEY).responses
        for is_streaming in (False, True):
            with pytest.raises(openai.NotFoundError):
                responses.retrieve(response_id, stream=is_streaming)
        with pytest.raises(openai.NotFoundError):
            responses.cancel(response_id)
    assert create_sdk_client(cluster.entry_urls[1]).responses.cancel(response_id).status == "cancelled"
    with pytest.raises(openai.APIError) as raised:
        list(stream)
    assert raised.value.code == "cancelled"


def test_owner_deletes_a_running_response_through_the_proxy(cluster):
    first, second, _ = map(create_sdk_client, cluster.entry_urls)
    stream = first.responses.create(**RESPONSE_REQUEST, stream=True)
    response_id = next(stream).response.id
    with pytest.raises(openai.NotFoundError):
        create_sdk_client(cluster.entry_urls[1], OTHER_API_KEY).responses.delete(response_id)
    with run_proxy(cluster.entry_urls[1:]) as proxy_url:
        create_sdk_client(proxy_url).responses.delete(response_id)
    with pytest.raises(openai.APIError):
        list(stream)
    for call in (first.responses.retrieve, second.responses.retrieve, second.responses.delete):
        with pytest.raises(openai.NotFoundError):
            call(response_id)


def test_cached_tokens_reveal_nothing_about_another_user(cluster):
    def count_cached_tokens(user, **extra_body):
        completion = create_sdk_client(cluster.entry_urls[0]).chat.completions.create(
            model="synthetic",
            messages=[{"role": "user", "content": "private " * 100}],
            max_tokens=2,
            user=user,
            extra_body=extra_body,
        )
        return completion.usage.prompt_tokens_details.cached_tokens

    assert [count_cached_tokens(user) > 0 for user in "aab"] == [False, True, False]
    assert [count_cached_tokens(user, cache_salt="team") > 0 for user in "ab"] == [False, True]


def test_stream_limit_and_token_counters_span_the_entry_nodes(tmp_path):
    api_key = generate_api_key()
    (path := tmp_path / "keys.toml").write_text(f'[keys.payments]\nkey = "{api_key}"\nmax_streams = 1\n')
    with LocalCluster(CONFIG, pipeline_count=1, api_keys=[api_key], api_keys_path=path, has_metrics=True) as cluster:
        clients = [create_sdk_client(url, api_key) for url in cluster.entry_urls]
        stream = clients[0].chat.completions.create(**CHAT_REQUEST, max_tokens=100, stream=True)
        for client in clients:
            next(stream)
            with pytest.raises(openai.RateLimitError, match="'payments' is at its limit"):
                client.chat.completions.create(**CHAT_REQUEST, max_tokens=1)
        list(stream)
        retrying_client = clients[1].with_options(max_retries=2)  # The first node's report races with this request.
        retrying_client.chat.completions.create(**CHAT_REQUEST, max_tokens=5)
        # A node counts a request one round trip after its response, together with this event.
        cluster.wait_until(lambda: len(select_events(cluster.read_events(), "request_finished")) >= 2, "events", 30)
        metrics = "".join(
            urlopen(f"http://{entry.spec.metrics_address}/metrics").read().decode() for entry in cluster.entries
        )
    counts = re.findall(r'^stagewire_generation_tokens_total{key_name="payments"} (.*)', metrics, re.MULTILINE)
    assert sorted(map(float, counts)) == [5, 100]
    assert metrics.count('stagewire_http_responses_total{key_name="payments",status="429"}') == 3


def test_proxy_hides_a_paused_and_a_killed_entry_node():
    with create_cluster() as cluster, run_proxy(cluster.entry_urls) as proxy_url:
        client = create_sdk_client(proxy_url)
        for fault in ("pause", "kill"):
            stream = client.chat.completions.create(**CHAT_REQUEST, max_tokens=200, stream=True)
            chunks = [next(stream) for _ in range(5)]
            node_id = next(
                event["node_id"] for event in cluster.read_events() if event.get("request_id") == chunks[0].id
            )
            entry = next(entry for entry in cluster.entries if entry.node_id == node_id)
            getattr(entry, fault)()
            text = join_chunks([*chunks, *stream])
            assert text == compute_reference_text(messages=MESSAGES, max_tokens=200, ignore_eos=True)
            if fault == "pause":
                entry.resume()
                cluster.wait_until_ready()


def start_chat(cluster, stdin, api_key=API_KEY):
    command = [sys.executable, "-m", "stagewire", "chat", "--entries", cluster.entry_urls[0], "--max-tokens", "100"]
    environment = {**os.environ, "STAGEWIRE_API_KEY": api_key}
    return subprocess.Popen(
        command, env=environment, stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.PIPE, encoding="utf-8"
    )


def test_chat_reads_a_prompt_from_standard_input(cluster):
    output, _ = start_chat(cluster, subprocess.PIPE).communicate("\ufeffHello\r\nwörld\r\n")
    assert output == compute_reference_text(messages=MESSAGES, max_tokens=100) + "\n"
    process = start_chat(cluster, subprocess.PIPE, api_key="invalid")
    assert "STAGEWIRE_API_KEY" in process.communicate("Hello")[1]
    assert process.returncode != 0


@pytest.fixture
def default_sigint_handler():
    """A shell's background job ignores SIGINT, and child processes would inherit that."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


@pytest.mark.usefixtures("default_sigint_handler")
def test_chat_keeps_history_and_omits_a_cancelled_turn(cluster):
    first = compute_reference_text(messages=MESSAGES, max_tokens=100)
    history = [*MESSAGES, {"role": "assistant", "content": first}, {"role": "user", "content": "More"}]
    primary, secondary = pty.openpty()
    with open(primary, "wb", buffering=0) as keyboard, open(secondary, "rb") as terminal:
        process = start_chat(cluster, terminal)
        process.stdout.readline()
        keyboard.write("Hello wörld\n".encode())
        assert process.stdout.read(5) == "> " + first[:3]
        process.send_signal(signal.SIGINT)
        assert process.stderr.readline() == "Cancelled.\n"
        keyboard.write("Hello wörld\nMore\n/exit\n".encode())
        lines = process.stdout.read().splitlines()
    assert lines[1:3] == [f"> {first}", f"> {compute_reference_text(messages=history, max_tokens=100)}"]
    assert process.wait() == 0


def run_node_script(cluster, directory, script_name, packages):
    subprocess.run(["npm", "install", "--silent", "--prefix", directory, *packages], check=True)
    script = shutil.copy(Path(__file__).with_name(script_name), directory)
    environment = {**os.environ, "OPENAI_API_KEY": API_KEY}
    return json.loads(subprocess.check_output(["node", script, *cluster.entry_urls], env=environment))


@pytest.mark.extended
def test_node_sdk(cluster, tmp_path):
    result = run_node_script(cluster, tmp_path, "openai_client.mjs", ["openai"])
    expected = compute_reference_text(messages=MESSAGES, max_tokens=20, ignore_eos=True)
    assert result == {"streamed": expected, "resumed": expected, "errorCode": "cancelled"}


@pytest.mark.extended
def test_vercel_sdk_continues_a_conversation_on_another_entry_node(cluster, tmp_path):
    first, second = run_node_script(cluster, tmp_path, "vercel_client.mjs", ["ai", "@ai-sdk/openai", "zod"])
    turns = [("user", "Hello"), ("assistant", first), ("user", "Why?")]
    messages = [{"role": role, "content": content} for role, content in turns]
    assert [first, second] == [compute_reference_text(input=messages[:end], max_tokens=20) for end in (1, 3)]


@pytest.mark.extended
@pytest.mark.parametrize("options", [[], ["--http1.0"], ["-H", "Expect: 100-continue"], ["--http2"]])
def test_curl(cluster, options):
    body = {"prompt": "Hello", "max_tokens": 5, "stream": True}
    command = ["curl", "-fsSN", "-H", f"Authorization: Bearer {API_KEY}", "-d", json.dumps(body), *options]
    output = subprocess.check_output([*command, f"{cluster.entry_urls[0]}/v1/completions"], encoding="utf-8")
    *chunks, ending = [line.removeprefix("data: ") for line in output.splitlines() if line.startswith("data: ")]
    assert "".join(json.loads(chunk)["choices"][0]["text"] for chunk in chunks) == compute_reference_text(**body)
    assert ending == "[DONE]"


def open_http_1_0_stream(url, max_tokens):
    body = json.dumps({"prompt": "Hello", "max_tokens": max_tokens, "ignore_eos": True, "stream": True})
    head = f"POST /v1/completions HTTP/1.0\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}"
    with socket.create_connection(("127.0.0.1", urlsplit(url).port), timeout=30) as connection:
        connection.sendall(f"{head}\r\n\r\n{body}".encode())
        return connection.makefile("rb")


def test_crash_resets_an_http_1_0_stream():
    """A client that decodes no chunks would take a normal close for the end of a complete response."""
    with create_cluster() as cluster:
        with open_http_1_0_stream(cluster.entries[0].url, 5) as stream:
            assert stream.read().endswith(b"data: [DONE]\n\n\r\n0\r\n\r\n")
        with open_http_1_0_stream(cluster.entries[0].url, 512) as stream:
            assert b"id: 1\n" in stream
            cluster.entries[0].process.kill()
            with pytest.raises(ConnectionResetError):
                stream.read()


def test_entry_node_saves_the_cluster_size_in_its_data_directory(cluster):
    cluster.wait_until(SizeFile(cluster.entries[0].spec.data_directory).load_size, "the size file", 60)
