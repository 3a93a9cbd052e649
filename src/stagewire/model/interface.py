"""The interface between the runtime and a model backend."""

from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from typing import Any, Literal, Protocol, runtime_checkable

import msgspec

BLOCK_POSITIONS = 16  # Positions in one KV block.

FinishReason = Literal["stop", "length"]


class SamplingParams(msgspec.Struct, frozen=True, omit_defaults=True):
    """With the prompt and the model fingerprint, these values determine the output."""

    max_tokens: int
    min_tokens: int = 0
    seed: int = 0  # In [0, 2**64).
    ignore_eos: bool = False
    temperature: float = 0.0
    top_p: float = 1.0
    stop: tuple[str, ...] = ()
    stop_start_index: int = 0  # Tokens before this index cannot complete a stop string.
    top_k: int = 0  # 0 is no limit.
    min_p: float = 0.0
    repetition_penalty: float = 1.0
    frequency_penalty: float = 0.0
    presence_penalty: float = 0.0
    logit_bias: tuple[tuple[int, float], ...] = ()  # Distinct token ids, each with its bias.
    top_logprobs: int | None = None  # The number of alternatives in `Sample.logprobs`. None requests no logprobs.
    grammar: str = ""  # In llguidance's Lark syntax. The output is one of its sentences, or a prefix at `max_tokens`.
    # The id and the text of each special token that `stop` spells. The detokenizer returns no text for these.
    stop_tokens: tuple[tuple[int, str], ...] = ()
    # Stop strings skip the text between these two tokens. The first is None if the prompt has begun the reasoning.
    reasoning_token_ids: tuple[int | None, int] | None = None
    end_token_ids: tuple[int, ...] = ()  # They end the sequence too, like the model's own end of sequence.
    # The sampler returns it instead of a token with which `grammar` would scale a number, and the request fails.
    scaling_token_id: int | None = None
    # The first output tokens, which the sampler only scores. They have no text, and the other fields treat them as
    # part of the prompt, except that `max_tokens` and `stop_start_index` count them. An end of sequence after them is
    # returned as a token, so that its logprob follows theirs.
    forced_token_ids: tuple[int, ...] = ()


class KvBlock(Protocol):
    """An immutable buffer of bytes. A backend that is no `BlockImporter` receives other stages' blocks as `bytes`."""

    def __buffer__(self, flags: int, /) -> memoryview: ...

    def __len__(self) -> int: ...


@runtime_checkable
class BlockImporter(Protocol):
    """An optional part of a `ModelBackend`, which prepares copies so that `create_cache` is quick after a fault."""

    def import_block(self, data: memoryview, previous: KvBlock | None) -> KvBlock:
        """Return a copy of another stage's block.

        `previous` is the sequence's preceding block: empty for its first block, and None if this stage lacks it.
        """


class KvCache(Protocol):
    """One sequence's state on one stage. The runtime never calls it during a forward pass of the same stage."""

    def read_block(self, block_index: int) -> KvBlock:
        """Return the rows of `BLOCK_POSITIONS` processed positions, from `block_index * BLOCK_POSITIONS`."""

    def read_rows(self, start: int, stop: int) -> bytes:
        """Return the rows of these positions, which follow the last complete block. Results can be concatenated."""

    def free(self) -> None:
        """Release whatever the cache holds outside host memory. Results of `read_block` stay valid."""


class SamplingState(msgspec.Struct, eq=False):
    """One sequence on the last stage. The runtime appends each sampled token to `token_ids`."""

    sampling: SamplingParams
    token_ids: list[int]  # The prompt, then the output so far.
    prompt_count: int
    backend_state: Any = None  # Whatever the backend derives from the other fields. None after each recovery.

    @property
    def token_index(self) -> int:
        """The index of the next output token."""
        return len(self.token_ids) - self.prompt_count


class Sample(msgspec.Struct, array_like=True, gc=False):
    token_id: int | None  # None is the end of the sequence.
    logprobs: bytes = b""  # Opaque to the runtime, and empty unless the request asks for them.


def wait_for_sample(sample: Sample | Future[Sample]) -> Sample:
    return sample.result() if isinstance(sample, Future) else sample


