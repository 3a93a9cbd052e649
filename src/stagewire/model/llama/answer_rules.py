"""The Lark rules around a request's schemas: free text, the reasoning, and the markup of calls.

Free text excludes nothing. Only a marker or a header, which the model chooses, makes the grammar constrain a call.
"""

import itertools
import json
from collections.abc import Iterable

from llguidance import LLTokenizer

from stagewire.model.call_text import ARGUMENTS_KEYS, HEADER_OPENINGS, PUNCTUATION
from stagewire.model.chat import Marker, OutputSyntax, ToolChoice
from stagewire.model.llama.output_matcher import TRAILING_CHARACTERS
from stagewire.model.llama.schema.rules import join_alternatives
from stagewire.model.llama.tool_syntax import ToolSyntax

_WHITESPACE = r"/[ \t\n]*/"
_TERMINALS = [
    "TEXT: /(?s:.+)/",
    r"SPACE: /[ \n]{1,3}/",  # Where no text is allowed, a model could fill `max_tokens` with unlimited whitespace.
    rf"LINE_START: /((?s:.*)\n)?[ \t{PUNCTUATION}]*/",
    r"BLANK: /[ \n]+/",
    # Where the answer has no text, masking the model's text after a call would force a further call. So the output ends
    # a few tokens into that text, which the parser discards. No header in `TAIL` has a longer prefix than `GAP`.
    "TAIL: /(?s:.{1,32})/",
    rf"GAP: /[ \t\n{PUNCTUATION}]{{1,32}}/",
    r"CALL_END: /[ \t\n]{0,9}\}/",
    # The token that closes the last call may have further characters. `OutputMatcher` ends the output after it.
    f"TRAILER: {join_alternatives(map(json.dumps, TRAILING_CHARACTERS))}{{1,32}}",
]


