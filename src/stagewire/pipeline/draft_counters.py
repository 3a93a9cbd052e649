"""What became of the draft tokens that a node has sent as a first stage."""

from dataclasses import dataclass


@dataclass(slots=True)
class DraftCounters:
    lap_count: int = 0  # Of one stream, with at least one draft.
    draft_count: int = 0
    accepted_count: int = 0

    def record_lap(self, draft_count: int, accepted_count: int) -> None:
        self.lap_count += 1
        self.draft_count += draft_count
        self.accepted_count += accepted_count

    def get_statistics(self) -> dict[str, float]:
        """The names are those of vLLM."""
        return {
            "spec_decode_num_drafts_total": self.lap_count,
            "spec_decode_num_draft_tokens_total": self.draft_count,
            "spec_decode_num_accepted_tokens_total": self.accepted_count,
        }
