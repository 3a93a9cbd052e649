"""The order of a sequence's segments while it has draft tokens, and the rewinds that discard rejected ones (I5, I6).

A position is committed once the first stage has received its token from the sampler. `chain.token_ids` holds only
committed tokens, so no block key can cover a draft.
"""

from stagewire.pipeline.execution.sequence import Sequence
from stagewire.pipeline.stage_messages import DraftTokens


def accept_drafts(sequence: Sequence, position: int, token_ids: DraftTokens) -> bool:
    """Continue `sequence` at `position`. Return False and change nothing unless that is uncommitted, or the next.

    Each segment commits its first position, so its duplicate fails this check.
    """
    committed_ids = sequence.chain.token_ids
    if not len(committed_ids) <= position <= sequence.next_position:
        return False
    committed_ids.extend(sequence.draft_ids[: position - len(committed_ids)])
    committed_ids.append(token_ids[0])
    sequence.draft_ids, sequence.next_position = token_ids[1:], position + len(token_ids)
    return True
