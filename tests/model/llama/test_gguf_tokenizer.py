"""A GGUF file's prompts have the token ids that llama.cpp gives them."""

import json

import pytest

from stagewire.errors import UsageError

pytest.importorskip("gguf")

from stagewire.model.llama.model_source import open_model_files
from stagewire.model.llama.tokenizer import TransformersTokenizer
from stagewire.model.llama.vocabulary import read_eos_token_ids
from tests.support.gguf_token_cases import CASES_PATH, CONTROL_TOKENS, write_vocabulary

DOCUMENT = json.loads(CASES_PATH.read_text())
SENTENCE_PIECE = DOCUMENT["vocabularies"]["llama"]
BOS_ID = 1


def open_files(directory, values):
    return open_model_files(str(write_vocabulary(directory / "model.gguf", values)), None)


@pytest.mark.parametrize("case", DOCUMENT["cases"], ids=lambda case: f"{case['model']}-{case['changes']}")
def test_prompts_have_the_ids_of_llama_cpp(tmp_path, case):
    values = DOCUMENT["vocabularies"][case["model"]] | case["changes"]
    tokenizer = TransformersTokenizer(open_files(tmp_path, values))
    assert list(map(tokenizer.encode_text, DOCUMENT["texts"])) == case["token_ids"]


def test_file_that_has_lost_its_scores_keeps_the_ids(tmp_path):
    values = SENTENCE_PIECE | {"scores": [-1000.0] * len(SENTENCE_PIECE["tokens"])}
    tokenizer = TransformersTokenizer(open_files(tmp_path, values))
    assert list(map(tokenizer.encode_text, DOCUMENT["texts"])) == DOCUMENT["cases"][0]["token_ids"]


@pytest.mark.parametrize("opening", ["", "{{ bos_token }}"])
@pytest.mark.parametrize("adds_bos", [True, False])
@pytest.mark.parametrize("case", [DOCUMENT["cases"][0], DOCUMENT["cases"][-1]], ids=["llama", "gpt2"])
def test_chat_has_one_bos_token_if_the_file_or_the_template_adds_it(tmp_path, case, adds_bos, opening):
    template = opening + "{% for item in messages %}user {{ item.content }}<|im_start|>user{% endfor %}"
    changes = case["changes"] | {"add_bos_token": adds_bos, "bos_token_id": BOS_ID, "chat_template": template}
    tokenizer = TransformersTokenizer(open_files(tmp_path, DOCUMENT["vocabularies"][case["model"]] | changes))
    expected_ids = [BOS_ID] * bool(adds_bos or opening) + tokenizer.encode_continuation("user the<|im_start|>user")
    assert tokenizer.encode_chat([{"role": "user", "content": "the"}]) == expected_ids


def test_sequence_ends_at_a_control_token_with_the_text_of_an_end(tmp_path):
    """In Qwen's vocabulary, `</s>` is ordinary text."""
    token_types = [1 if index == 2 else item for index, item in enumerate(SENTENCE_PIECE["token_type"])]
    files = open_files(tmp_path, SENTENCE_PIECE | {"eos_token_id": 3, "token_type": token_types})
    assert [CONTROL_TOKENS[token_id] for token_id in read_eos_token_ids(files)] == ["<|im_start|>", "<|endoftext|>"]


@pytest.mark.parametrize(
    ("changes", "text", "expected_text"),
    [
        ({"normalizer.nfc": True}, "nai\u0308ve", "naïve"),
        ({"metaspace.prepend_scheme": "first"}, "the</s>the", "the</s>the"),
        ({"normalizer.lowercase": False}, "the</s>the", "the</s> the"),
    ],
)
def test_key_of_the_source_tokenizer_is_applied(tmp_path, changes, text, expected_text):
    tokenizer = TransformersTokenizer(open_files(tmp_path, SENTENCE_PIECE | changes))
    assert tokenizer.decode_ids(tokenizer.encode_continuation(text)) == expected_text


@pytest.mark.parametrize("changes", [{"normalizer.lowercase": True}, {"suppress_tokens": [7]}])
def test_other_tokenizer_key_is_refused_by_name(tmp_path, changes):
    with pytest.raises(UsageError, match=f"tokenizer.ggml.{min(changes)}"):
        open_files(tmp_path, SENTENCE_PIECE | changes)
