"""A stop string that never completes changes neither the sections of an answer nor its logprobs."""

from types import SimpleNamespace

import msgspec
import pytest

from stagewire.api.parsing import Presentation
from stagewire.api.rendering import create_format
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.requests.request_state import RequestState
from stagewire.model.chat import Marker, OutputSyntax
from stagewire.model.interface import SamplingParams
from stagewire.model.logprobs import TokenLogprob, encode_logprobs

MARKUP, SPECIAL_TOKENS = ["<think>", "</think>", "<tool_call>"], ["", "", ""]


def list_pieces(markers, reasoning="Hm"):
    """The token with the index 4 ends inside a character."""
    return [markers[0], reasoning, markers[1], "\n\n", "", "é", " E", markers[2], '{"name": "f", "arguments": {}}']


def build_result(endpoint, pieces, stop=()):
    syntax = OutputSyntax(*(Marker(index, pieces[index]) for index in (0, 2, 7)))
    presentation = msgspec.json.encode(Presentation(endpoint, "model", syntax=syntax))
    record = RequestRecord("resp_1", "", "", 0, "", [1], SamplingParams(99, top_logprobs=0, stop=stop), presentation)
    state = RequestState(record, SimpleNamespace(decode_token=pieces.__getitem__))
    for token_id in range(len(pieces)):
        state.append_token(token_id, encode_logprobs([TokenLogprob(b"%d" % token_id, -1.0)]))
    state.set_outcome(Outcome("completed", "stop"))
    return create_format(state).build_result()


@pytest.mark.parametrize("markers", [MARKUP, SPECIAL_TOKENS])
@pytest.mark.parametrize("endpoint", ["chat", "completions", "responses"])
def test_any_withheld_text_leaves_the_result_unchanged(endpoint, markers):
    pieces = list_pieces(markers)
    text, expected = "".join(pieces), build_result(endpoint, pieces)
    for start in range(text.index("name")):
        for end in [*range(start + 1, text.index("name")), len(text)]:
            assert build_result(endpoint, pieces, (text[start:end] + "!",)) == expected, text[start:end]


@pytest.mark.parametrize("markers", [MARKUP, SPECIAL_TOKENS])
@pytest.mark.parametrize("reasoning", ["Hm", "\n"])
def test_response_has_the_logprobs_of_exactly_its_content(markers, reasoning):
    [part] = build_result("responses", list_pieces(markers, reasoning))["output"][-2]["content"]
    assert (part["text"], [entry["token"] for entry in part["logprobs"]]) == ("é E", ["4", "5", "6"])
