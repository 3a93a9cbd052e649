"""A seeded run of the `agent` workload, in which a stage is lost at a fixed interval."""

import traceback
from dataclasses import dataclass
from random import Random
from typing import Any

from msgspec.structs import replace

from stagewire.config import ComputeConfig, Config, ModelConfig, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.testing.agent_workload import AgentSession
from stagewire.testing.cache_reuse import count_reusable_positions
from stagewire.testing.simulation.client import SimulatedClient
from stagewire.testing.simulation.cluster import Placement, SimulatedCluster
from stagewire.testing.simulation.host import SimulatedHost, SimulatedScratchFile
from stagewire.testing.simulation.leak_checks import find_leaks
from stagewire.testing.simulation.run import RunResult
from stagewire.testing.workloads import WorkloadSpec

# Every block is real memory of one process, so the conversations are shorter than those of `stagewire bench`.
MODEL = ModelConfig(
    stage_count=2, activation_bytes=8192, kv_bytes_per_token=8192, max_context_tokens=12_288, max_output_tokens=4096
)
FIRST_PROMPT_TOKENS = 4200
_POLL_INTERVAL_S = 0.1
_COMPLETION_TIMEOUT_S = 120.0
_SETTLING_TIME_S = 10.0


@dataclass(frozen=True)
class AgentShape:
    pipeline_count: int = 4
    conversation_count: int = 4
    placement: Placement = "free"
    duration_s: float = 90.0
    loss_interval_s: float = 15.0
    replacement_delay_s: float = 20.0
    kv_budget_mib: float | None = None
    disk_bytes: int = 2**40


@dataclass(frozen=True)
class AgentResult(RunResult):
    reused_count: int
    reusable_count: int  # Prompt tokens that an earlier turn had computed.


def choose_agent_shape(seed: int) -> AgentShape:
    random = Random(f"agent shape {seed}")
    placements: tuple[Placement, ...] = ("pinned", "stage", "free")
    return AgentShape(
        pipeline_count=random.choice((3, 4, 6)),
        placement=random.choice(placements),
        replacement_delay_s=random.choice((2.0, 20.0)),
        kv_budget_mib=random.choice((None, 100.0)),  # The latter holds one context.
    )


class AgentRun:
    def __init__(self, seed: int, shape: AgentShape | None = None) -> None:
        self.seed = seed
        self.shape = shape = shape or choose_agent_shape(seed)
        stage_config = StageConfig(kv_budget_mib=shape.kv_budget_mib)
        config = Config(model=MODEL, compute=ComputeConfig(prefill_delay_ms=0.5), stage=stage_config)
        self.cluster = SimulatedCluster(seed, config)
        self.cluster.create_host = lambda: SimulatedHost(scratch_file=SimulatedScratchFile(shape.disk_bytes))
        self._world = self.cluster.world
        self._random = self._world.create_random()
        self._fault_count = 0
        self._stop_at = 0.0

    def execute(self) -> AgentResult:
        cluster, shape, violations = self.cluster, self.shape, []
        with cluster:
            try:
                cluster.start(shape.pipeline_count, placement=shape.placement)
                self._stop_at = self._world.now + shape.duration_s
                spec = WorkloadSpec(name="agent", prompt_tokens=FIRST_PROMPT_TOKENS, seed=self.seed)
                for index in range(shape.conversation_count):
                    self._send_requests(AgentSession(spec, MODEL, index))
                self._world.call_later(shape.loss_interval_s, self._lose_stage)
                self._world.run_for(shape.duration_s)
                cluster.verify_completion(_COMPLETION_TIMEOUT_S)
                self._world.run_for(_SETTLING_TIME_S)
                violations += find_leaks(cluster)
            except Exception:
                violations.append(f"exception: {traceback.format_exc()}")
        streams = [client.stream for client in cluster.clients]
        reusable_counts = count_reusable_positions(streams)
        reused_count = sum(min(stream.cached_tokens, reusable_counts[stream.request_id]) for stream in streams)
        token_count = sum(len(stream.texts) for stream in streams)
        counts = self._fault_count, token_count, reused_count, sum(reusable_counts.values())
        return AgentResult(self.seed, violations, self._world.now, *counts)

    def _send_requests(self, session: AgentSession) -> None:
        if self._world.now < self._stop_at:
            self._wait_for_answers(session, list(map(self._submit_request, session.create_requests())))

    def _submit_request(self, body: dict[str, Any]) -> SimulatedClient:
        cluster = self.cluster
        prompt_ids = cluster.reference.tokenizer.encode_chat(body["messages"])
        sampling = SamplingParams(max_tokens=body["max_tokens"], ignore_eos=True)
        entry = cluster.entries[len(cluster.clients) % len(cluster.entries)]
        client = cluster.submit_request(prompt_ids, sampling, entry=entry, user=body["user"])
        client.stream = replace(client.stream, body=body, prompt_tokens=len(prompt_ids))
        return client

    def _wait_for_answers(self, session: AgentSession, clients: list[SimulatedClient]) -> None:
        if all(client.is_finished for client in clients):
            bodies, texts = [item.stream.body for item in clients], ["".join(item.stream.texts) for item in clients]
            self._world.call_later(session.record_answers(bodies, texts), self._send_requests, session)
        else:
            self._world.call_later(_POLL_INTERVAL_S, self._wait_for_answers, session, clients)

    def _lose_stage(self) -> None:
        if self._world.now >= self._stop_at:
            return
        stage = self._random.choice(self.cluster.stages)
        stage.process.kill(silent=self._random.random() < 0.5)
        self._fault_count += 1
        self._world.write_event("fault_injected", number=self._fault_count, kind="loss", host=stage.host)
        constraints = stage.stage_index, stage.pipeline
        self._world.call_later(self.shape.replacement_delay_s, self.cluster.start_stage, *constraints)
        self._world.call_later(self.shape.loss_interval_s, self._lose_stage)


def run_agent_seed(seed: int) -> AgentResult:
    return AgentRun(seed).execute()
