"""Chooses a new request's model while one model replaces another."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator, Sequence

from stagewire.actor import Actor, ActorAddress, ActorSystem, CallError
from stagewire.entry.scheduler.dispatcher import Dispatcher
from stagewire.entry.scheduler.models import ServedModel
from stagewire.entry.scheduler.settings import (
    CHECK_INTERVAL_S,
    FIRST_REPLACEMENT_TIMEOUT_S,
    MAX_FIRST_TOKEN_RATIO,
    RELAY_TIMEOUT_S,
    STAGE_RESTART_TIMEOUT_S,
)
from stagewire.membership import MemberRecord, MemberStatus
from stagewire.pipeline.names import STAGE_ROLE, StageName
from stagewire.placement.advertisement import compute_model_digest, parse_advertisement
from stagewire.placement.messages import MODEL_SELECTOR_ACTOR_ID, RequestCount, RetireModel
from stagewire.placement.peers import has_whole_pipeline, iterate_stages


class ModelSelector(Actor):
    """A request keeps the model that it was accepted for, because its record holds that model's fingerprint."""

    message_types = (RetireModel,)

    def __init__(
        self,
        system: ActorSystem,
        models: Sequence[ServedModel],
        dispatcher: Dispatcher,
        count_undriven_requests: Callable[[str], int],
        list_silent_addresses: Callable[[], list[str]],
    ) -> None:
        super().__init__(system, MODEL_SELECTOR_ACTOR_ID)
        self._models = models
        self._dispatcher = dispatcher
        self._count_undriven_requests = count_undriven_requests  # By fingerprint.
        self._list_silent_addresses = list_silent_addresses
        self._clock = system.environment.clock
        self._retiring_until: dict[str, float] = {}  # By fingerprint.

    async def wait_for_stage_nodes(self, is_retry: Callable[[], Awaitable[bool]] | None = None) -> None:
        """Wait while neither model can form a pipeline, because a stopped stage may return with either one.

        `is_retry` is called once before a wait. The retry of an accepted request has its model, so it does not wait.
        """
        started_at = self._clock.now()
        while len(self._models) > 1 and not any(map(self._can_form_pipeline, self._list_open_models())):
            timeout_s = FIRST_REPLACEMENT_TIMEOUT_S if self._is_first_replacement_pending() else STAGE_RESTART_TIMEOUT_S
            if self._clock.now() - started_at >= timeout_s or (is_retry and await is_retry()):
                return
            is_retry = None
            await asyncio.sleep(CHECK_INTERVAL_S)

    def rank_models(self, position_count: int) -> Sequence[ServedModel]:
        """Return the models that take a new prompt of about `position_count`, the preferred one first."""
        models = self._list_open_models()
        if len(self._models) == 1:  # Another ready pipeline ends the retirement at once.
            return self._models if models or self._has_ready_pipeline(self._models[0]) else []
        if len(models) == 1:  # Stage nodes are restarted with `[model]`, so one of them is evidence of more to come.
            is_expected = models[0] is self._models[0] and self._has_stage_node(models[0])
            return models if is_expected or self._can_form_pipeline(models[0]) else []
        if not models:
            return self._models
        current_s, previous_s = (self._estimate_first_token(model, position_count) for model in models)
        if current_s == previous_s == math.inf:  # This node has just started, or both models have an outage.
            if self._is_first_replacement_pending():
                return []
            return sorted(
                models, key=lambda model: (*self._rate_stage_nodes(model), self._has_stage_node(model)), reverse=True
            )
        return models[::-1] if current_s > MAX_FIRST_TOKEN_RATIO * previous_s else models

    async def handle_call(self, sender: ActorAddress, message: RetireModel) -> RequestCount:
        if message.target_id is not None:
            address = ActorAddress(message.target_id, MODEL_SELECTOR_ACTOR_ID)
            request = RetireModel(message.fingerprint, message.duration_s)
            try:
                return await self.call(address, request, RequestCount, RELAY_TIMEOUT_S)
            except CallError:
                return RequestCount(-1)
        if message.duration_s and any(model.backend.fingerprint == message.fingerprint for model in self._models):
            self._retiring_until[message.fingerprint] = self._clock.now() + message.duration_s
        request_count = self._count_undriven_requests(message.fingerprint)
        request_count += sum(stream.record.fingerprint == message.fingerprint for stream in self._dispatcher.streams)
        return RequestCount(request_count, tuple(self._list_silent_addresses()))

    def _list_open_models(self) -> list[ServedModel]:
        now = self._clock.now()
        return [model for model in self._models if now >= self._retiring_until.get(model.backend.fingerprint, now)]

    def _has_ready_pipeline(self, model: ServedModel) -> bool:
        """A pipeline with a draining member does not count."""
        ready_pipelines = {summary.pipeline for summary in self._dispatcher.describe_pipelines() if summary.ready}
        names = [name for name in self._list_stage_names(model) if name and name.pipeline in ready_pipelines]
        return has_whole_pipeline(names, model.config.model.stage_count)

    def _is_first_replacement_pending(self) -> bool:
        """Return whether a stage has left the only pipeline, and no node shows yet with which model it will return."""
        model, previous_model = self._models
        return (
            not self._has_stage_node(model)
            and not self._can_form_pipeline(previous_model)
            and any(record.status is MemberStatus.LEFT for record in self._iterate_stage_records(previous_model))
        )

    def _can_form_pipeline(self, model: ServedModel) -> bool:
        return self._estimate_first_token(model, 1) < math.inf or any(self._rate_stage_nodes(model))

    def _has_stage_node(self, model: ServedModel) -> bool:
        """A node that has recently stopped counts, because it may restart."""
        return any(self._iterate_stage_records(model))

    def _iterate_stage_records(self, model: ServedModel) -> Iterator[MemberRecord]:
        digest = compute_model_digest(model.backend.fingerprint)
        for record in self.system.membership.get_members():
            stage = parse_advertisement(record.tags) if record.role == STAGE_ROLE else None
            if stage and stage.model_digest == digest:
                yield record

    def _list_stage_names(self, model: ServedModel) -> list[StageName | None]:
        """Return the name of each stage node of `model` that is not leaving, or None for a spare."""
        stages = iterate_stages(self.system.membership, compute_model_digest(model.backend.fingerprint))
        return [name for peer, name in stages if not peer.is_leaving]

    def _rate_stage_nodes(self, model: ServedModel) -> tuple[bool, bool]:
        """Return whether the stage nodes of `model` hold every name of a pipeline, and whether they could."""
        names, stage_count = self._list_stage_names(model), model.config.model.stage_count
        return has_whole_pipeline(names, stage_count), len(names) >= stage_count

    def _estimate_first_token(self, model: ServedModel, position_count: int) -> float:
        """Return the seconds until a prompt that overtakes nothing would have a token."""
        views = self._dispatcher.get_pool(model.backend.fingerprint).list_usable()
        times = (
            (view.backlog_count + position_count) * view.position_time_s + view.next_token_time_s for view in views
        )
        return min(times, default=math.inf)
