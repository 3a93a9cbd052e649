"""Runs real coding agents, given only a URL, a model id and a key, through the proxy while an entry node is killed.

Usage, with the programs on PATH: unshare --net python -m benchmarks.agent_programs [PROGRAM...]

They send telemetry, so the script refuses to run if it has any network interface but loopback. Download the tokenizer
of SmolLM2 first. No model that is small enough calls tools reliably, so a script biases the logits of random weights.
The template, the grammar, the sampler, the cache and the nodes are the real ones.
"""

import functools
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from huggingface_hub import hf_hub_download
from safetensors.numpy import save_file
from tokenizers import AddedToken, Tokenizer

from benchmarks.random_checkpoints import TOKENIZER_MODEL
from stagewire.config import Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.llama.backend import TransformersBackend
from tests.support.http_api import API_KEY, run_proxy
from tests.support.tiny_models import QWEN_TEMPLATE, QWEN_TOKENS

MODEL_ID, ALIAS = "assistant", "gpt-5.5"  # Codex offers its custom tool only to a model id that it knows.
SECRET, NEXT = "secret-4711", "\0"
TOKEN_DELAY_S = 0.03
CONTEXT_TOKENS = 131_072


def format_call(name, **arguments):
    return f"<tool_call>\n{json.dumps({'name': name, 'arguments': arguments})}\n</tool_call>"


def format_codex_config(model_id):
    provider = 'name = "stagewire"\nbase_url = "{url}/v1"\nenv_key = "OPENAI_API_KEY"'
    return f'model = "{model_id}"\nmodel_provider = "stagewire"\n[model_providers.stagewire]\n{provider}\n'


OPENCODE_PROVIDER = {"npm": "@ai-sdk/openai-compatible", "options": {"baseURL": "{url}/v1", "apiKey": API_KEY}}
OPENCODE_CONFIG = {
    "model": f"stagewire/{MODEL_ID}",
    "provider": {"stagewire": OPENCODE_PROVIDER | {"models": {MODEL_ID: {}}}},
}
CONTINUE_MODEL = {"name": "stagewire", "provider": "openai", "model": MODEL_ID, "apiBase": "{url}/v1"}
CONTINUE_CONFIG = {"name": "stagewire", "version": "1.0.0", "models": [CONTINUE_MODEL | {"apiKey": API_KEY}]}
CODEX_COMMAND = ["codex", "exec", "--skip-git-repo-check", "--sandbox", "workspace-write"]
PATCH = f'*** Begin Patch\n*** Add File: {SECRET}.txt\n+é "quoted"\n*** End Patch\n'
# The command before the prompt, the files in the home directory, and the model's answers with `NEXT` between them.
PROGRAMS = {
    "claude": (["claude", "-p"], {}, format_call("Read", file_path="{home}/notes.txt")),
    "claude-deferred": (
        ["claude", "-p"],
        {},
        NEXT.join(
            [
                format_call("ToolSearch", query="select:CronList"),
                format_call("CronList"),
                format_call("Agent", description="Greet", prompt="Say hello.", subagent_type="Explore"),
                format_call("Read", file_path="{home}/notes.txt"),
            ]
        ),
    ),
    "codex": (
        CODEX_COMMAND,
        {".codex/config.toml": format_codex_config(MODEL_ID)},
        format_call("goals.get_goal") + "\n" + format_call("exec_command", cmd="cat notes.txt"),
    ),
    "codex-patch": (
        CODEX_COMMAND,
        {".codex/config.toml": format_codex_config(ALIAS)},
        format_call("apply_patch", input=PATCH),
    ),
    "opencode": (
        ["opencode", "run"],
        {"opencode.json": json.dumps(OPENCODE_CONFIG)},
        format_call("read", filePath="{home}/notes.txt"),
    ),
    "continue": (
        ["cn", "--config", "{home}/config.yaml", "-p"],
        {"config.yaml": json.dumps(CONTINUE_CONFIG)},
        format_call("Read", filepath="{home}/notes.txt"),
    ),
    # It has no tools, and applies the files in the answer instead.
    "aider": (
        ["aider", "--model", f"openai/{MODEL_ID}", "--no-git", "--yes-always", "notes.txt", "--message"],
        {},
        f"notes.txt\n```\nThis line has been replaced by the model. The word is {SECRET}.\n```\n",
    ),
}


class ScriptedBackend(TransformersBackend):
    """Gives the answers that the prompt has in hexadecimal, and then the secret in a tool's result."""

    def load_stage(self, stage_index):
        stage = super().load_stage(stage_index)
        if (sampler := stage._sampler) is None:
            return stage
        encoder, start_sample = Tokenizer.from_file(f"{self.model_id}/tokenizer.json"), sampler.start_sample

        @functools.lru_cache
        def encode_answer(prompt_ids):
            prompt = encoder.decode(prompt_ids, skip_special_tokens=False)
            answer, script = "Notes", re.search("script=([0-9a-f]+)", prompt)
            if script and "title generator" not in prompt:
                results = str(re.findall("<tool_response>(.*?)</tool_response>", prompt, re.DOTALL))
                is_right = SECRET in results and not re.search("error|unsupported", results, re.IGNORECASE)
                ending = f"The word is {SECRET}." if is_right else f"Wrong results: {results[:1000]}"
                answers = [*bytes.fromhex(script[1]).decode().split(NEXT), ending]
                answer = answers[min(prompt.count("<|im_start|>assistant", script.end()), len(answers)) - 1]
            reasoning = "" if prompt.endswith("</think>\n\n") else "<think>\nThe task is clear.</think>\n\n"
            return encoder.encode(f"{reasoning}{answer}<|im_end|>").ids

        def start_scripted_sample(state, logits):
            time.sleep(TOKEN_DELAY_S)
            answer_ids = encode_answer(tuple(state.token_ids[: state.prompt_count]))
            logits[answer_ids[min(state.token_index, len(answer_ids) - 1)]] = 1000
            return start_sample(state, logits)

        sampler.start_sample = start_scripted_sample
        return stage


