import errno
import json
import os
from unittest.mock import Mock, call

from stagewire.transport.event_log import MAX_RATE_LIMITED_KEYS, RateLimitedLog, StderrEventLog


def test_event_is_one_json_line(events):
    StderrEventLog("abc").write_event("example", site="a\nb\udc80", members=("x", "y"), error=ValueError("text"))
    (event,) = events.find_events("example", node_id="abc", site="a\nb\udc80", members=["x", "y"], error="text")
    assert isinstance(event["time"], float)


def test_terminal_line_is_readable_and_escapes_control_characters():
    controller, terminal = os.openpty()
    StderrEventLog("abc", terminal).write_event("node_started", role="stage", site="\x1b[2J\n")
    with open(controller, "rb") as reader:
        assert reader.readline().rstrip().endswith(rb'[abc] node_started role=stage site="\u001b[2J\n"')
    os.close(terminal)


def test_full_disk_drops_events_and_leaves_only_complete_lines(monkeypatch):
    written, capacity = bytearray(), 10

    def write_bytes(descriptor, data):
        if len(written) >= capacity:
            raise OSError(errno.ENOSPC, "No space left on device")
        accepted = data[: capacity - len(written)]
        written.extend(accepted)
        return len(accepted)

    log = StderrEventLog("abc")
    with monkeypatch.context() as patch:
        patch.setattr(os, "write", write_bytes)
        log.write_event("partial")
        log.write_event("dropped")
        capacity = 1000
        log.write_event("resumed")
    assert [json.loads(line)["event"] for line in written.splitlines()] == ["partial", "resumed"]


def test_rate_limiter_writes_the_first_event_at_once_and_then_the_sum():
    environment = Mock()
    log = RateLimitedLog(environment)

    def expire_timer():
        delay_s, callback, *arguments = environment.clock.call_later.call_args.args
        assert delay_s == 1
        callback(*arguments)

    for count in (1, 2, 3):
        log.count_event("rejected", count)
    assert environment.log.write_event.mock_calls == [call("rejected", count=1)]
    expire_timer()
    expire_timer()
    log.count_event("rejected", 7)
    assert environment.log.write_event.mock_calls == [call("rejected", count=count) for count in (1, 5, 7)]


def test_rate_limiter_bounds_its_keys_and_loses_no_count():
    environment = Mock()
    log = RateLimitedLog(environment)
    for index in range(1000):
        log.count_event("rejected", reason="malformed", peer=index)
    log.flush()
    lines = [logged.kwargs for logged in environment.log.write_event.mock_calls]
    assert len(lines) == MAX_RATE_LIMITED_KEYS + 2
    assert sum(line["count"] for line in lines if line["reason"] == "malformed") == 1000
