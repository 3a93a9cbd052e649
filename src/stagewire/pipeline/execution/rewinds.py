"""The order of a sequence's segments while it has draft tokens, and the rewinds that discard rejected ones (I5, I6).

A position is committed once the first stage has received its token from the sampler. `chain.token_ids` holds only
committed tokens, so no block key can cover a draft.
"""

from stagewire.pipeline.execution.sequence import Sequence
from stagewire.pipeline.stage_messages import DraftTokens


def accept_drafts(sequence: Sequence, position: int, tokens: DraftTokens) -> bool:
    """Continue `sequence` with `tokens` at `position`. Return False and change nothing unless they come next."""
    committed_ids, draft_ids = sequence.chain.token_ids, sequence.draft_ids
    if tokens.number != sequence.draft_number + 1 or not len(committed_ids) <= position <= sequence.next_position:
        return False
    draft_ids[position - len(committed_ids) :] = tokens.token_ids
    new_count = tokens.committed_count - len(committed_ids)
    committed_ids.extend(draft_ids[:new_count])
    del draft_ids[:new_count]
    sequence.draft_number, sequence.next_position = tokens.number, position + len(tokens.token_ids)
    return True


def is_duplicate(sequence: Sequence, position: int, tokens: int | DraftTokens) -> bool:
    """Classify a segment that does not come next. Any other reveals a lost one."""
    return position < sequence.next_position if isinstance(tokens, int) else tokens.number <= sequence.draft_number
