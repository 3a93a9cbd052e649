"""Builds the llguidance grammar that limits an answer to valid tool calls or to a JSON schema."""

import contextlib
import functools
import json
from collections.abc import Iterator

import msgspec
from llguidance import LLTokenizer

from stagewire.model.chat import InputError, InputName, JsonObject, OutputSyntax, ResponseSchema, Tool, ToolChoice
from stagewire.model.llama.matcher import check_grammar, walk_grammar
from stagewire.model.llama.schema.compiler import SchemaCompiler
from stagewire.model.llama.schema.rules import RuleSet, SchemaError
from stagewire.model.llama.tool_syntax import GENERIC, ToolSyntax, format_header_expression

MAX_SCHEMA_CHARACTERS = 2**16
MAX_OBJECT_KEYS = 500
MAX_SCHEMA_DEPTH = 128
_MAX_REASON_CHARACTERS = 300


class GrammarSource(msgspec.Struct, frozen=True):
    schema: ResponseSchema | None
    choice: ToolChoice = ToolChoice()
    syntax: OutputSyntax = OutputSyntax()
    tool_syntax: ToolSyntax = GENERIC
    control_token_ids: tuple[int, ...] = ()  # Of `tool_syntax.control_tokens`.

    @property
    def input_name(self) -> InputName:
        return "tools" if self.schema is None else "response_format"


class GrammarBuilder:
    """Each grammar is compiled once here, so that an unsupported one is refused before the request is accepted."""

    def __init__(self, tokenizer: LLTokenizer, source: GrammarSource) -> None:
        self._tokenizer = tokenizer
        self._source = source
        self._tool_syntax = source.tool_syntax
        self._control_rules = [f"<[{token_id}]>" for token_id in source.control_token_ids]

    def build_grammar(self) -> str:
        """Raises `InputError`. A schema can end the process, so a node calls this only through `GrammarCompiler`."""
        choice, schema, syntax = self._source.choice, self._source.schema, self._source.syntax
        with _translate_schema_error(self._source.input_name):
            compiler = SchemaCompiler(rules := RuleSet(functools.partial(walk_grammar, self._tokenizer)))
            symbols, names = {}, [tool.name for tool in choice.tools if self._tool_syntax.is_marker_optional]
            if schema is not None:
                symbols["value"] = compiler.compile_schema(
                    schema.document, is_strict=schema.is_strict, competing_texts=names
                )
            symbols |= {f"arguments{index}": _compile_tool(compiler, tool) for index, tool in enumerate(choice.tools)}
            lines = [self._format_grammar(choice, schema, syntax), *(": ".join(item) for item in symbols.items())]
            grammar = "\n".join([*lines, *rules.list_definitions(" ".join(symbols.values()))])
            check_grammar(self._tokenizer, grammar)
        return grammar

    def _format_grammar(self, choice: ToolChoice, schema: ResponseSchema | None, syntax: OutputSyntax) -> str:
        """The result refers to the rules `value` and `arguments0`, `arguments1` and so on."""
        is_free_text = schema is None and not choice.is_required
        rules, answers = ["TEXT: /(?s:.+)/", r"NEWLINES: /\n{1,2}/"], []
        if schema is not None:
            answers.append("value")
        if choice.tools:
            rules += self._list_call_rules(choice, is_free_text)
            if self._control_rules:
                answers.append(f"{'ANSWER? ' if is_free_text else ''}{self._control_rules[0]} calls")
            if self._tool_syntax.is_marker_optional:
                answers.append("calls")
        if is_free_text:
            answers.append("ANSWER?")
            headers = syntax.call_names and format_header_expression(syntax.call_names)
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
                header = f'{format_header_expression([tool.name])} " "?'
                rules += [f"header{index}: HEADER{index}", rf"HEADER{index}: /[ \n]{{0,2}}/ {header}"]
            else:
                # The last lexeme is longer than a value's key, so the lexer selects it, and only a call can continue.
                lexemes = ["{", '"name"', ": ", f'"{tool.name}"', ", ", f'"{syntax.arguments_key}": ']
                rules.append(f"header{index}: {' '.join(map(json.dumps, lexemes))}")
        return rules


def check_schema_sizes(source: GrammarSource) -> None:
    """Check the limits that need no compilation. Raises `InputError`."""
    with _translate_schema_error("response_format"):
        _check_size(source.schema.document if source.schema else {})
    for tool in source.choice.tools:
        with _translate_schema_error("tools", tool):
            _check_size(tool.parameters)


@contextlib.contextmanager
def _translate_schema_error(input_name: InputName, tool: Tool | None = None) -> Iterator[None]:
    try:
        yield
    except SchemaError as error:
        reason = f"in the schema of {tool.name!r}: {error}" if tool else str(error)
        raise InputError(input_name, reason[:_MAX_REASON_CHARACTERS]) from None


def _compile_tool(compiler: SchemaCompiler, tool: Tool) -> str:
    with _translate_schema_error("tools", tool):
        return compiler.compile_schema(tool.parameters | {"type": "object"}, is_strict=tool.is_strict, is_object=True)


def _check_size(schema: JsonObject) -> None:
    _check_shape(schema, MAX_SCHEMA_DEPTH)
    if len(json.dumps(schema, ensure_ascii=False)) > MAX_SCHEMA_CHARACTERS:
        raise SchemaError(f"the schema is longer than {MAX_SCHEMA_CHARACTERS} characters")


def _check_shape(value: object, remaining_depth: int) -> None:
    if remaining_depth < 0:
        raise SchemaError(f"the schema is nested deeper than {MAX_SCHEMA_DEPTH} levels")
    if isinstance(value, dict) and len(value) > MAX_OBJECT_KEYS:
        raise SchemaError(f"an object in the schema has more than {MAX_OBJECT_KEYS} keys")
    for item in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        _check_shape(item, remaining_depth - 1)
