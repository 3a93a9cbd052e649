from types import SimpleNamespace

import pytest
from hypothesis import given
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


def test_stop_string_counts_only_after_min_tokens():
    sampling = SamplingParams(9, stop=("b", "cde"), stop_start_index=2)
    output = OutputText(SimpleNamespace(decode_token=["ab", "cd", "e"].__getitem__), sampling)
    for token_id in range(3):
        assert not output.is_stopped
        output.append_token(token_id)
    assert (output.texts, output.is_stopped) == (["ab", "", ""], True)


@pytest.mark.parametrize(
    ("max_tokens", "stop", "expected"),
    [(1, (), (["a\ufffd"], "")), (9, (), ([""], "a\ufffd")), (9, ("\ufffd",), ([""], "a"))],
)
def test_text_that_the_detokenizer_withholds_is_flushed(max_tokens, stop, expected):
    detokenizer = SimpleNamespace(decode_token=lambda token_id: "", get_pending_text=lambda: "a\ufffd")
    output = OutputText(detokenizer, SamplingParams(max_tokens, stop=stop))
    output.append_token(0)
    assert (output.texts, output.get_held_text()) == expected


def test_detokenizer_exception_ends_the_output_with_an_error():
    output = OutputText(SimpleNamespace(decode_token=["a"].__getitem__), SamplingParams(9))
    for token_id in (0, 1, 0):
        output.append_token(token_id)
    assert (output.texts, output.is_stopped) == (["a", "", ""], True)
    assert output.error_message == "The detokenizer raised IndexError at token 1."


@pytest.mark.parametrize(
    ("stop", "expected"),
    [("<s>", ("ab", True)), ("b<s>c", ("a", True)), ("<s>x", ("abcd", False)), ("b<s>cde", ("abcd", False))],
)
def test_stop_string_matches_a_special_token_that_has_no_text(stop, expected):
    sampling = SamplingParams(9, stop=(stop,), stop_tokens=((1, "<s>"),))
    output = OutputText(SimpleNamespace(decode_token=["ab", "", "cd"].__getitem__), sampling)
    for token_id in range(3):
        output.append_token(token_id)
    assert ("".join(output.texts) + output.get_held_text(), output.is_stopped) == expected
