from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stagewire.model.interface import SamplingParams
from stagewire.model.output_text import OutputText


def append_pieces(pieces, stop, max_tokens):
    tokenizer = SimpleNamespace(create_detokenizer=lambda: SimpleNamespace(decode_token=pieces.__getitem__))
    output = OutputText(tokenizer.create_detokenizer(), SamplingParams(max_tokens, stop=tuple(stop)))
    for token_id in range(len(pieces)):
        output.append_token(token_id)
    return output


@pytest.mark.parametrize(
    ("stop", "max_tokens", "expected"),
    [
        ([], 9, (["ab", "cd", "ef"], "", False)),
        (["bcde"], 9, (["a", "", ""], "", True)),
        (["bx"], 9, (["a", "bcd", "ef"], "", False)),
        (["fg"], 9, (["ab", "cd", "e"], "f", False)),
        (["fg"], 3, (["ab", "cd", "ef"], "", False)),
        (["d", "bc"], 9, (["a", "", ""], "", True)),
    ],
)
def test_stop_prefix_is_held_back(stop, max_tokens, expected):
    output = append_pieces(["ab", "cd", "ef"], stop, max_tokens)
    assert (output.texts, output.get_held_text(), output.is_stopped) == expected


@settings(deadline=None)
@given(
    st.lists(st.text("ab波", max_size=3), max_size=12), st.lists(st.text("ab波", min_size=1, max_size=5), max_size=3)
)
def test_incremental_text_equals_a_search_of_the_whole_text(pieces, stop):
    expected_text = ""
    for piece in pieces:
        expected_text += piece
        if indexes := [expected_text.index(string) for string in stop if string in expected_text]:
            expected_text = expected_text[: min(indexes)]
            break
    output = append_pieces(pieces, stop, max_tokens=12)
    assert "".join(output.texts) + output.get_held_text() == expected_text
