"""The detokenizer releases a withheld U+FFFD with the next token, which may be a marker."""

import pytest

from stagewire.model.chat import Marker, OutputSyntax
from stagewire.model.output_parser import OutputParser


@pytest.mark.parametrize(
    ("field", "marker_text"), [("call_start", "<tool_call>"), ("call_start", ""), ("reasoning_start", "")]
)
def test_content_may_end_with_a_replacement_character_before_a_marker(field, marker_text):
    parser = OutputParser(OutputSyntax(**{field: Marker(2, marker_text)}))
    for token_id, text in enumerate(["a", "", "\ufffd" + marker_text]):
        parser.parse_token(token_id, text)
    parser.parse_ending("")
    assert [(item.kind, item.get_text()) for item in parser.items] == [("content", "a\ufffd")]
    assert parser.content_token_indexes == [0, 1]