def write_model(directory):
    encoder = Tokenizer.from_file(hf_hub_download(TOKENIZER_MODEL, "tokenizer.json", local_files_only=True))
    encoder.add_tokens([AddedToken(text, normalized=False) for text in QWEN_TOKENS])
    encoder.save(str(directory / "tokenizer.json"))
    config = {"model_type": "llama", "hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 2}
    config |= {"num_attention_heads": 1, "max_position_embeddings": CONTEXT_TOKENS, "tie_word_embeddings": True}
    config |= {"vocab_size": encoder.get_vocab_size(), "eos_token_id": encoder.token_to_id("<|im_end|>")}
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "tokenizer_config.json").write_text(json.dumps({"chat_template": QWEN_TEMPLATE}))
    matrices = [
        *(f"self_attn.{name}_proj" for name in "qkvo"),
        *(f"mlp.{name}_proj" for name in ("gate", "up", "down")),
    ]
    layer = dict.fromkeys(matrices, (64, 64)) | dict.fromkeys(["input_layernorm", "post_attention_layernorm"], (64,))
    shapes = {f"layers.{index}.{name}": shape for index in range(2) for name, shape in layer.items()}
    shapes |= {"embed_tokens": (config["vocab_size"], 64), "norm": (64,)}
    draw_values = functools.partial(np.random.default_rng(0).standard_normal, dtype=np.float32)
    tensors = {f"model.{name}.weight": draw_values(shape) * np.float32(0.02) for name, shape in shapes.items()}
    save_file(tensors, directory / "model.safetensors")


def list_events(cluster, name, started_at):
    return [event for event in cluster.read_events() if event["event"] == name and event["time"] > started_at]


def kill_serving_entry(cluster, process, started_at):
    """Kill the entry node that streams the scripted answer, in its middle. Return it with the request's id."""
    while process.poll() is None:
        for attempt in list_events(cluster, "attempt_started", started_at):
            [entry] = (entry for entry in cluster.entries if entry.node_id == attempt["node_id"])
            request = cluster.fetch_json(entry, f"/v1/requests/{attempt['request_id']}")
            if request and request["status"] == "running" and re.search('"name|```', request["text"]):
                entry.kill()
                return entry, request["id"]
        time.sleep(0.05)
    return None, None


def run_program(cluster, url, name, home):
    def fill_in(text):
        return text.replace("{url}", url).replace("{home}", str(home))

    command, files, answer = PROGRAMS[name]
    for path, text in {"notes.txt": f"The word is {SECRET}.\n", **files}.items():
        (home / path).parent.mkdir(parents=True, exist_ok=True)
        (home / path).write_text(fill_in(text))
    environment = {"PATH": os.environ["PATH"], "HOME": str(home), "OPENAI_API_BASE": f"{url}/v1"}
    environment |= {"ANTHROPIC_BASE_URL": url, "ANTHROPIC_MODEL": MODEL_ID}
    environment |= dict.fromkeys(["OPENAI_API_KEY", "ANTHROPIC_API_KEY"], API_KEY)
    arguments = ["timeout", "180", *map(fill_in, command), f"Follow script={fill_in(answer).encode().hex()}"]
    started_at = time.time()
    with tempfile.TemporaryFile("w+") as log:
        options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        with subprocess.Popen(arguments, cwd=home, env=environment, **options) as process:
            entry, request_id = kill_serving_entry(cluster, process, started_at)
        log.seek(0)
        output = log.read()
    attempts = list_events(cluster, "attempt_started", started_at)
    node_ids = {attempt["node_id"] for attempt in attempts if attempt["request_id"] == request_id}
    has_result = f"The word is {SECRET}." in output
    if name == "aider":
        has_result = "replaced by the model" in (home / "notes.txt").read_text()
    is_passed = process.returncode == 0 and has_result and len(node_ids) > 1
    print(f"{name}: {'PASS' if is_passed else 'FAIL'} in {time.time() - started_at:.1f} s", flush=True)
    for event in list_events(cluster, "request_finished", started_at):
        fields = {key: value for key, value in event.items() if "token" in key or key == "status"}
        print(f"  {'resumed' if event['request_id'] == request_id else 'direct '} {fields}")
    if not is_passed:
        print(output[-3000:])
    if entry is not None:
        cluster.restart_node(entry)
        cluster.wait_until_ready()
    return is_passed


def main():
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("Run this under `unshare --net`, because the programs send telemetry.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    names = sys.argv[1:] or list(PROGRAMS)
    if missing := {PROGRAMS[name][0][0] for name in names if not shutil.which(PROGRAMS[name][0][0])}:
        sys.exit(f"Not on PATH: {', '.join(sorted(missing))}")
    with tempfile.TemporaryDirectory() as directory:
        write_model(Path(directory))
        backend = "benchmarks.agent_programs:ScriptedBackend"
        model = ModelConfig(backend, directory, 2, aliases=(MODEL_ID, ALIAS), max_context_tokens=CONTEXT_TOKENS)
        options = {"api_keys": [API_KEY], "environment": {"PYTHONPATH": os.pathsep.join(sys.path)}}
        cluster = LocalCluster(Config(model=model), pipeline_count=1, **options)
        with cluster, run_proxy(cluster.entry_urls) as url:
            results = [run_program(cluster, url, name, Path(directory, name)) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
