"""Gets from the pipelines the tokens that only a lost entry node had, instead of generating them again."""

from stagewire.actor import Actor
from stagewire.entry.scheduler.router import Router
from stagewire.entry.scheduler.stream import Attempt
from stagewire.pipeline.messages import FindTokens, Token, TokensFound, compute_input_digest

MAX_REGENERATION_TIME_S = 5.0  # A shorter one does not justify a message to every pipeline (S8).


def query_missing_tokens(actor: Actor, router: Router, attempt: Attempt) -> None:
    """Ask every pipeline, because the lost entry node may have moved the request. An attempt asks once."""
    stream = attempt.stream
    if attempt.has_queried_tokens or stream.missing_token_count * attempt.view.token_time_s <= MAX_REGENERATION_TIME_S:
        return
    attempt.has_queried_tokens, digest = True, compute_input_digest(stream.packed_prompt, stream.record.sampling)
    query = FindTokens(stream.record.request_id, attempt.attempt_id, digest, len(stream.token_ids))
    for view in router.views.values():
        if view.wiring.fingerprint == stream.record.fingerprint:
            for stage in dict.fromkeys((view.head, view.wiring.members[-1])):
                actor.send(stage, query)


def list_found_tokens(answer: TokensFound) -> list[Token]:
    pairs = enumerate(zip(answer.token_ids, answer.logprobs, strict=True), answer.start_index)
    return [(answer.attempt_id, index, token_id, logprobs) for index, (token_id, logprobs) in pairs]
