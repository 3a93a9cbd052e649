"""A stage that wakes from a pause reads its lanes in any order. Durations are virtual."""

import pytest

from stagewire.pipeline.stage_messages import Batch, CloseSequence
from tests.support.pipelines import start_streams


@pytest.mark.parametrize(("is_replaced", "expected_reason"), [(True, "stale_epoch"), (False, "unknown_attempt")])
def test_activation_that_follows_the_close_of_its_sequence_is_rejected(cluster, is_replaced, expected_reason):
    start_streams(cluster.start(), 2, max_tokens=40)
    machine, passes = cluster.find_holder(0, 2), []
    stage = machine.node.stage
    wiring, sequences = stage.fence.wiring, dict(stage.worker.sequences)
    if is_replaced:
        machine.process.pause()
        cluster.start_stage(2, 0)
        cluster.wait_until(lambda: len(cluster.world.get_events("epoch_started", stage=2)) == 2)
    machine.backend.handle_pass = lambda *arguments: passes.append(arguments)
    processed_count, (closed_id, open_id) = stage.worker.processed_count, sequences
    close = CloseSequence(wiring.pipeline, wiring.epoch, closed_id, False)
    machine.process.run(stage.receive, wiring.members[0], close, None)
    for attempt_id in (closed_id, open_id) if is_replaced else (closed_id,):
        batch = Batch(wiring.pipeline, wiring.epoch, -1, [(attempt_id, sequences[attempt_id].next_position, 1, 0)])
        payload = memoryview(bytearray(cluster.config.model.activation_bytes))
        machine.process.run(stage.receive, wiring.predecessor, batch, payload)
    assert not passes
    machine.process.resume()
    cluster.verify_completion()
    rejections = cluster.world.get_events("activation_rejected", node_id=machine.node_id)
    assert {event["reason"] for event in rejections} == {expected_reason}
    assert (stage.worker.processed_count == processed_count) == is_replaced
