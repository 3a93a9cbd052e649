"""Matches vacant names with the nodes that could take them."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from stagewire.placement.advertisement import Advertisement


class Vacancy(NamedTuple):
    pipeline: int | None  # None for a pipeline that has lost every stage.
    stage: int
    model_digest: str | None = None  # Of the pipeline's other stages.


def list_unfillable_vacancies(vacancies: Sequence[Vacancy], spares: Iterable[Advertisement]) -> list[Vacancy]:
    """Give each spare one vacancy, the most constrained spare first, and return the vacancies that remain."""
    remaining = list(vacancies)
    for spare in sorted(spares, key=lambda spare: (spare.required_pipeline is None, spare.required_stage is None)):
        if vacancy := next((vacancy for vacancy in remaining if _can_fill(spare, vacancy)), None):
            remaining.remove(vacancy)
    return remaining


def _can_fill(spare: Advertisement, vacancy: Vacancy) -> bool:
    if vacancy.model_digest not in (None, spare.model_digest):
        return False
    is_pipeline_allowed = None in (spare.required_pipeline, vacancy.pipeline)
    return spare.required_stage in (None, vacancy.stage) and (
        is_pipeline_allowed or spare.required_pipeline == vacancy.pipeline
    )
