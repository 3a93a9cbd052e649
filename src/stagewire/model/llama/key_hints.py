"""Tells the model the required keys of an object that allows other keys.

The grammar lets those come first, so a model that does not know the required keys would answer in its own. See
journal/schema-bugs.md#a-schema-changed-valid-values.
"""

import json
from collections.abc import Iterator, Sequence

from stagewire.model.chat import ChatMessage, JsonObject
from stagewire.model.llama.schema.document import list_subschemas


def list_required_keys(schema: JsonObject) -> list[str]:
    keys = schema.get("required")
    return [key for key in keys if isinstance(key, str)] if isinstance(keys, list) else []


def list_open_objects(schema: object) -> Iterator[JsonObject]:
    """Yield the subschemas that require keys and allow undeclared ones, beginning with the outermost."""
    if isinstance(schema, dict):
        if list_required_keys(schema) and schema.get("additionalProperties") is not False:
            yield schema
        schema = list_subschemas(schema)
    for item in schema if isinstance(schema, list) else ():
        yield from list_open_objects(item)


def format_key_hint(schema: JsonObject, messages: Sequence[ChatMessage]) -> str:
    """Return an instruction, or an empty string if `messages` already quote each key that the model must know."""
    objects = list(list_open_objects(schema))
    key_lists = [[json.dumps(key, ensure_ascii=False) for key in list_required_keys(item)] for item in objects]
    text = "\n".join(message.content for message in messages if message.role in ("system", "user"))
    if all(key in text for keys in key_lists for key in keys):
        return ""
    texts = list(map(", ".join, key_lists))
    opening = f"Answer in JSON, with the keys {texts.pop(0)}." if objects[0] is schema else "Answer in JSON."
    return opening + (f" Its inner objects have the keys {'; or '.join(dict.fromkeys(texts))}." if texts else "")
