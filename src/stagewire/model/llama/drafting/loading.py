"""Loads the draft model once stage 0 is ready, so that no failure or delay of it concerns the stage."""

import contextlib
import itertools
import time
import weakref
from collections.abc import Callable
from typing import Any

import msgspec

from stagewire.errors import UsageError
from stagewire.model.llama.drafting.draft_model import DraftModel
from stagewire.model.llama.drafting.drafter import LlamaDrafter
from stagewire.model.llama.files import TOKENIZER_FILE, ModelFiles, read_json_file, require_file
from stagewire.model.llama.load_monitor import (
    LoadMonitor,
    LoadSupersededError,
    current_monitor,
    start_thread,
    write_event,
)
from stagewire.model.llama.stage import LlamaStage

RETRY_DELAYS_S = (10.0, 60.0, 600.0)  # The last one repeats.


class VocabularyMismatchError(UsageError):
    pass


class _AddedToken(msgspec.Struct):
    id: int


class _TokenizerModel(msgspec.Struct):
    vocab: dict[str, int] | list[tuple[str, Any]]  # A list is in the order of the ids.


class _TokenizerDocument(msgspec.Struct):
    model: _TokenizerModel
    added_tokens: list[_AddedToken] = []


def start_drafter(stage: LlamaStage, load_model: Callable[[], DraftModel]) -> None:
    """Set `stage.drafter` once it has loaded. The load and the drafter end with the stage."""
    monitor, activity, stage_reference = LoadMonitor(), stage.activity, weakref.ref(stage)
    weakref.finalize(stage, monitor.superseded.set)

    def load_drafter() -> None:
        current_monitor.set(monitor)
        with contextlib.suppress(LoadSupersededError):
            if (model := _load_with_retries(load_model)) and (owner := stage_reference()):
                owner.drafter = drafter = LlamaDrafter(model, activity)
                weakref.finalize(owner, drafter.stop)

    start_thread(load_drafter)


def _load_with_retries(load_model: Callable[[], DraftModel]) -> DraftModel | None:
    for delay_s in itertools.chain(RETRY_DELAYS_S, itertools.repeat(RETRY_DELAYS_S[-1])):
        started_at = time.monotonic()
        try:
            model = load_model()
        except LoadSupersededError:
            raise
        except Exception as error:
            write_event("draft_model_failed", detail=f"model.draft is not used: {error}")
            if isinstance(error, VocabularyMismatchError):
                break
        else:
            write_event("draft_model_loaded", duration_s=round(time.monotonic() - started_at, 3))
            return model
        current_monitor.get().sleep(delay_s)
    return None


def check_vocabularies(files: ModelFiles, draft_files: ModelFiles) -> None:
    """An ordinary token id that both models have must have the same text. Added tokens and padding may differ."""
    texts, draft_texts = _read_vocabulary(files), _read_vocabulary(draft_files)
    for token_id, text in texts.items():
        if draft_texts.get(token_id, text) != text:
            raise VocabularyMismatchError(
                f"token {token_id} is {draft_texts[token_id]!r} in {draft_files.name!r}, but {text!r} in "
                f"{files.name!r}: choose a draft model with the same tokenizer"
            )


def _read_vocabulary(files: ModelFiles) -> dict[int, str]:
    """The tokenizers library would hold the GIL for up to a second."""
    document = read_json_file(require_file(files, TOKENIZER_FILE), _TokenizerDocument)
    if isinstance(vocabulary := document.model.vocab, dict):
        texts = {token_id: text for text, token_id in vocabulary.items()}
    else:
        texts = {token_id: text for token_id, (text, _) in enumerate(vocabulary)}
    for token in document.added_tokens:
        texts.pop(token.id, None)
    return texts
