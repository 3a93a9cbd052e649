"""Measures the KL divergence of each weight format from the transformers library in float32. Needs torch.

    python benchmarks/model_accuracy.py MODEL TEXT_FILE [--llama-cpp DIRECTORY]

As llama-perplexity does, it scores the second half of each chunk of 512 tokens. With the output directory of
build_llama_cpp.sh, it also prints llama-perplexity's divergence of each quantized file from F16 on the same chunks.
"""

import argparse
import re
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import torch
import transformers

from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend

CHUNK_TOKENS = 512
SCORED_POSITIONS = slice(CHUNK_TOKENS // 2, CHUNK_TOKENS - 1)


def compute_logits(stage, token_ids: list[int]) -> torch.Tensor:
    activations = stage.embed_tokens(token_ids)
    stage.forward([stage.create_cache(())], [len(token_ids)], activations)
    rows = np.frombuffer(activations, np.uint8).reshape(len(token_ids), -1)[SCORED_POSITIONS]
    return torch.tensor(np.array([logits.copy() for logits in stage.compute_logits([row.data for row in rows])]))


def measure_llama_cpp(directory: Path, text_file: Path, chunk_count: int) -> None:
    with tempfile.NamedTemporaryFile() as logits_file:
        command = [directory / "bin/llama-perplexity", "--file", text_file, "--kl-divergence-base", logits_file.name]
        command += [
            f"{value}" for value in ("-c", CHUNK_TOKENS, "--chunks", chunk_count, "-t", torch.get_num_threads())
        ]
        subprocess.run([*command, "--model", directory / "f16.gguf"], capture_output=True, check=True)
        for name in ("q8_0", "q4_0", "q4_k_m"):
            options = ["--model", directory / f"{name}.gguf", "--kl-divergence"]
            result = subprocess.run(command + options, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=True)
            print(f"llama.cpp {name}: mean", re.search(rb"Mean +KLD: +([0-9.]+)", result.stdout)[1].decode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model", help="A hub id or a directory.")
    parser.add_argument("text_file", type=Path)
    parser.add_argument("--chunk-count", type=int, default=4)
    parser.add_argument("--llama-cpp", type=Path)
    arguments = parser.parse_args()
    token_ids = transformers.AutoTokenizer.from_pretrained(arguments.model)(arguments.text_file.read_text()).input_ids
    chunks = torch.tensor(token_ids[: arguments.chunk_count * CHUNK_TOKENS]).reshape(-1, CHUNK_TOKENS)
    with torch.no_grad():
        model = transformers.AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
        expected_logits = model(chunks).logits[:, SCORED_POSITIONS]
    expected = expected_logits.double().log_softmax(-1)
    del model
    for weight_format in ("checkpoint", "int8", "int4"):
        config = ModelConfig(backend="transformers", name=arguments.model, stage_count=1, weight_format=weight_format)
        stage = create_backend(config).load_stage(0)
        logits = torch.stack([compute_logits(stage, chunk) for chunk in chunks.tolist()])
        divergences = (expected.exp() * (expected - logits.double().log_softmax(-1))).sum(-1)
        print(
            f"{weight_format}: mean {divergences.mean():.2e}, maximum {divergences.max():.2e}, "
            f"largest logit error {(logits - expected_logits).abs().max():.2e}, "
            f"other top token at {(logits.argmax(-1) != expected.argmax(-1)).sum()} of {divergences.numel()} positions"
        )
    if arguments.llama_cpp:
        measure_llama_cpp(arguments.llama_cpp, arguments.text_file, len(chunks))


if __name__ == "__main__":
    main()
