import json
import statistics

import pytest

from stagewire.api.parsing import parse_generation_request
from stagewire.config import Config, ModelConfig
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.testing.agent_workload import AGENT_CONFIG, SUBAGENT_COUNT, AgentSession
from stagewire.testing.simulation.agent_run import AgentRun, AgentShape
from stagewire.testing.workloads import WorkloadSpec, count_message_tokens

SPEC = WorkloadSpec(name="agent")


def run_steps(session, step_count):
    for _ in range(step_count):
        bodies = session.create_requests()
        yield bodies, session.record_answers(bodies, [" ba" * body["max_tokens"] for body in bodies])


def test_lengths_have_the_published_medians():
    sessions = [AgentSession(SPEC, AGENT_CONFIG.model, index) for index in range(15)]
    bodies = [step[0][0] for session in sessions for step in run_steps(session, 10)]
    later = [body for body in bodies if len(body["messages"]) > 1]
    assert 95_000 < statistics.median(count_message_tokens(body["messages"][:-1]) for body in later) < 140_000
    assert 700 < statistics.median(count_message_tokens(body["messages"][-1:]) for body in later) < 1100
    assert 170 < statistics.median(body["max_tokens"] for body in bodies) < 270


@pytest.mark.parametrize("spec", [SPEC, WorkloadSpec(name="agent", prompt_tokens=1990, output_tokens=10)])
def test_turns_extend_their_conversation_until_it_fills_the_context(spec):
    config = Config(model=ModelConfig(max_context_tokens=2000))
    backend, latest, request_counts = create_backend(config.model), {}, set()
    tokenizer = backend.load_tokenizer()
    for bodies, idle_s in run_steps(AgentSession(spec, config.model, 0), 60):
        request_counts.add(len(bodies))
        for body in bodies:
            parsed = parse_generation_request(json.dumps(body).encode(), None, backend, tokenizer, config)
            assert parsed.sampling.max_tokens == body["max_tokens"] and idle_s > 0
            assert body["messages"][:-2] == latest.get(body["session_id"], [])
        if len(bodies) == 1:
            latest[body["session_id"]] = body["messages"]
    assert len(latest) > 1 and request_counts == ({1} if spec.prompt_tokens else {1, SUBAGENT_COUNT})


def test_conversation_count_needs_the_agent_workload():
    with pytest.raises(UsageError, match="only to the agent workload"):
        WorkloadSpec(name="chat", conversation_count=2)


@pytest.mark.extended
@pytest.mark.parametrize("kv_budget_mib", [None, 100])
def test_simulated_agents_reuse_their_prefixes_through_losses(kv_budget_mib):
    result = AgentRun(1, AgentShape(3, 3, duration_s=50, kv_budget_mib=kv_budget_mib)).execute()
    assert (result.violations, result.fault_count) == ([], 3)
    assert result.reused_count > 0.99 * result.reusable_count > 50_000
