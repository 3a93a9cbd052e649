"""Renders a model's Jinja chat template, in the environment that the transformers library gives it."""

import json
import time
from datetime import UTC, datetime
from typing import Any, NoReturn

from jinja2 import TemplateError, meta, nodes
from jinja2.ext import Extension
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from stagewire.errors import UsageError
from stagewire.model.chat import InputError, JsonObject
from stagewire.model.llama.files import TEMPLATE_FILES, ModelFiles
from stagewire.model.llama.tokenizer_config import get_special_tokens, read_tokenizer_config

_DAY_S = 86_400
_RESERVED_VARIABLES = {"messages", "tools", "add_generation_prompt", "strftime_now", "raise_exception"}


class _GenerationTag(Extension):  # type: ignore[misc]
    """`{% generation %}` marks the assistant's text for training. It renders as its body."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> list[nodes.Node]:
        next(parser.stream)
        return list(parser.parse_statements(("name:endgeneration",), drop_needle=True))


def _raise_exception(message: str) -> NoReturn:
    raise TemplateError(message)


def _format_json(value: object, ensure_ascii: bool = False, **options: Any) -> str:
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)


_ENVIRONMENT = ImmutableSandboxedEnvironment(
    trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, "jinja2.ext.loopcontrols"]
)
_ENVIRONMENT.filters["tojson"] = _format_json
_ENVIRONMENT.globals["raise_exception"] = _raise_exception


class ChatTemplate:
    def __init__(self, source: str, special_tokens: dict[str, str]) -> None:
        self.source = source
        self._special_tokens = special_tokens
        self._template = _ENVIRONMENT.from_string(source)
        self.variable_names: set[str] = meta.find_undeclared_variables(_ENVIRONMENT.parse(source))

    def render_chat(
        self,
        messages: list[JsonObject],
        tools: list[JsonObject] | None = None,
        variables: JsonObject | None = None,
        created_at: float | None = None,
    ) -> str:
        """The template's current time is midnight UTC on the day of `created_at`, on every node."""
        variables = variables or {}
        if reserved_names := variables.keys() & {*_RESERVED_VARIABLES, *self._special_tokens}:
            raise InputError("chat_template_kwargs", f"the variable {min(reserved_names)!r} is reserved")
        date = datetime.fromtimestamp((time.time() if created_at is None else created_at) // _DAY_S * _DAY_S, UTC)
        context = {"messages": messages, "tools": tools, "documents": None, "add_generation_prompt": True}
        try:
            return str(self._template.render(context | self._special_tokens | variables, strftime_now=date.strftime))
        except Exception as error:  # An expression in the template can raise any type.
            raise InputError("messages", f"the chat template rejects it: {error}") from error

    def probe_chat(self, messages: list[JsonObject], tools: list[JsonObject] | None = None) -> str:
        """Return the rendered chat, or an empty string if the template rejects it."""
        try:
            return self.render_chat(messages, tools)
        except InputError:
            return ""


def load_chat_templates(files: ModelFiles) -> dict[str, ChatTemplate]:
    """Return the templates named `default` and `tool_use` that the model has."""
    config = read_tokenizer_config(files)
    try:
        paths = {name: path for name, file_name in TEMPLATE_FILES.items() if (path := files.find_file(file_name))}
        sources: Any = {name: path.read_text(encoding="utf-8-sig") for name, path in paths.items()}
        sources = sources or config.get("chat_template") or {}
        if isinstance(sources, str):
            sources = {"default": sources}
        elif isinstance(sources, list):
            sources = {entry["name"]: entry["template"] for entry in sources}
        special_tokens = get_special_tokens(config)
        return {name: ChatTemplate(sources[name], special_tokens) for name in TEMPLATE_FILES if name in sources}
    except (OSError, UnicodeError, TemplateError, KeyError, TypeError) as error:
        raise UsageError(f"cannot load the chat template of the model {files.name!r}: {error}") from error
