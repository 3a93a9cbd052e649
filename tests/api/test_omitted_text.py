"""Text that a chat template omits is outside the context limit, so the work of escaping it has its own."""

import pytest

from stagewire.api.errors import ApiError

pytest.importorskip("tokenizers")
pytest.importorskip("llguidance")

from tests.support.tiny_models import TinyModel


def test_omitted_text_with_too_many_possible_control_tokens_is_refused(tmp_path):
    def create_messages(reasoning):
        question = {"role": "user", "content": "Hello"}
        return [question, {"role": "assistant", "content": "Hi", "reasoning_content": reasoning}, question]

    model = TinyModel(tmp_path, "plain")
    assert model.decode_prompt(messages=create_messages("ab" * 200_000)) == model.decode_prompt(
        messages=create_messages("")
    )
    with pytest.raises(ApiError, match="control token") as raised:
        model.parse_request(messages=create_messages("<|" * 200_000))
    assert (raised.value.status, raised.value.parameter) == (400, "messages")
