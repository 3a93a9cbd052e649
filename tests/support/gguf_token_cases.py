"""Small GGUF vocabularies and generated texts, with the token ids that llama.cpp gives them.

`python -m tests.support.gguf_token_cases PATH_OF_LLAMA_TOKENIZE` writes the cases again. They are from llama.cpp b9222.
"""

import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
from gguf import TokenType
from tokenizers import Tokenizer, models, pre_tokenizers, trainers

from tests.support import gguf_files
from tests.support.models import CONFIG_JSON

CASES_PATH = Path(__file__).with_suffix(".json")
CONTROL_TOKENS = ["<unk>", "<s>", "</s>", "<|im_start|>", "<|endoftext|>"]
WORDS = [
    "def",
    "return",
    "user",
    "the",
    "x=12345",
    "don't",
    "(#)",
    "====",
    "naïve",
    "Привет",
    "波浪",
    "مرحبا",
    "ไทย",
    "🦜",
]
SPACE_RUNS = ["▁" * length for length in (2, 4, 8, 5, 16, 6, 12, 13, 10, 14, 3, 9, 7, 11)]  # The lengths of Mistral 7B.
SPLITTINGS = ["gpt-2", "smollm", "llama-bpe", "qwen2", "glm4", "tekken"]


def write_vocabulary(path, values):
    """`values` has the keys without `tokenizer.ggml.`, and optionally `chat_template`."""
    metadata = gguf_files.translate_config(CONFIG_JSON)[1] | {"llama.attention.layer_norm_rms_epsilon": 1e-5}
    metadata = {key: value for key, value in metadata.items() if not key.startswith("tokenizer.")}
    for key, value in values.items():
        metadata[f"tokenizer.{key}" if key == "chat_template" else f"tokenizer.ggml.{key}"] = value
    embedding = np.zeros((len(values["tokens"]), 1), np.float32)
    return gguf_files.write_gguf(path, "llama", metadata, {"token_embd.weight": (embedding, None)})


def generate_text(generator):
    """No space follows a control token, because there SentencePiece in llama.cpp differs from transformers."""
    separators = ["", " ", " ", "  ", "\t", "\r\n", *CONTROL_TOKENS[1:4]]
    separators += ["\n" + " " * generator.randrange(70) for _ in range(4)]
    return "".join(generator.choice(WORDS) + generator.choice(separators) for _ in range(12))


def train_model(pre_tokenizer, texts, **options):
    encoder = Tokenizer(models.BPE())
    encoder.pre_tokenizer = pre_tokenizer
    encoder.train_from_iterator(texts, trainers.BpeTrainer(show_progress=False, **options))
    model = json.loads(encoder.to_str())["model"]
    return sorted(model["vocab"], key=model["vocab"].get), model["merges"]


def create_vocabularies(texts):
    pieces, _ = train_model(pre_tokenizers.Metaspace(), [*WORDS[:-2], *WORDS[:-2:2]], vocab_size=110)
    groups = {
        TokenType.CONTROL: CONTROL_TOKENS,
        TokenType.BYTE: [f"<0x{byte:02X}>" for byte in range(256)],
        TokenType.NORMAL: [*SPACE_RUNS, *pieces],
    }
    tokens = [token for group in groups.values() for token in group]
    sentence_piece = {
        "model": "llama",
        "tokens": tokens,
        "token_type": [int(token_type) for token_type, group in groups.items() for _ in group],
        "scores": [-1e9 if token in SPACE_RUNS else -float(index) for index, token in enumerate(tokens)],
    }
    byte_level = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    fragments = [text[start : start + 8] for text in texts for start in range(0, len(text), 5)]
    options = {"initial_alphabet": byte_level.alphabet(), "special_tokens": CONTROL_TOKENS, "vocab_size": 500}
    tokens, merges = train_model(byte_level, fragments, **options)
    token_types = [int(TokenType.CONTROL if token in CONTROL_TOKENS else TokenType.NORMAL) for token in tokens]
    values = {"tokens": tokens, "token_type": token_types, "merges": list(map(" ".join, merges))}
    return {"llama": sentence_piece, "gpt2": {"model": "gpt2", "bos_token_id": 1, "eos_token_id": 2, **values}}


def write_cases(program):
    generator, cases = random.Random(0), []
    texts = [generate_text(generator) for _ in range(12)]
    vocabularies = create_vocabularies(texts)
    variants = [
        ("llama", {}),
        ("llama", {"add_space_prefix": False}),
        *(("gpt2", {"pre": name}) for name in SPLITTINGS),
    ]
    with tempfile.TemporaryDirectory() as directory:
        for model, changes in variants:
            path = write_vocabulary(Path(directory, "model.gguf"), vocabularies[model] | changes)
            command = [program, "--model", path, "--ids", "--no-escape", "--log-disable", "--prompt"]
            token_ids = [json.loads(subprocess.check_output([*command, text])) for text in texts]
            cases.append({"model": model, "changes": changes, "token_ids": token_ids})
    document = {"texts": texts, "vocabularies": vocabularies, "cases": cases}
    CASES_PATH.write_text(json.dumps(document, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    write_cases(sys.argv[1])