class StageModel(Protocol):
    """The layers of one stage. No result may depend on how positions and sequences are grouped into calls."""

    def create_cache(self, blocks: Sequence[KvBlock], rows: bytes = b"") -> KvCache:
        """Return the state after `blocks` and `rows`, which are results of `read_block` and `read_rows`."""

    def embed_tokens(self, token_ids: Sequence[int]) -> memoryview:
        """On the first stage, return one writable activation for each token, concatenated, as a view of bytes."""

    def forward(self, caches: Sequence[KvCache], position_counts: Sequence[int], activations: memoryview) -> None:
        """Transform a micro-batch in place, and append its rows to `caches`, which are distinct.

        `activations` holds the next `position_counts[i]` positions of `caches[i]`, for each i in turn.
        """

    def sample_tokens(
        self, states: Sequence[SamplingState], activations: Sequence[memoryview]
    ) -> Sequence[Sample | Future[Sample]]:
        """On the last stage, return each sequence's next token, from the activation of its last position.

        A future delays or fails only its own sequence, and is cancelled if that closes. It must not read `activations`.
        """


@runtime_checkable
class DraftVerifier(Protocol):
    """An optional part of a `StageModel`. A pipeline sends draft tokens only if all its stages have it."""

    def truncate_cache(self, cache: KvCache, row_count: int) -> None:
        """Discard the rows from `row_count` on. No block with such a row has been passed to or read from `cache`."""

    def verify_drafts(
        self, states: Sequence[SamplingState], activations: Sequence[memoryview], draft_ids: Sequence[Sequence[int]]
    ) -> Sequence[list[Sample] | Future[list[Sample]]]:
        """On the last stage, return each sequence's next samples, exactly as successive calls of `sample_tokens` would.

        `activations[i]` concatenates the positions of the last token of `states[i]` and of each of `draft_ids[i]`,
        which may be empty. Every sample but the last equals its draft. The runtime then appends all their tokens to
        `token_ids`. A future is treated as in `sample_tokens`.
        """


class DraftSequence(Protocol):
    """One sequence in a `Drafter`. Its methods are called on the event loop, and neither block nor raise."""

    def request_drafts(self, new_ids: Sequence[int], max_count: int, min_probability: float) -> Future[list[int]]:
        """Append the sampled tokens `new_ids`, and guess at most `max_count` tokens that follow them.

        Drafting stops when the estimated probability that one more draft is accepted falls below `min_probability`.
        Until the drafter has processed nearly all earlier tokens, the result is done at once, with suffix drafts at
        most. It is never an error. The caller may cancel it.
        """

    def close(self) -> None:
        """Discard all that the drafter holds of the sequence."""


class Drafter(Protocol):
    """A draft model on the first stage. It computes on its own thread, and no output depends on it."""

    def open_sequence(self, sampling: SamplingParams, token_ids: Sequence[int], prompt_count: int) -> DraftSequence:
        """Copy `token_ids`. They are processed when the stage is idle, once drafts have been requested."""


@runtime_checkable
class DraftingStage(Protocol):
    """An optional part of the first stage's `StageModel`."""

    @property
    def drafter(self) -> Drafter | None:
        """None without a draft model, while it loads, and after it has failed."""


class Detokenizer(Protocol):
    def decode_token(self, token_id: int) -> str:
        """Return the text that the next output token adds. It is empty while a character is incomplete."""


@runtime_checkable
class BufferingDetokenizer(Detokenizer, Protocol):
    def get_pending_text(self) -> str:
        """Return the withheld text, as it reads if no token follows."""


class Tokenizer(Protocol):
    def encode_text(self, text: str) -> list[int]: ...

    def encode_chat(self, messages: Sequence[Mapping[str, str]]) -> list[int]: ...

    def create_detokenizer(self) -> Detokenizer: ...


class ModelBackend(Protocol):
    """Describes one model. Creating a backend loads no weights."""

    @property
    def model_id(self) -> str:
        """The model's id in the HTTP API."""

    @property
    def fingerprint(self) -> str:
        """Equal on two nodes only if they compute the same bytes."""

    @property
    def activation_bytes(self) -> int: ...

    @property
    def kv_bytes_per_token(self) -> int:
        """The largest KV row of any stage."""

    @property
    def max_context_tokens(self) -> int: ...

    @property
    def is_blocking(self) -> bool:
        """Whether a forward pass is too slow to run on the event loop."""

    def shares_tokenizer(self, fingerprint: str) -> bool:
        """Return whether token ids from the model with `fingerprint` have the same text in this model."""

    def load_tokenizer(self) -> Tokenizer: ...

    def load_stage(self, stage_index: int) -> StageModel: ...
