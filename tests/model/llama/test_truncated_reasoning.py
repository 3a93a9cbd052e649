"""A call inside the reasoning is a call only if the model ends its output without an answer."""

import random

import msgspec
import pytest

pytest.importorskip("tests.support.tiny_models")

from stagewire.api.formats.answer import Answer
from stagewire.entry.records import Outcome, RequestRecord, create_cancel_outcome
from stagewire.entry.requests.request_state import RequestState
from tests.model.llama.test_answers import MESSAGES, SYNTAXES, TOOLS, format_calls, models  # noqa: F401

COMPLETED = Outcome("completed", "stop")


def create_draft(family):
    return f"I could run\n{format_calls(family, [('get', {})], random.Random(0))}\nbut I will not."


def parse_stored_output(model, request, token_ids, outcome, syntax=None):
    record = RequestRecord("id", "key", "", 0.0, "model", request.prompt_ids, request.sampling)
    state = RequestState(record, model.tokenizer.create_detokenizer())
    state.append_tokens(token_ids)
    state.set_outcome(outcome)
    answer = Answer(state, syntax or request.presentation.syntax)
    list(answer.parse_tokens(len(token_ids)))
    answer.parse_ending()
    return answer.items


@pytest.mark.parametrize("family", SYNTAXES)
@pytest.mark.parametrize(
    "outcome", [Outcome("completed", "length"), create_cancel_outcome(0.0), Outcome("failed", None, "internal_error")]
)
def test_truncated_output_keeps_its_draft_in_the_reasoning(models, family, outcome):  # noqa: F811
    model, draft = models[family], create_draft(family)
    request = model.parse_request(messages=MESSAGES, tools=TOOLS)
    output = model.generate(request, f"<think>{draft}</think>\n\n")
    for token_count in range(2, len(output.token_ids) + 1):
        items = parse_stored_output(model, request, output.token_ids[:token_count], outcome)
        expected = "".join(output.texts[1:token_count]).partition("</think>")[0]
        assert [(item.kind, item.get_text()) for item in items] == [("reasoning", expected)], token_count
    assert parse_stored_output(model, request, output.token_ids, COMPLETED)[1].kind == "call"


@pytest.mark.parametrize("fields", [{"stop": "</think>"}, {"stop": "No"}, {"max_tokens": 80}])
def test_reference_and_stored_output_agree_on_a_truncated_draft(models, fields):  # noqa: F811
    model = models["qwen"]
    request = model.parse_request(messages=MESSAGES, tools=TOOLS, **fields)
    output = model.generate(request, f"<think>{create_draft('qwen')}{' Hm.' * 9}</think>\n\nNo.")
    items = output.parse_output(request.presentation.syntax)[0].items
    assert [item.kind for item in items] == ["reasoning"] and "</tool_call>" in items[0].get_text()
    assert parse_stored_output(model, request, output.token_ids, Outcome("completed", output.finish_reason)) == items


def test_answer_of_an_earlier_release_keeps_the_call_that_it_streamed(models):  # noqa: F811
    model = models["qwen"]
    request = model.parse_request(messages=MESSAGES, tools=TOOLS)
    token_ids = model.generate(request, f"<think>{create_draft('qwen')}").token_ids
    syntax = msgspec.structs.replace(request.presentation.syntax, rejects_truncated_drafts=False)
    assert parse_stored_output(model, request, token_ids, Outcome("completed", "length"), syntax)[1].kind == "call"