class AnswerRules:
    """The rules refer to `value`, and to `arguments0`, `arguments1` and so on for the tools.

    The lexer is greedy and never backtracks. So a header that competes with text is one lazy lexeme, which includes
    that text. One that competes with a JSON value is split into lexemes like that value.
    """

    def __init__(
        self,
        tokenizer: LLTokenizer,
        choice: ToolChoice,
        syntax: OutputSyntax,
        tool_syntax: ToolSyntax,
        has_value: bool,
    ) -> None:
        self._tokenizer = tokenizer
        self._choice, self._syntax, self._tool_syntax = choice, syntax, tool_syntax
        self._has_value = has_value
        self._is_free = not (has_value or choice.is_required)
        self._call_start = format_marker(syntax.call_start)
        self._has_reasoning = syntax.reasoning_end is not None

    def list_rules(self) -> list[str]:
        if not self._choice.tools and not self._has_reasoning:
            return ['start: " "? value " "?']  # A SentencePiece model begins its answer with a space.
        rules = {"start": self._format_start(), **self._define_text()}
        if self._choice.tools:
            rules |= self._define_calls()
        return [*(f"{name}: {body}" for name, body in rules.items()), *_TERMINALS]

    def _format_start(self) -> str:
        choice, syntax = self._choice, self._syntax
        if is_free := self._is_free:
            answer = "text (call after_call)?"
        else:
            answers = ['value " "?'] * self._has_value + ["first_call after_call"] * bool(choice.tools)
            answer = f"SPACE? {join_alternatives(answers)}"
        if not self._has_reasoning:
            return answer
        # Without its closing marker, the reasoning must have a draft, which is then the answer.
        endings = [f"{format_marker(syntax.reasoning_end)} {answer}"]
        endings += ['""'] if is_free else ["draft reasoning"] * bool(choice.tools)
        reasoned_answer = f"reasoning {join_alternatives(endings)}"
        if syntax.reasoning_start is None:
            return reasoned_answer
        return (
            f"{'BLANK' if is_free else 'SPACE'}? {format_marker(syntax.reasoning_start)} {reasoned_answer} | {answer}"
        )

    def _define_text(self) -> dict[str, str]:
        """A regular expression matches no control token. Each marker is a lexeme of its own, so that none overlap."""
        syntax, tokenizer = self._syntax, self._tokenizer
        markers = syntax.list_markers()
        excluded_ids = {*tokenizer.eos_tokens, *(marker.token_id for marker in markers)}
        control_ids = filter(tokenizer.is_special_token, range(tokenizer.vocab_size))
        ranges = ",".join(_list_ranges(token_id for token_id in control_ids if token_id not in excluded_ids))

        def format_item(text: str, endings: list[Marker | None], *others: str) -> str:
            tokens = [format_marker(marker) for marker in markers if marker not in endings]
            return join_alternatives([text, *[f"<[{ranges}]>"] * bool(ranges), *tokens, *others])

        rules = {
            "text": format_item("TEXT", [syntax.call_start]) + "*",
            "tail": format_item("TAIL", [syntax.call_start]),
        }
        if self._has_reasoning and syntax.tag_format == "arg_key":
            # A control token may end this header, so it is no lazy lexeme. The text after a marker excludes it.
            rules["QUOTATION"] = (
                rf"TEXT & ~({_WHITESPACE} {join_alternatives(map(json.dumps, syntax.call_names))} /([\n<](?s:.*))?/)"
            )
            endings, marker = [syntax.reasoning_end, syntax.call_start], self._call_start
            item = format_item("TEXT", endings, f"{marker}+ {format_item('QUOTATION', endings)}", f"{marker}* draft")
            rules["reasoning"] = f"{item}* {marker}*"
        elif self._has_reasoning:
            rules["reasoning"] = (
                format_item("TEXT", [syntax.reasoning_end], *["draft"] * bool(self._choice.tools)) + "*"
            )
        return rules

    def _define_calls(self) -> dict[str, str]:
        """`call` follows free text, `first_call` is the whole start of an answer, and `draft` is in the reasoning."""
        rules = {"object": self._format_object("header{}")}
        for index, tool in enumerate(self._choice.tools):
            # The last lexeme is longer than a value's key, so the lexer selects it, and only a call can continue.
            lexemes = ["{", '"name"', ": ", f'"{tool.name}"', ", ", f'"{self._tool_syntax.arguments_key}": ']
            if self._syntax.tag_format:
                lexemes = [self._tool_syntax.format_header(tool.name).rstrip()]
            rules[f"header{index}"] = " ".join(map(json.dumps, lexemes))
        if self._tool_syntax.is_marker_optional:
            return rules | self._define_line_calls()
        return rules | (self._define_list_calls() if self._tool_syntax.is_list else self._define_enclosed_calls())

    def _define_line_calls(self) -> dict[str, str]:
        marker, indexes = self._call_start, range(len(self._choice.tools))
        rules = self._define_text_headers("LINE_START")
        rules |= {f"next_header{index}[lazy]": f"GAP? HEADER{index}" for index in indexes if not self._is_free}
        header = "text_header" if self._is_free else "next_header"
        rules["draft"] = self._format_object('text_header{} " "?')
        rules["call"] = "draft" if self._is_free else self._format_object('next_header{} " "?')
        rules["first_call"] = "object"
        if marker:
            rules |= {f"MARKED_HEADER{index}": f"SPACE? HEADER{index}" for index in indexes}
            rules["call"] += f" | {marker} " + self._format_object('MARKED_HEADER{} " "?')
            rules["first_call"] += f" | {marker} SPACE? object"
        openings = [*(f"{header}{index}" for index in indexes), *filter(None, [marker])]
        return rules | {"after_call": self._format_continuation(openings)}

    def _define_enclosed_calls(self) -> dict[str, str]:
        ending = "" if self._syntax.tag_format else f"SPACE? {format_marker(self._syntax.call_end)}"
        return {
            "call": f"{self._call_start} SPACE? object {ending}",
            "first_call": "call",
            "after_call": self._format_continuation([self._call_start]),
            **self._define_draft(_WHITESPACE, ending),
        }

    def _define_list_calls(self) -> dict[str, str]:
        ending = '(SPACE? "," SPACE? object)* SPACE? "]"'
        rules = self._define_draft(f'{_WHITESPACE} "[" {_WHITESPACE}', ending)
        rules["opening"] = rules["first_opening"] = f'{self._call_start} SPACE? "["'
        openings = [self._call_start]
        if texts := self._tool_syntax.list_openings:
            rules["OPENING"] = join_alternatives(map(json.dumps, texts))
            rules |= {"text_opening[lazy]": "TEXT? OPENING", "next_opening[lazy]": "GAP? OPENING"}
            openings.append("text_opening" if self._is_free else "next_opening")
            rules["opening"] += f" | {openings[-1]}"
            rules["first_opening"] += " | OPENING"
            if self._has_reasoning:
                rules["draft"] += f" | text_opening SPACE? object {ending}"
        continuation = self._format_continuation(openings)
        if not self._choice.is_parallel:
            ending, continuation = "", f'SPACE? ("]" {continuation} | "," TRAILER?)'
        calls = {"call": f"opening SPACE? object {ending}", "first_call": f"first_opening SPACE? object {ending}"}
        return rules | calls | {"after_call": continuation}

    def _define_draft(self, opening: str, ending: str) -> dict[str, str]:
        """In the reasoning, a marker begins a call only if a header follows it."""
        if not self._has_reasoning:
            return {}
        call = self._format_object('text_header{} " "?')
        return self._define_text_headers(opening) | {"draft": f"{self._call_start} {call} {ending}"}

    def _define_text_headers(self, prefix: str) -> dict[str, str]:
        rules = {}
        for index, tool in enumerate(self._choice.tools):
            header = json.dumps(self._tool_syntax.format_header(tool.name).rstrip())
            rules[f"HEADER{index}"] = header if self._syntax.tag_format else _format_header_expression(tool.name)
            rules[f"TEXT_HEADER{index}"] = f"{prefix} HEADER{index}"
            rules[f"text_header{index}" + "[lazy]" * (self._syntax.tag_format != "arg_key")] = f"TEXT_HEADER{index}"
        return rules

    def _format_continuation(self, openings: list[str]) -> str:
        """Masking a call beyond the limit would garble it into content, so the output ends with one of `openings`."""
        if self._choice.is_parallel:
            return "text (call text)*" if self._is_free else "(GAP? call)* tail?"
        return f"text {join_alternatives(openings)}?" if self._is_free else "TRAILER?"

    def _format_object(self, header: str) -> str:
        """`header` has a placeholder for the index of a tool."""
        calls = (f"{header.format(index)} arguments{index}" for index in range(len(self._choice.tools)))
        if self._syntax.tag_format:  # The rule of the arguments has their closing tag.
            is_end_optional = self._tool_syntax.is_marker_optional
            return join_alternatives(calls) + f" (SPACE? {format_marker(self._syntax.call_end)})?" * is_end_optional
        length = self._tool_syntax.call_id_length
        call_id = "" if length is None else rf'/, "id": "[a-zA-Z0-9]{{{length}}}"/?'
        return f"{join_alternatives(calls)} {call_id} CALL_END"


def format_marker(marker: Marker | None) -> str:
    return f"<[{marker.token_id}]>" if marker else ""


def _list_ranges(token_ids: Iterable[int]) -> Iterable[str]:
    for _, group in itertools.groupby(enumerate(token_ids), lambda pair: pair[1] - pair[0]):
        run = [token_id for _, token_id in group]
        yield f"{run[0]}-{run[-1]}"


def _format_header_expression(name: str) -> str:
    """Return a terminal for each spelling of a header that `CallFormat` recognizes."""

    def join_tokens(tokens: Iterable[str]) -> str:
        return f" {_WHITESPACE} ".join(tokens)

    openings = join_alternatives(join_tokens(map(json.dumps, opening)) for opening in HEADER_OPENINGS)
    keys = join_alternatives(map(json.dumps, ARGUMENTS_KEYS))
    return join_tokens([openings, json.dumps('"name"'), '":"', json.dumps(f'"{name}"'), '","', keys, '":"'])
