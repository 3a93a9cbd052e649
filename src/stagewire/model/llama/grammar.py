"""Builds the llguidance grammar that limits an answer to valid tool calls or to a JSON schema."""

import contextlib
import functools
import json
from collections.abc import Iterator

import msgspec
from llguidance import LLTokenizer

from stagewire.model.chat import InputError, InputName, JsonObject, OutputSyntax, ResponseSchema, Tool, ToolChoice
from stagewire.model.llama.answer_rules import AnswerRules, format_marker
from stagewire.model.llama.matcher import check_grammar, walk_grammar
from stagewire.model.llama.output_matcher import format_header
from stagewire.model.llama.schema.compiler import SchemaCompiler
from stagewire.model.llama.schema.rules import RuleSet, SchemaError
from stagewire.model.llama.schema.tagged_compiler import TaggedCompiler
from stagewire.model.llama.tool_syntax import GENERIC, ToolSyntax

MAX_SCHEMA_CHARACTERS = 2**16
MAX_OBJECT_KEYS = 500
MAX_SCHEMA_DEPTH = 128
_MAX_REASON_CHARACTERS = 300


class GrammarSource(msgspec.Struct, frozen=True):
    schema: ResponseSchema | None
    choice: ToolChoice = ToolChoice()
    syntax: OutputSyntax = OutputSyntax()
    tool_syntax: ToolSyntax = GENERIC

    @property
    def input_name(self) -> InputName:
        return "tools" if self.schema is None else "response_format"


class GrammarBuilder:
    """Each grammar is compiled once here, so that an unsupported one is refused before the request is accepted."""

    def __init__(self, tokenizer: LLTokenizer, markup_ids: list[int], source: GrammarSource) -> None:
        """`markup_ids` are the control tokens that have text."""
        self._tokenizer = tokenizer
        self._markup_ids = markup_ids
        self._source = source

    def build_grammar(self) -> str:
        """Raises `InputError`. A schema can end the process, so a node calls this only through `GrammarCompiler`."""
        choice, schema, tool_syntax = self._source.choice, self._source.schema, self._source.tool_syntax
        syntax = self._source.syntax
        answer_rules = AnswerRules(self._tokenizer, choice, syntax, tool_syntax, schema is not None)
        with _translate_schema_error(self._source.input_name):
            compiler = SchemaCompiler(rules := RuleSet(functools.partial(walk_grammar, self._tokenizer)))
            symbols, names = {}, [tool.name for tool in choice.tools if tool_syntax.is_marker_optional]
            if schema is not None:
                symbols["value"] = compiler.compile_schema(
                    schema.document, is_strict=schema.is_strict, competing_texts=names
                )
            if tag_format := syntax.tag_format:
                markers = list(map(format_marker, (*syntax.argument_markers, syntax.call_end)))
                compiler = TaggedCompiler(rules, tag_format, markers)
            for index, tool in enumerate(choice.tools):
                symbols[f"arguments{index}"] = _compile_tool(compiler, tool, syntax)
            value_end_ids = [marker.token_id for marker in syntax.argument_markers[-1:]]  # It always ends a value.
            markup_ids = [token_id for token_id in self._markup_ids if token_id not in value_end_ids]
            header = format_header(markup_ids, bool(value_end_ids and choice.tools))
            lines = [header, *answer_rules.list_rules(), *(": ".join(item) for item in symbols.items())]
            grammar = "\n".join([*lines, *rules.list_definitions(" ".join(symbols.values()))])
            check_grammar(self._tokenizer, grammar)
        return grammar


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


def _compile_tool(compiler: SchemaCompiler, tool: Tool, syntax: OutputSyntax) -> str:
    schema = tool.parameters | {"type": "object"}
    with _translate_schema_error("tools", tool):
        if isinstance(compiler, TaggedCompiler):
            return compiler.compile_arguments(schema, tool.is_strict, syntax.argument_types[tool.name])
        return compiler.compile_schema(schema, is_strict=tool.is_strict, is_object=True)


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
