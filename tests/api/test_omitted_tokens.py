"""A response's logprobs describe the tokens of its text, which omits special tokens."""

import msgspec
import pytest

from stagewire.api.rendering import create_format
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.requests.request_state import RequestState

pytestmark = pytest.mark.extended
tiny_models = pytest.importorskip("tests.support.tiny_models")


@pytest.mark.parametrize("text", ["Hi<|im_start|>波 there", "<|im_start|>Hi波 there<|im_start|>"])
def test_logprobs_of_a_response_join_to_its_text(tmp_path, text):
    model = tiny_models.TinyModel(tmp_path, "plain")
    request = model.parse_request(input="Hello", include=["message.output_text.logprobs"])
    output = model.generate(request, text)
    record = RequestRecord("resp_1", "", "", 0, "", [1], request.sampling, msgspec.json.encode(request.presentation))
    state = RequestState(record, model.tokenizer.create_detokenizer())
    state.append_tokens(output.token_ids, output.logprobs)
    state.set_outcome(Outcome("completed", "stop"))
    [part] = create_format(state).build_result()["output"][0]["content"]
    assert b"".join(bytes(entry["bytes"]) for entry in part["logprobs"]).decode() == part["text"] == "Hi波 there"
