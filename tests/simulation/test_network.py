import pytest

from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import World
from stagewire.transport.interface import MAX_DATAGRAM_PAYLOAD_BYTES, CloseReason


class RecordingHandler:
    def __init__(self, world):
        self.world = world
        self.headers = []
        self.received_at = self.close_reason = self.closed_at = None

    def handle_frame(self, header, payload):
        self.headers.append(header)
        self.received_at = self.world.now

    def handle_close(self, reason):
        self.close_reason, self.closed_at = reason, self.world.now


class ProcessPair:
    def __init__(self):
        self.world = World(1)
        self.network = self.world.network
        self.client, self.server = self.world.start_process("client"), self.world.start_process("server")
        self.client_handler, self.server_handler = RecordingHandler(self.world), RecordingHandler(self.world)
        self.server.endpoint.register_service("test", lambda connection: self.server_handler)

    def connect(self):
        connection = self.client.endpoint.connect(self.server.address, self.server.node_id, "test", self.client_handler)
        self.world.run_for(1)
        return connection


@pytest.fixture
def pair():
    return ProcessPair()


def test_payloads_of_all_connections_share_the_uplink_and_small_frames_pass(pair):
    first, second, third = pair.connect(), pair.connect(), pair.connect()
    pair.network.add_conditions(LinkConditions(payload_bytes_per_s=1000), "client", one_way=True)
    first.send_frame(b"first", bytes(1000))
    second.send_frame(b"second", bytes(1000))
    third.send_frame(b"small")
    started_at = pair.world.now
    pair.world.run_for(5)
    assert pair.server_handler.headers == [b"small", b"first", b"second"]
    assert pair.server_handler.received_at - started_at == pytest.approx(2, abs=0.01)


@pytest.mark.parametrize("blocked_s", [2, 15])
def test_blocked_payload_holds_back_its_connection_until_it_times_out(pair, blocked_s):
    connection = pair.connect()
    pair.network.add_conditions(LinkConditions(blocks_payloads=True), None, "server", one_way=True)
    for header, payload in ((b"before", None), (b"large", bytes(16)), (b"after", None)):
        connection.send_frame(header, payload)
    pair.world.run_for(blocked_s)
    assert pair.server_handler.headers == [b"before"]
    pair.network.heal()
    pair.world.run_for(10)
    expected = ([b"before", b"large", b"after"], None) if blocked_s == 2 else ([b"before"], CloseReason.TIMEOUT)
    assert (pair.server_handler.headers, pair.client_handler.close_reason) == expected


def test_frames_stay_in_order_under_jitter_and_loss_and_precede_the_close(pair):
    connection = pair.connect()
    pair.network.add_conditions(LinkConditions(delay_s=0.1, jitter_s=0.1, loss_rate=0.2))
    headers = [bytes([number]) for number in range(100)]
    for header in headers:
        connection.send_frame(header)
    connection.close()
    pair.world.run_for(5)
    assert pair.server_handler.headers == headers
    assert (pair.client_handler.close_reason, pair.server_handler.close_reason) == (None, CloseReason.RESET)


def test_first_frame_waits_for_the_handshake_and_the_bandwidth(pair):
    pair.network.add_conditions(LinkConditions(delay_s=0.5, bytes_per_s=1e6))
    pair.connect().send_frame(b"header", bytes(2_000_000))
    pair.world.run_for(10)
    assert pair.server_handler.received_at == pytest.approx(3 * 1.0 + 2.0 + 0.5, abs=0.01)


def test_short_cut_delays_frames_until_a_retransmission(pair):
    connection = pair.connect()
    pair.network.partition("client", "server")
    connection.send_frame(b"header")
    pair.world.run_for(2)
    pair.network.heal()
    pair.world.run_for(20)
    assert pair.server_handler.received_at == pytest.approx(1 + 0.2 + 0.4 + 0.8 + 1.6, abs=0.02)
    assert pair.client_handler.close_reason is None


@pytest.mark.parametrize(
    ("inject_fault", "expected_headers"),
    [
        (lambda pair: pair.network.cut_links("client", "server", one_way=True), []),
        (lambda pair: pair.network.cut_links("server", "client", one_way=True), [b"header"]),
        (lambda pair: pair.server.kill(silent=True), []),
    ],
)
def test_unacknowledged_frame_times_out(pair, inject_fault, expected_headers):
    connection = pair.connect()
    inject_fault(pair)
    connection.send_frame(b"header")
    pair.world.run_for(20)
    assert (pair.client_handler.close_reason, pair.client_handler.closed_at) == (CloseReason.TIMEOUT, 11)
    assert pair.server_handler.headers == expected_headers


def test_paused_peer_acknowledges_and_reads_later(pair):
    connection = pair.connect()
    pair.server.pause()
    connection.send_frame(b"header")
    pair.world.run_for(30)
    assert (pair.client_handler.close_reason, pair.server_handler.headers) == (None, [])
    pair.server.resume()
    pair.world.run_for(0)
    assert pair.server_handler.headers == [b"header"]


def test_kill_resets_then_refuses_and_a_successor_is_the_wrong_recipient(pair):
    pair.connect()
    pair.server.kill()
    pair.world.run_for(0.01)
    assert pair.client_handler.close_reason == CloseReason.RESET
    pair.connect()
    assert pair.client_handler.close_reason == CloseReason.REFUSED
    pair.world.start_process("server")
    pair.connect()
    assert pair.client_handler.close_reason == CloseReason.WRONG_RECIPIENT


def test_datagrams_are_lost_duplicated_and_reordered_but_pass_a_tcp_cut(pair):
    received = []
    pair.server.endpoint.set_datagram_handler(lambda sender_id, address, payload: received.append(payload[0]))
    pair.network.add_conditions(LinkConditions(jitter_s=0.1, loss_rate=0.2, duplication_rate=0.2))
    pair.network.cut_links("client", udp=False)
    for number in range(200):
        pair.client.endpoint.send_datagram(pair.server.address, bytes([number]))
    pair.world.run_for(1)
    assert 130 < len(set(received)) < min(190, len(received))
    assert received != sorted(received)
    assert pair.client.endpoint.sent_datagram_count == 200


def test_oversized_datagram_is_refused(pair):
    with pytest.raises(ValueError, match="the limit is"):
        pair.client.endpoint.send_datagram(pair.server.address, bytes(MAX_DATAGRAM_PAYLOAD_BYTES + 1))


def test_rejected_link_resets_its_connections_and_refuses_new_ones_until_it_heals(pair):
    connection = pair.connect()
    pair.network.reject_connections("client", "server")
    connection.send_frame(b"rejected")
    pair.world.run_for(0.01)
    assert pair.client_handler.close_reason == CloseReason.RESET
    pair.connect()
    assert pair.client_handler.close_reason == CloseReason.REFUSED
    pair.network.heal()
    pair.connect().send_frame(b"delivered")
    pair.world.run_for(0.01)
    assert pair.server_handler.headers == [b"delivered"]
