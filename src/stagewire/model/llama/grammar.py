"""Builds the llguidance grammar that limits an answer to valid tool calls or to a JSON schema."""

import json
from collections.abc import Sequence

from llguidance import LLMatcher, LLParserLimits, LLTokenizer
from msgspec.structs import replace

from stagewire.model.chat import InputError, JsonObject, OutputSyntax, Tool, ToolChoice
from stagewire.model.llama.tool_syntax import ToolSyntax
from stagewire.model.output_parser import format_call_header

MAX_SCHEMA_CHARACTERS = 2**16
MAX_OBJECT_KEYS = 500  # The time to compile optional properties is quadratic, and the last stage waits for it.
_MAX_REASON_CHARACTERS = 300
# The separators of a template's `tojson`. With free whitespace, a model can fill `max_tokens` with it.
_JSON_OPTIONS = {"x-guidance": {"whitespace_flexible": False, "item_separator": ", ", "key_separator": ": "}}
_ANY_OBJECT = {"type": "object"}


def create_matcher(tokenizer: LLTokenizer, grammar: str, fuel: int | None = None) -> LLMatcher:
    """The library reports every error through `get_error`. The message then includes no output."""
    limits = LLParserLimits(initial_lexer_fuel=fuel, verbose_errors=False)
    return LLMatcher(tokenizer, grammar, log_level=0, limits=limits)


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
        if schema is not None and (reason := self._find_schema_error(schema)):
            raise InputError("response_format", reason)
        for tool in choice.tools:
            if reason := _find_size_error(tool.parameters):
                raise InputError("tools", f"in {tool.name!r}: {reason}")
        grammar = self._format_grammar(choice, schema, syntax)
        if choice.tools and self._find_error(grammar):
            tools = tuple(self._relax_tool(tool, len(choice.tools)) for tool in choice.tools)
            grammar = self._format_grammar(replace(choice, tools=tools), schema, syntax)
            if reason := self._find_error(grammar):
                raise InputError("tools", reason)
        return grammar

    def _format_grammar(self, choice: ToolChoice, schema: JsonObject | None, syntax: OutputSyntax) -> str:
        is_free_text = schema is None and not choice.is_required
        rules, answers = ["TEXT: /(?s:.+)/", r"NEWLINES: /\n{1,2}/"], []
        if schema is not None:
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
            rules.append("ANSWER: TEXT" + (rf" & ~(/[ \n]*/ ({headers}) /(?s:.*)/)" if headers else ""))
        reasoning = ""
        if syntax.reasoning_end:
            reasoning = f"TEXT? <[{syntax.reasoning_end.token_id}]> {'' if is_free_text else 'NEWLINES?'}"
        if syntax.reasoning_start:
            reasoning = f"(<[{syntax.reasoning_start.token_id}]> {reasoning})?"
        space = "" if is_free_text else '" "?'  # A SentencePiece model begins its answer with one.
        return "\n".join([f"start: {reasoning} {space} ({' | '.join(answers)})", *rules])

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
                rules += [f"header{index}: HEADER{index}", rf"HEADER{index}: /[ \n]{{0,2}}/ {header}"]
            else:
                lexemes = ["{", '"name"', ": ", f'"{tool.name}"', ", ", f'"{syntax.arguments_key}"', ": "]
                rules.append(f"header{index}: {' '.join(map(json.dumps, lexemes))}")
            rules.append(f"arguments{index}: {_format_schema(tool.parameters | _ANY_OBJECT)}")
        return rules

    def _relax_tool(self, tool: Tool, tool_count: int) -> Tool:
        """Replace an unsupported schema, unless the tool is strict. Each tool gets its share of the compiler's work."""
        fuel = LLParserLimits().initial_lexer_fuel // tool_count
        if not (reason := self._find_schema_error(tool.parameters | _ANY_OBJECT, fuel)):
            return tool
        if tool.is_strict:
            raise InputError("tools", f"in the schema of {tool.name!r}: {reason}")
        return replace(tool, parameters=_ANY_OBJECT)

    def _find_schema_error(self, schema: JsonObject, fuel: int | None = None) -> str:
        return _find_size_error(schema) or self._find_error(f"start: {_format_schema(schema)}", fuel)

    def _find_error(self, grammar: str, fuel: int | None = None) -> str:
        if self._tokenizer is None:
            return "the model's tokenizer is neither byte-level nor has a byte fallback"
        matcher = create_matcher(self._tokenizer, grammar, fuel)
        matcher.compute_bitmask()
        reason = matcher.get_error()
        return "no output satisfies it" if reason.startswith("NoExtension") else _shorten_reason(reason)


def _find_size_error(schema: JsonObject) -> str:
    if len(json.dumps(schema, ensure_ascii=False)) > MAX_SCHEMA_CHARACTERS:
        return f"the schema is longer than {MAX_SCHEMA_CHARACTERS} characters"
    if _count_widest_object(schema) > MAX_OBJECT_KEYS:
        return f"an object in the schema has more than {MAX_OBJECT_KEYS} keys"
    return ""


def _count_widest_object(value: object) -> int:
    if isinstance(value, dict):
        return max(len(value), _count_widest_object(list(value.values())))
    return max(map(_count_widest_object, value), default=0) if isinstance(value, list) else 0


def _format_schema(schema: JsonObject) -> str:
    return "%json " + json.dumps(schema | _JSON_OPTIONS, ensure_ascii=False)


def _shorten_reason(reason: str) -> str:
    """Remove the position in the grammar, and the excerpt of it, which the client has not seen."""
    return reason.partition("\n")[0].rpartition("failed to compile JSON schema: ")[2][:_MAX_REASON_CHARACTERS]
