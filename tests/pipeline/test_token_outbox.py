from types import SimpleNamespace

import pytest

from stagewire.pipeline.head.token_outbox import TokenOutbox
from stagewire.pipeline.messages import TOKEN_SLOT_S, StatusIntervals
from stagewire.testing.simulation.world import World

TOKEN_COUNT = 1000


@pytest.mark.parametrize(
    ("gap_s", "max_wait_s", "max_message_count"), [(0.005, 0, TOKEN_COUNT), (0.0001, 1.2 * TOKEN_SLOT_S, 20)]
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


def test_pipelines_send_to_a_busy_entry_node_at_the_same_times_but_first_tokens_at_once():
    world, times = World(0), [[], []]
    processes = [world.start_process(f"stage-{index}") for index in range(2)]
    outboxes = [
        TokenOutbox(SimpleNamespace(system=process, send=lambda *_, sent=sent: sent.append(round(world.now, 4))))
        for process, sent in zip(processes, times, strict=True)
    ]
    outboxes[0].intervals = outboxes[1].intervals = {"entry": StatusIntervals(prefers_slots=True)}
    for index in range(100):
        outboxes[index % 2].add_token("entry", ("attempt", index, 7, b""))
        processes[index % 2].run(outboxes[index % 2].report_progress, processes[index % 2].clock.now())
        world.run_for(0.0013)
    assert len(times[0]) - 2 <= len(set(times[0]) & set(times[1])) <= 13
    outboxes[0].add_token("entry", ("other", 0, 7, b""))
    processes[0].run(lambda: outboxes[0].report_progress(processes[0].clock.now(), is_urgent=True))
    assert times[0][-1] == round(world.now, 4)
