"""The models that an entry node serves."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.membership import MemberRecord
from stagewire.model.backends import create_backend
from stagewire.model.interface import ModelBackend, Tokenizer
from stagewire.placement.advertisement import parse_advertisement


@dataclass(frozen=True, slots=True, eq=False)
class ServedModel:
    backend: ModelBackend
    tokenizer: Tokenizer
    config: Config  # Its `model` section describes this model.

    @classmethod
    def load(cls, config: Config, backend: ModelBackend | None = None) -> Self:
        backend = backend or create_backend(config.model)
        return cls(backend, backend.load_tokenizer(), config)

    @property
    def ids(self) -> tuple[str, ...]:
        """The model's ids in the HTTP API."""
        return self.backend.model_id, *self.config.model.aliases


def load_models(config: Config, backend: ModelBackend) -> list[ServedModel]:
    """Return the model of `backend`, then that of `config.previous_model`, if any. Raises `UsageError`."""
    models = [ServedModel.load(config, backend)]
    if config.previous_model is not None:
        models.append(ServedModel.load(replace(config, model=config.previous_model, previous_model=None)))
        if models[1].backend.fingerprint == backend.fingerprint:
            raise UsageError(
                f"[model] and [previous_model] have the same fingerprint, {backend.fingerprint}: "
                "remove [previous_model], and use model.aliases for a further id"
            )
    return models


def is_model_changing(entry_records: Iterable[MemberRecord]) -> bool:
    """Return whether these entry nodes serve more than one model between them."""
    entries = filter(None, (parse_advertisement(record.tags) for record in entry_records))
    return (
        len({digest for entry in entries for digest in (entry.model_digest, entry.previous_model_digest) if digest}) > 1
    )
