"""Builds the llguidance grammar that limits an answer to valid tool calls or to a JSON schema."""

import json
from collections.abc import Sequence

from llguidance import LLMatcher, LLParserLimits, LLTokenizer

from stagewire.model.chat import InputError, InputName, JsonObject, OutputSyntax, Tool, ToolChoice
from stagewire.model.llama.tool_syntax import ToolSyntax
from stagewire.model.output_parser import format_call_header

MAX_SCHEMA_CHARACTERS = 2**16
_MAX_REASON_CHARACTERS = 300
# The separators of a template's `tojson`. With free whitespace, a model can fill `max_tokens` with it.
_JSON_OPTIONS = {"x-guidance": {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}}
_ANY_OBJECT = {"type": "object"}


def create_matcher(tokenizer: LLTokenizer, grammar: str) -> LLMatcher:
    """The library reports every error through `get_error`. The message then includes no output."""
    return LLMatcher(tokenizer, grammar, log_level=0, limits=LLParserLimits(verbose_errors=False))


class GrammarBuilder:
    """Each grammar is compiled once here, so that an unsupported one is refused before the request is accepted."""

    def __init__(self, tokenizer: LLTokenizer | None, tool_syntax: ToolSyntax, token_ids: Sequence[int]) -> None:
        """`token_ids` are those of `tool_syntax.control_tokens`."""
        self._tokenizer = tokenizer
        self._tool_syntax = tool_syntax
        self._control_rules = [f"<[{token_id}]>" for token_id in token_ids]

    def build_grammar(self, choice: ToolChoice, schema: JsonObject | None, syntax: OutputSyntax) -> str:
        if choice.is_required:
            schema = None
        is_free_text = schema is None and not choice.is_required
        rules, answers = ["TEXT: /(?s:.+)/", r"NEWLINES: /\n{1,2}/"], []
        if schema is not None:
            self._check_schema(schema, "response_format", "the schema")
            rules.append(f"value: {_format_schema(schema)}")
            answers.append("value")
        if choice.tools:
            rules += self._list_call_rules(choice, is_free_text)
            if self._control_rules:
                answers.append(f"{'ANSWER? ' if is_free_text else ''}{self._control_rules[0]} calls")
            if self._tool_syntax.is_marker_optional:
                answers.append("calls")
        if is_free_text:
            answers.append("ANSWER?")
            headers = " | ".join(map(json.dumps, syntax.call_headers))
            rules.append("ANSWER: TEXT" + (rf" & ~(/\n*/ ({headers}) /(?s:.*)/)" if headers else ""))
        reasoning = ""
        if syntax.reasoning_end:
            reasoning = f"TEXT? <[{syntax.reasoning_end.token_id}]> {'' if is_free_text else 'NEWLINES?'}"
        if syntax.reasoning_start:
            reasoning = f"(<[{syntax.reasoning_start.token_id}]> {reasoning})?"
        grammar = "\n".join([f"start: {reasoning} ({' | '.join(answers)})", *rules])
        if reason := self._find_error(grammar):
            raise InputError("tools" if choice.tools else "response_format", f"the grammar is not supported: {reason}")
        return grammar

    def _list_call_rules(self, choice: ToolChoice, is_free_text: bool) -> list[str]:
        syntax = self._tool_syntax
        further_calls = f"({syntax.next_rule})*" if syntax.next_rule and choice.is_parallel else ""
        calls = f"calls: {syntax.first_rule} {further_calls} {syntax.last_rule}".format(*self._control_rules)
        alternatives = " | ".join(f"header{index} arguments{index}" for index in range(len(choice.tools)))
        rules = [calls, f"call: ({alternatives}) {syntax.call_ending}"]
        for index, tool in enumerate(choice.tools):
            # The lexer never backtracks, so a header must be split in the same way as the answers that it competes
            # with: like them, it is one lexeme beside free text, and one lexeme per JSON token beside a JSON value.
            if is_free_text and syntax.is_marker_optional:
                header = json.dumps(format_call_header(tool.name, syntax.arguments_key))
                rules += [f"header{index}: HEADER{index}", rf"HEADER{index}: /\n{{0,2}}/ {header}"]
            else:
                lexemes = ["{", '"name"', ": ", f'"{tool.name}"', ", ", f'"{syntax.arguments_key}"', ": "]
                rules.append(f"header{index}: {' '.join(map(json.dumps, lexemes))}")
            rules.append(f"arguments{index}: {_format_schema(self._select_schema(tool))}")
        return rules

    def _select_schema(self, tool: Tool) -> JsonObject:
        schema = tool.parameters | _ANY_OBJECT
        try:
            self._check_schema(schema, "tools", f"the schema of {tool.name!r}")
        except InputError:
            if tool.is_strict:
                raise
            return _ANY_OBJECT
        return schema

    def _check_schema(self, schema: JsonObject, name: InputName, description: str) -> None:
        if len(json.dumps(schema, ensure_ascii=False)) > MAX_SCHEMA_CHARACTERS:
            raise InputError(name, f"{description} is longer than {MAX_SCHEMA_CHARACTERS} characters")
        if reason := LLMatcher.validate_grammar(f"start: {_format_schema(schema)}", self._tokenizer):
            raise InputError(name, f"{description} is not supported: {_shorten_reason(reason)}")

    def _find_error(self, grammar: str) -> str:
        if self._tokenizer is None:
            return "the model's tokenizer is neither byte-level nor has a byte fallback"
        matcher = create_matcher(self._tokenizer, grammar)
        matcher.compute_bitmask()
        return _shorten_reason(matcher.get_error())


def _format_schema(schema: JsonObject) -> str:
    return "%json " + json.dumps(schema | _JSON_OPTIONS, ensure_ascii=False)


def _shorten_reason(reason: str) -> str:
    """Remove the position in the grammar, and the excerpt of it, which the client has not seen."""
    return reason.partition("\n")[0].rpartition("failed to compile JSON schema: ")[2][:_MAX_REASON_CHARACTERS]
