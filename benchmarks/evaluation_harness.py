"""Compares lm-evaluation-harness on a cluster, through the proxy and under faults, with its `hf` model in float32.

Usage, with `lm-eval[api]` and accelerate: python -m benchmarks.evaluation_harness [MODEL_DIRECTORY]

The tasks are generated, so only the model is downloaded. Given its directory, it also runs under `unshare --net`.
"""

import json
import os
import random
import sys
import tempfile
import threading
import time
from pathlib import Path

import lm_eval
from huggingface_hub import snapshot_download

from benchmarks.random_checkpoints import TOKENIZER_MODEL
from stagewire.config import Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.http_api import API_KEY, run_proxy

CAPITALS = {
    "France": "Paris",
    "Japan": "Tokyo",
    "Peru": "Lima",
    "Kenya": "Nairobi",
    "Latvia": "Riga",
    "Laos": "Vientiane",
}
CAPITALS |= {"Ghana": "Accra", "Nepal": "Kathmandu", "Malta": "Valletta", "Oman": "Muscat", "Togo": "Lomé"}
MAX_LOGPROB_ERROR = 0.02  # Of one continuation, or of one text.
TASKS = {
    "choice": {"output_type": "multiple_choice", "doc_to_choice": "choices", "doc_to_target": "label"},
    "generation": {"output_type": "generate_until", "generation_kwargs": {"until": ["\n"], "max_gen_toks": 8}},
    "perplexity": {"output_type": "loglikelihood_rolling", "doc_to_text": "", "doc_to_target": "{{text}}{{answer}}"},
}


def create_tasks(directory):
    generator = random.Random(0)
    pairs = [
        (f"What is the capital of {country}?", city, list(CAPITALS.values())) for country, city in CAPITALS.items()
    ]
    for left, right in ((generator.randint(3, 40), generator.randint(3, 40)) for _ in range(13)):
        pairs.append((f"What is {left} + {right}?", str(left + right), [str(left + right + i) for i in range(-4, 5)]))
    with open(path := directory / "documents.jsonl", "w") as file:
        for question, answer, candidates in pairs:
            choices = generator.sample([item for item in candidates if item != answer], 3)
            choices.insert(label := generator.randrange(4), answer)
            text = f"Question: What is 1 + 1?\nAnswer: 2\n\nQuestion: {question}\nAnswer:"
            print(json.dumps({"text": text, "answer": f" {answer}", "choices": choices, "label": label}), file=file)
    dataset = {"dataset_path": "json", "dataset_kwargs": {"data_files": {"test": str(path)}}, "test_split": "test"}
    common = dataset | {"doc_to_text": "text", "doc_to_target": "answer"}
    return [{"task": name, **common, **options} for name, options in TASKS.items()]


def evaluate_model(directory, model, /, **arguments):
    """Return the scores, and the response to each request."""
    started_at = time.monotonic()
    output = lm_eval.simple_evaluate(model, arguments, create_tasks(directory), device="cpu", bootstrap_iters=0)
    scores = {
        f"{task} {name.removesuffix(',none')}": value
        for task, values in output["results"].items()
        for name, value in values.items()
        if isinstance(value, float)
    }
    print(f"{model} in {time.monotonic() - started_at:.1f} s: {scores}", flush=True)
    return {task: [item for row in rows for item in row["filtered_resps"]] for task, rows in output["samples"].items()}


def inject_faults(cluster):
    for count, node in [(20, cluster.find_stage(0, -1)), (50, cluster.entries[0])]:
        cluster.wait_until(lambda count=count: count_events(cluster, "request_finished") >= count or None, "load", 600)
        node.kill()


def count_events(cluster, name):
    return sum(event["event"] == name for event in cluster.read_events())


def main():
    model_directory = sys.argv[1] if sys.argv[1:] else snapshot_download(TOKENIZER_MODEL, ignore_patterns="onnx/*")
    os.environ["OPENAI_API_KEY"] = API_KEY
    config = Config(model=ModelConfig("transformers", model_directory, 2, aliases=("assistant",)))
    with tempfile.TemporaryDirectory() as directory:
        expected = evaluate_model(Path(directory), "hf", pretrained=model_directory, dtype="float32")
        with LocalCluster(config, api_keys=[API_KEY]) as cluster, run_proxy(cluster.entry_urls) as url:
            (faults := threading.Thread(target=inject_faults, args=(cluster,))).start()
            arguments = {"base_url": f"{url}/v1/completions", "auth_token": API_KEY, "num_concurrent": 8}
            actual = evaluate_model(Path(directory), "local-completions", model="assistant", **arguments)
            faults.join()
            attempt_count, request_count = (
                count_events(cluster, name) for name in ("attempt_started", "request_finished")
            )
    choice_pairs = list(zip(actual["choice"], expected["choice"], strict=True))
    errors = [abs(first[0] - second[0]) for first, second in choice_pairs]
    errors += [abs(first - second) for first, second in zip(actual["perplexity"], expected["perplexity"], strict=True)]
    is_equal = actual["generation"] == expected["generation"] and all(a[1] == b[1] for a, b in choice_pairs)
    print(f"{request_count} requests in {attempt_count} attempts. Largest logprob error: {max(errors):.4f}.")
    print(f"Equal texts and greedy flags: {is_equal}")
    sys.exit(0 if is_equal and max(errors) <= MAX_LOGPROB_ERROR else 1)


if __name__ == "__main__":
    main()
