"""The entry node's actor that runs generations as attempts on pipelines, and moves them when a pipeline fails."""

import itertools
from collections import Counter, deque
from collections.abc import Sequence
from typing import Any

from stagewire.actor import CONTROL_LANE, Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.entry.generation import Attempt, Generation, GenerationListener, GenerationSpec, RecoveryHint
from stagewire.entry.pipeline_report import summarize_pipelines
from stagewire.entry.pipeline_view import PipelineView
from stagewire.entry.router import Router, compute_stream_limit
from stagewire.model.interface import ModelBackend
from stagewire.pipeline.messages import (
    AttemptEnded,
    CloseAttempt,
    Credits,
    EndReason,
    OpenAttempt,
    PipelineStatus,
    SequenceSpec,
    Tokens,
    WiringAnnouncement,
    pack_token_ids,
)
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID
from stagewire.pipeline.summary import PipelineSummary
from stagewire.registry import Registry

TICK_INTERVAL_S = 0.25
CREDIT_INTERVAL_S = 1.0
CREDIT_TOKENS = 512
PROGRESS_TIMEOUT_S = 20.0


class Dispatcher(Actor):
    message_types = (Tokens, PipelineStatus, WiringAnnouncement, AttemptEnded)

    def __init__(self, system: ActorSystem, registry: Registry, backend: ModelBackend, config: Config) -> None:
        super().__init__(system, DISPATCHER_ACTOR_ID)
        self.router = Router(config, system.environment.random)
        self.generations: dict[Generation, None] = {}
        self.attempts: dict[str, Attempt] = {}
        self.recent_failovers: deque[dict[str, object]] = deque(maxlen=100)
        self._environment = system.environment
        self._registry = registry
        self._backend = backend
        self._config = config
        self._stream_limit = compute_stream_limit(config)
        self._attempt_counter = itertools.count()
        self._counters: Counter[str] = Counter(attempts_total=0, failovers_total=0)
        self._ticked_at = self._environment.clock.now()
        self.call_every(TICK_INTERVAL_S, self._handle_tick)
        self.call_every(CREDIT_INTERVAL_S, self._renew_attempts)

    def start_generation(
        self, spec: GenerationSpec, token_ids: Sequence[int], hint: RecoveryHint, listener: GenerationListener
    ) -> Generation:
        generation = Generation(spec, token_ids, hint, listener, self._remove_generation)
        if len(token_ids) >= spec.sampling.max_tokens:
            self.call_later(0, generation.check_length)
        else:
            self.generations[generation] = None
            self._route_generation(generation)
        return generation

    def get_load(self) -> tuple[int, int]:
        """Return the streams in flight in the cluster, and the number that it should admit."""
        views = [view for view in self.router.views.values() if view.status.is_ready]
        stream_count = len(self.generations) + sum(view.status.other_sequence_count for view in views)
        return stream_count, self._stream_limit * max(1, len(views))

    def has_usable_pipeline(self) -> bool:
        return any(view.can_serve(self._backend.fingerprint) for view in self.router.views.values())

    def describe_pipelines(self) -> list[PipelineSummary]:
        return summarize_pipelines(
            self._registry, self.router, self._config.model.stage_count, self._backend.fingerprint
        )

    def get_statistics(self) -> dict[str, float]:
        return {**self._counters, "pipelines_ready": sum(view.is_ready for view in self.router.views.values())}

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case Tokens():
                self._handle_tokens(message)
            case PipelineStatus():
                self._handle_status(self._get_view(sender, message.pipeline), message)
            case WiringAnnouncement():
                self._get_view(sender, message.pipeline).wiring = message
            case AttemptEnded():
                self._handle_attempt_end(message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        if view := self.router.views.get(address):
            view.status.is_ready = False
            self._move_attempts(view, "link_lost")

    def _get_view(self, head: ActorAddress, pipeline: int) -> PipelineView:
        view = self.router.views.get(head)
        if view is None:
            view = PipelineView(head, PipelineStatus(pipeline, 0), self._environment.clock.now())
            self.router.views[head] = view
            self.monitor(head)
            self.open_lane(head.node_id, CONTROL_LANE)
        return view

    def _handle_tokens(self, message: Tokens) -> None:
        now = self._environment.clock.now()
        for attempt_id, index, token_id in message.tokens:
            attempt = self.attempts.get(attempt_id)
            if attempt is None:
                continue
            if index > len(attempt.generation.token_ids):
                self._handle_attempt_end(AttemptEnded(attempt_id, EndReason.GAP))
                continue
            attempt.progress_at, attempt.is_confirmed = now, True
            if attempt.token_limit - index < CREDIT_TOKENS // 2:
                self._send_credits(attempt.view, [attempt])
            attempt.generation.accept_token(index, token_id)

    def _handle_status(self, view: PipelineView, status: PipelineStatus) -> None:
        was_ready, has_new_epoch = view.is_ready, status.epoch != view.status.epoch
        view.status, view.received_at = status, self._environment.clock.now()
        if has_new_epoch or not view.is_ready:
            self._move_attempts(view, "pipeline_broken")
        for attempt_id in status.advancing_attempt_ids:
            if attempt := self.attempts.get(attempt_id):
                attempt.progress_at, attempt.is_confirmed = view.received_at, True
        if view.is_ready and not was_ready:
            for generation in list(self.generations):
                self._route_generation(generation)

    def _handle_attempt_end(self, message: AttemptEnded) -> None:
        attempt = self.attempts.get(message.attempt_id)
        if attempt is None:
            return
        if message.reason == EndReason.NOT_READY:
            attempt.view.status.is_ready = False
        elif message.reason != EndReason.EXPIRED:
            attempt.generation.record_failure(message.reason)
        self._replace_attempt(attempt, message.reason)

    def _handle_tick(self) -> None:
        now = self._environment.clock.now()
        elapsed_s = min(now - self._ticked_at, 2 * TICK_INTERVAL_S)  # Time spent suspended does not count.
        self._ticked_at = now
        for view in list(self.router.views.values()):
            if view.has_expired(now):
                view.status.is_ready = False
                self._move_attempts(view, "lease_expired")
                if self.system.membership.get_member(view.head.node_id) is None:
                    del self.router.views[view.head]
                    self.demonitor(view.head)
        for generation in list(self.generations):
            if generation.attempt and now - generation.attempt.progress_at > PROGRESS_TIMEOUT_S:
                self._handle_attempt_end(AttemptEnded(generation.attempt.attempt_id, EndReason.STALLED))
            if not generation.is_stopped:
                is_stalled = generation.attempt is None or not generation.attempt.is_confirmed
                generation.advance_stall_timer(elapsed_s, is_stalled, self._config.entry.stall_timeout_s)

    def _renew_attempts(self) -> None:
        for view in self.router.views.values():
            if view.attempt_ids:
                self._send_credits(view, [self.attempts[attempt_id] for attempt_id in view.attempt_ids])

    def _send_credits(self, view: PipelineView, attempts: list[Attempt]) -> None:
        for attempt in attempts:
            attempt.token_limit = len(attempt.generation.token_ids) + CREDIT_TOKENS
        self.send(view.head, Credits({attempt.attempt_id: attempt.token_limit for attempt in attempts}))

    def _move_attempts(self, view: PipelineView, reason: str) -> None:
        for attempt_id in list(view.attempt_ids):
            self._replace_attempt(self.attempts[attempt_id], reason)

    def _replace_attempt(self, attempt: Attempt, reason: str) -> None:
        self._close_attempt(attempt)
        attempt.generation.reason = reason
        self._route_generation(attempt.generation)

    def _route_generation(self, generation: Generation) -> None:
        if generation.attempt or generation.is_stopped:
            return
        if view := self.router.choose_pipeline(generation.spec.fingerprint):
            self._open_attempt(generation, view)

    def _open_attempt(self, generation: Generation, view: PipelineView) -> None:
        environment, spec = self._environment, generation.spec
        pipeline, epoch, reason = view.status.pipeline, view.status.epoch, generation.reason
        attempt_id = f"{environment.node_id}:{next(self._attempt_counter)}"
        token_limit = len(generation.token_ids) + CREDIT_TOKENS
        attempt = Attempt(attempt_id, generation, view, token_limit, environment.clock.now())
        self.attempts[attempt_id] = generation.attempt = attempt
        view.attempt_ids[attempt_id] = None
        packed_token_ids = pack_token_ids([*spec.prompt_ids, *generation.token_ids])
        sequence = SequenceSpec(spec.request_id, attempt_id, packed_token_ids, len(spec.prompt_ids), spec.sampling)
        self.send(view.head, OpenAttempt(pipeline, epoch, spec.fingerprint, sequence, token_limit))
        environment.log.write_event(
            "attempt_started", request_id=spec.request_id, pipeline=pipeline, epoch=epoch, reason=reason
        )
        self._counters["attempts_total"] += 1
        if generation.pipeline is not None:
            self._counters["failovers_total"] += 1
            self.recent_failovers.append(
                {
                    "time": environment.clock.get_unix_time(),
                    "from_pipeline": generation.pipeline,
                    "to_pipeline": pipeline,
                    "reason": reason,
                }
            )
        generation.pipeline = pipeline

    def _close_attempt(self, attempt: Attempt) -> None:
        if self.attempts.pop(attempt.attempt_id, None):
            del attempt.view.attempt_ids[attempt.attempt_id]
            attempt.generation.attempt = None
            self.send(attempt.view.head, CloseAttempt(attempt.attempt_id))

    def _remove_generation(self, generation: Generation) -> None:
        self.generations.pop(generation, None)
        if generation.attempt:
            self._close_attempt(generation.attempt)
