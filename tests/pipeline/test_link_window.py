"""The delay-based window of a link, against a model of a first-in, first-out bottleneck."""

import heapq
from random import Random

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.head.prompt_pacer import PREFILL_WINDOW_BYTES
from stagewire.pipeline.links.window import MAX_WINDOW_BYTES, DelayWindow
from stagewire.pipeline.messages import BULK_LANES
from stagewire.pipeline.stage import StageActor
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions

FRAME_BYTES = 2**18
QUEUE_DELAY_S = 0.005


class Link:
    def __init__(self, round_trip_s):
        self.window, self.round_trip_s = DelayWindow(), round_trip_s
        self.window.set_round_trip(round_trip_s, MAX_WINDOW_BYTES)
        self.now, self.idle_at, self.frame_count, self.arrivals = 0.0, 0.0, 0, []
        self.random = Random(0)

    def send_frames(self, bytes_per_s, duration_s, noise_s=0.0):
        """Return the share of the rate that was used, and the longest queue, in the second half of the time."""
        middle, sent_bytes, longest_s = self.now + duration_s / 2, 0, 0.0
        while self.now < middle + duration_s / 2:
            while self.window.has_room:
                self.window.record_frame(self.frame_count, FRAME_BYTES, self.now, is_tracked=True)
                self.idle_at = max(self.idle_at, self.now) + FRAME_BYTES / bytes_per_s
                delay_s = self.round_trip_s + self.random.uniform(0, noise_s)
                heapq.heappush(self.arrivals, (max([self.idle_at + delay_s, *dict(self.arrivals)]), self.frame_count))
                self.frame_count += 1
                if self.now > middle:
                    sent_bytes, longest_s = sent_bytes + FRAME_BYTES, max(longest_s, self.idle_at - self.now)
            assert len(self.arrivals) * FRAME_BYTES <= MAX_WINDOW_BYTES + FRAME_BYTES
            self.now, number = heapq.heappop(self.arrivals)
            self.window.record_acknowledgement(number, QUEUE_DELAY_S, self.now)
        return sent_bytes / (bytes_per_s * duration_s / 2), longest_s


def test_slow_link_stays_busy_with_a_short_queue_and_shows_its_rate():
    link = Link(0.001)
    link.send_frames(1e9, 1)
    utilization, queue_s = link.send_frames(33e6, 4)
    assert utilization > 0.95
    assert queue_s < 0.04
    assert 1 / link.window.byte_time_s == pytest.approx(33e6, rel=0.15)


def test_small_frames_behind_short_replays_do_not_make_the_link_slow():
    link, bytes_per_s, replay_bytes = Link(0.001), 50e6, 2**22
    link.send_frames(bytes_per_s, 1)
    window, now = link.window, link.now + 1
    window.record_acknowledgement(link.frame_count, QUEUE_DELAY_S, link.idle_at)
    for number in range(link.frame_count, link.frame_count + 20):
        window.record_bypass(replay_bytes, now)
        window.record_frame(number, 2**14, now, is_tracked=True)
        now += replay_bytes / bytes_per_s
        assert 1 / window.get_byte_time(now) > bytes_per_s / 2
        window.record_acknowledgement(number, QUEUE_DELAY_S, now)
    assert 1 / window.byte_time_s == pytest.approx(bytes_per_s, rel=0.15)


@pytest.mark.parametrize("round_trip_s", [0.001, 0.14, 0.4])
def test_window_recovers_when_the_link_turns_fast(round_trip_s):
    link = Link(round_trip_s)
    link.send_frames(2e6, 20)
    assert link.send_frames(50e6, 12)[0] > 0.9


def test_delays_of_a_busy_process_do_not_shrink_the_window():
    assert Link(0.001).send_frames(100e6, 20, noise_s=0.05)[0] > 0.5


def test_discarded_frames_leave_the_window():
    link = Link(0.001)
    link.send_frames(33e6, 1)
    while link.window.has_room:
        link.window.record_frame(link.frame_count, FRAME_BYTES, link.now, is_tracked=True)
    link.window.discard_frames()
    assert link.window.has_room


@pytest.mark.parametrize(
    ("conditions", "lane_count"), [(LinkConditions(delay_s=0.1), len(BULK_LANES)), (LinkConditions(bytes_per_s=2e4), 1)]
)
def test_distance_adds_connections_and_queueing_does_not(monkeypatch, conditions, lane_count):
    lanes, send = set(), StageActor.send

    def record_lane(actor, to, message, payload=None, lane=0):
        lanes.add(lane)
        send(actor, to, message, payload, lane)

    with SimulatedCluster(config=SMALL_CONFIG).start() as cluster:
        cluster.network.add_conditions(conditions, cluster.find_holder(0, 1).host)
        monkeypatch.setattr(StageActor, "send", record_lane)
        cluster.submit_request(range(2000), SamplingParams(max_tokens=1))
        cluster.verify_completion()
    assert len(lanes & set(BULK_LANES)) == lane_count


def test_positions_in_flight_are_bounded_and_a_cancelled_prompt_frees_them():
    model = ModelConfig(stage_count=2, activation_bytes=2**20)
    with SimulatedCluster(config=Config(model=model)).start() as cluster:
        head, last = (cluster.find_holder(0, stage_index) for stage_index in range(2))
        cluster.network.add_conditions(LinkConditions(delay_s=0.2), last.host, head.host, one_way=True)
        client = cluster.submit_request(range(300), SamplingParams(max_tokens=1))
        in_flight, peak_count = head.node.stage.head.table.batcher.in_flight, 0
        for _ in range(100):
            cluster.world.run_for(0.01)
            peak_count = max(peak_count, sum(sent.position_count for sent in in_flight.values()))
        assert PREFILL_WINDOW_BYTES / 2 < peak_count * model.activation_bytes <= PREFILL_WINDOW_BYTES
        client.cancel(client.entry)
        cluster.wait_until(lambda: client.is_finished and not in_flight, 2)
