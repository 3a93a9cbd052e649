"""Text that ends with U+FFFD is withheld, at a cost that is linear in its length."""

import random

import pytest

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")
IncrementalDetokenizer = pytest.importorskip("stagewire.model.llama.tokenizer").IncrementalDetokenizer


@pytest.fixture(scope="module", params=["plain", "mistral"])
def model(request, tmp_path_factory):
    return tiny_models.TinyModel(tmp_path_factory.mktemp(request.param), request.param)


def encode_text(model, text):
    return model.encoder.encode(model.encoder.id_to_token(model.eos_id) + text).ids[2:]


@pytest.mark.parametrize("kind", ["replacement", "invalid", "special", "valid"])
def test_tokens_after_an_invalid_byte_are_decoded_a_bounded_number_of_times(model, kind):
    counts, character_ids = [], encode_text(model, "波")
    repeated_ids = {
        "replacement": encode_text(model, "\ufffd"),
        "invalid": character_ids[:1],
        "special": [model.eos_id],
        "valid": character_ids,
    }[kind]
    detokenizer = IncrementalDetokenizer(lambda ids: counts.append(len(ids)) or model.encoder.decode(ids), [])
    for token_id in (token_ids := character_ids[:1] + repeated_ids * 500):
        detokenizer.decode_token(token_id)
    assert sum(counts) < 20 * len(token_ids)


def test_each_character_is_released_by_its_last_token_with_the_replacement_characters_before_it(model):
    generator, detokenizer = random.Random(0), model.tokenizer.create_detokenizer()
    for _ in range(200):
        text = "\ufffd" * generator.randrange(20) + generator.choice("a\né波😀")
        *texts, last_text = map(detokenizer.decode_token, encode_text(model, text))
        assert (any(texts), last_text) == (False, text)
    assert not any(map(detokenizer.decode_token, encode_text(model, "\ufffd" * 50)))
    assert detokenizer.get_pending_text() == "\ufffd" * 50
