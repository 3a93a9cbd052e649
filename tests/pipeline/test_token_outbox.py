from types import SimpleNamespace

import pytest

from stagewire.pipeline.head.token_outbox import MAX_INTERVAL_S, TokenOutbox
from stagewire.testing.simulation.world import World

TOKEN_COUNT = 1000


@pytest.mark.parametrize(
    ("gap_s", "max_wait_s", "max_message_count"), [(0.005, 0, TOKEN_COUNT), (0.0001, MAX_INTERVAL_S, 20)]
)
def test_only_frequent_tokens_wait_to_share_a_message(gap_s, max_wait_s, max_message_count):
    world, messages, added_at = World(0), [], []
    process = world.start_process("stage")
    actor = SimpleNamespace(system=process, send=lambda entry, message: messages.append((world.now, message.tokens)))
    outbox = TokenOutbox(actor)
    for index in range(TOKEN_COUNT):
        added_at.append(world.now)
        outbox.add_token("entry", ("attempt", index, 7, b""))
        process.run(outbox.report_progress, process.clock.now())
        world.run_for(gap_s)
    world.run_for(1)
    waits = [(index, sent_at - added_at[index]) for sent_at, tokens in messages for _, index, _, _ in tokens]
    assert [index for index, _ in waits] == list(range(TOKEN_COUNT))
    assert max(wait_s for _, wait_s in waits) <= max_wait_s + 1e-6
    assert len(messages) <= max_message_count
