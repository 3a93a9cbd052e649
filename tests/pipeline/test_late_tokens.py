"""A sample that is not ready, as with an expensive grammar, delays or fails only its own sequence."""

from concurrent.futures import Future

import pytest

from stagewire.model.interface import SamplingParams
from stagewire.model.synthetic import SyntheticStage
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.scheduler import VirtualEventLoop

LATE_SAMPLING = SamplingParams(max_tokens=5, ignore_eos=True, seed=77)
OTHER_SAMPLING = SamplingParams(max_tokens=40, ignore_eos=True)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(VirtualEventLoop, "call_soon_threadsafe", VirtualEventLoop.call_soon)  # It has one thread.
    with SimulatedCluster().start(pipeline_count=2) as cluster:
        yield cluster


def delay_samples(monkeypatch):
    """Return the list that receives each future, with its sample."""
    pending, sample_tokens = [], SyntheticStage.sample_tokens

    def sample_late(stage, states, activations):
        samples = sample_tokens(stage, states, activations)
        for index, state in enumerate(states):
            if state.sampling == LATE_SAMPLING:
                pending.append((Future(), samples[index]))
                samples[index] = pending[-1][0]
        return samples

    monkeypatch.setattr(SyntheticStage, "sample_tokens", sample_late)
    return pending


def finish_samples(cluster, client, pending, has_error=False):
    while client.stream.finish_reason is None and not client.stream.error_code:
        for future, sample in pending:
            if not future.done():
                future.set_exception(ValueError()) if has_error else future.set_result(sample)
        cluster.world.run_for(0.1)


@pytest.mark.parametrize("is_killed", [False, True])
def test_late_tokens_arrive_in_order_and_delay_no_other_stream(cluster, monkeypatch, is_killed):
    with monkeypatch.context() as patch:
        pending = delay_samples(patch)
        client = cluster.submit_request([1, 2], LATE_SAMPLING)
        others = [cluster.submit_request([number], OTHER_SAMPLING) for number in range(4)]
        cluster.wait_until(lambda: all(other.stream.finish_reason for other in others))
        assert pending and not client.stream.texts
        if is_killed:  # The sample then belongs to an epoch that has ended.
            (attempt,) = cluster.world.get_events("attempt_started", request_id=client.request_id)
            cluster.find_holder(attempt["pipeline"], 1).process.kill()
            cluster.world.run_for(10)
            assert pending[0][0].cancelled()
        finish_samples(cluster, client, pending)
    cluster.verify_completion()
    assert len(client.stream.texts) == LATE_SAMPLING.max_tokens


def test_failed_sample_ends_only_its_request(cluster, monkeypatch):
    pending = delay_samples(monkeypatch)
    client = cluster.submit_request([1, 2], LATE_SAMPLING)
    others = [cluster.submit_request([number], OTHER_SAMPLING) for number in range(4)]
    finish_samples(cluster, client, pending, has_error=True)
    cluster.wait_until(lambda: all(other.stream.finish_reason for other in others))
    assert client.stream.error_code == "generation_failed"
    assert not cluster.world.get_events("model_failed")
