"""The Hub's rate limit and server errors, from a mock. Needs the extra `transformers`."""

import json
import os
import subprocess
import sys

import pytest

from tests.support.hub import serve_hub

pytestmark = pytest.mark.extended
create_model_files = pytest.importorskip("tests.support.hub_models").create_model_files

COMMIT = "a" * 40
RATE_LIMIT = 429, {"RateLimit": '"api";r=0;t=1'}
CREATE_BACKEND = """
import sys, threading
from huggingface_hub import constants
from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
backend = create_backend(ModelConfig(backend="transformers", name="owner/model", revision=sys.argv[1], stage_count=1))
"""
LOAD_MODEL = "backend.load_tokenizer(); backend.load_stage(0); print(backend.fingerprint)"
CONNECT = "constants.HF_HUB_OFFLINE = False\n"


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return create_model_files(tmp_path_factory.mktemp("model"))


@pytest.fixture
def run_script(files, tmp_path):
    def run(script, select_error=lambda method, path: None, revision="main", is_offline=False):
        with serve_hub({COMMIT: files}, select_error) as variables:
            variables |= {"HF_HUB_CACHE": str(tmp_path), "HF_HUB_OFFLINE": str(is_offline)}
            command = [sys.executable, "-c", CREATE_BACKEND + script, revision]
            return subprocess.run(command, env=os.environ | variables, capture_output=True, text=True, timeout=100)

    return run


@pytest.fixture
def fill_cache(files, tmp_path):
    """Writes what another program leaves: files without links, and no record of the commit."""

    def fill(*omitted_names):
        repository = tmp_path / "models--owner--model"
        contents = {f"snapshots/{COMMIT}/{name}": files[name] for name in files.keys() - omitted_names}
        for name, content in (contents | {"refs/main": COMMIT.encode()}).items():
            (repository / name).parent.mkdir(parents=True, exist_ok=True)
            (repository / name).write_bytes(content)
        return repository

    return fill


def fail_once(errors):
    """`errors` has the error for each method and last part of a path."""
    return lambda method, path: errors.pop((method, path.rpartition("/")[2]), None)


def list_delays(result):
    assert result.returncode == 0, result.stderr
    events = list(map(json.loads, result.stderr.splitlines()))
    assert {event["event"] for event in events} <= {"hub_request_delayed"}
    return events


@pytest.mark.parametrize("error", [RATE_LIMIT, (503, {})], ids=["429", "503"])
def test_error_at_each_kind_of_request_is_logged_and_retried(run_script, error):
    requests = [("GET", "main"), ("HEAD", "config.json"), ("GET", "tokenizer.json"), ("GET", "model.safetensors")]
    events = list_delays(run_script(LOAD_MODEL, fail_once(dict.fromkeys(requests, error))))
    assert [event["operation"] for event in events] == [
        "look up owner/model",
        *(f"download {file_name} of owner/model" for _, file_name in requests[1:]),
    ]
    assert all(f"the Hub answered {error[0]}" in event["detail"] for event in events)


def test_rate_limit_does_not_make_a_partial_cache_the_repository(run_script, fill_cache):
    fill_cache("model.safetensors", "generation_config.json")
    result = run_script(LOAD_MODEL, fail_once({("GET", "main"): RATE_LIMIT}))
    assert len(list_delays(result)) == 1
    assert result.stdout == run_script(LOAD_MODEL).stdout


def test_checksum_of_a_copied_file_is_awaited_without_a_download(run_script, fill_cache):
    fill_cache()
    downloads, select_error = [], fail_once({("HEAD", "config.json"): RATE_LIMIT})

    def record_request(method, path):
        downloads.extend([path] if method == "GET" and "/resolve/" in path else [])
        return select_error(method, path)

    assert (len(list_delays(run_script("", record_request))), downloads) == (1, [])


@pytest.mark.parametrize("file_name", ["model.safetensors", "tokenizer.json"])
def test_stage_that_started_without_the_hub_asks_again_for_a_missing_file(run_script, fill_cache, file_name):
    repository = fill_cache(file_name)
    assert list_delays(run_script(CONNECT + "backend.load_stage(0)", is_offline=True)) == []
    assert (repository / "snapshots" / COMMIT / file_name).exists()


def test_missing_file_is_blamed_on_the_cache_while_the_hub_is_unreachable(run_script, fill_cache):
    fill_cache("model.safetensors")
    error_line = run_script("backend.load_stage(0)", is_offline=True).stderr.splitlines()[-1]
    assert "the cache of the model 'owner/model' has no model.safetensors" in error_line


def test_fingerprint_of_a_partial_cache_serves_no_further_files(run_script, fill_cache):
    fill_cache("model.safetensors", "generation_config.json")
    error_line = run_script(CONNECT + "backend.load_stage(0)", is_offline=True).stderr.splitlines()[-1]
    assert "had no generation_config.json" in error_line and "restart" in error_line


def test_saved_tree_gives_the_fingerprint_of_the_repository_offline(run_script, fill_cache, files):
    (path := fill_cache("generation_config.json") / f"trees/{COMMIT}.json").parent.mkdir()
    path.write_text(json.dumps({"files": {name: {} for name in files}}))
    script = "print(backend.fingerprint)"
    assert run_script(script, is_offline=True).stdout == run_script(script).stdout != ""


def test_restart_with_a_commit_sends_no_request(run_script):
    expected_output, requests = run_script(LOAD_MODEL).stdout, []
    result = run_script(LOAD_MODEL, lambda *request: requests.append(request), revision=COMMIT)
    assert (result.stdout, requests) == (expected_output, [])


def test_later_load_ends_the_delay_of_an_earlier_one(run_script):
    script = "\n".join(
        [
            "from stagewire.transport.event_log import StderrEventLog",
            "delayed = threading.Event()",
            "StderrEventLog.write_event = lambda *_, **__: delayed.set()",
            "threading.Thread(target=backend.load_stage, args=[0], daemon=True).start()",
            "assert delayed.wait(60)",
            "backend.load_stage(0)",
            "print('loaded')",
        ]
    )
    result = run_script(script, fail_once({("HEAD", "model.safetensors"): (429, {"Retry-After": "500"})}))
    assert (result.stdout, "LoadSupersededError" in result.stderr) == ("loaded\n", True), result.stderr


def test_permanent_error_is_not_retried(run_script):
    result = run_script("", lambda method, path: (404, {}))
    assert "lookup on the Hub failed" in result.stderr and "hub_request_delayed" not in result.stderr


@pytest.mark.parametrize(
    ("headers", "attempt_index", "min_s", "max_s"),
    [
        ({"RateLimit": '"api";r=0;t=200'}, 0, 200, 250),
        ({"RateLimit": '"api";r=5;t=200', "Retry-After": "40"}, 0, 40, 50),
        ({"Retry-After": "99999999"}, 0, 600, 750),
        ({"Retry-After": "Sun, 10 Jan 2027 00:00:00 GMT"}, 0, 0.5, 2),
        ({}, 3, 4, 16),
        ({}, 5000, 15, 60),
    ],
)
def test_delays_follow_the_advice_and_are_spread(headers, attempt_index, min_s, max_s):
    from stagewire.model.llama.hub_retries import compute_retry_delay

    delays = [compute_retry_delay(headers, attempt_index) for _ in range(500)]
    assert min_s <= min(delays) and max(delays) <= max_s
    assert max(delays) - min(delays) > (max_s - min_s) / 2
