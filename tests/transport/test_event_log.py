import errno
import json
import os
import subprocess
import sys
from unittest.mock import Mock, call

from stagewire.transport.event_log import MAX_RATE_LIMITED_KEYS, RateLimitedLog, StderrEventLog
from stagewire.transport.line_writer import MAX_BUFFERED_BYTES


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


def test_full_disk_delays_events_and_leaves_only_complete_lines(monkeypatch):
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
        log.write_event("delayed")
        assert not log.flush(0.05)
        capacity = 1000
        log.write_event("resumed")
        assert log.flush(30)
    assert [json.loads(line)["event"] for line in written.splitlines()] == ["partial", "delayed", "resumed"]


def test_stalled_reader_blocks_no_caller_and_is_told_how_many_lines_were_dropped():
    read_descriptor, write_descriptor = os.pipe()
    log, event_count = StderrEventLog("abc", write_descriptor), 3 * MAX_BUFFERED_BYTES // 1000
    for index in range(event_count):
        log.write_event("example", index=index, padding="x" * 1000)
    next_index = received_bytes = 0
    with open(read_descriptor, "rb") as reader:
        while next_index < event_count:
            event = json.loads(line := reader.readline())
            received_bytes += len(line)
            assert event["event"] == "log_lines_dropped" or event["index"] == next_index
            next_index += event.get("count", 1)
    assert event["index"] == event_count - 1
    assert received_bytes < 2 * MAX_BUFFERED_BYTES
    log.close()
    os.close(write_descriptor)


def test_event_of_a_process_that_never_yields_is_readable_before_sigkill():
    program = f"from {StderrEventLog.__module__} import *\nStderrEventLog('a').write_event('example')\nwhile True: pass"
    with subprocess.Popen([sys.executable, "-c", program], stderr=subprocess.PIPE) as process:
        try:
            assert json.loads(process.stderr.readline())["event"] == "example"
        finally:
            process.kill()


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
