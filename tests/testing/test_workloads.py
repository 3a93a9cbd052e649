import itertools
import statistics
from collections import Counter

import pytest

from stagewire.config import ComputeConfig, ModelConfig
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.testing.fault_schedule import parse_fault_kinds, plan_faults
from stagewire.testing.traces import TraceRow, load_trace
from stagewire.testing.workloads import BURST_USERS, Workload, WorkloadSpec, count_message_tokens

MODEL = ModelConfig()
HEADER = "arrival_s,prompt_tokens,output_tokens\n"
encode_chat = create_backend(MODEL).load_tokenizer().encode_chat


def test_decode_requests_have_fixed_lengths_and_unique_prompts_even_with_one_seed():
    first, second = (Workload(WorkloadSpec(name="decode"), MODEL).create_request() for _ in range(2))
    assert (len(encode_chat(first["messages"])), first["max_tokens"]) == (32, 512)
    assert encode_chat(first["messages"])[:16] != encode_chat(second["messages"])[:16]


def test_chat_requests_follow_the_trace_and_favor_few_users():
    workload = Workload(WorkloadSpec(), MODEL)
    bodies = [workload.create_request() for _ in range(500)]
    assert 950 < statistics.median(len(encode_chat(body["messages"])) for body in bodies) < 1100
    assert max(body["max_tokens"] for body in bodies) == 512
    users = Counter(body["user"] for body in bodies)
    assert users["user-0"] > 50 and len(users) > 150


def test_conversations_grow_within_the_context():
    workload = Workload(WorkloadSpec(name="multi-turn"), ModelConfig(max_context_tokens=2000))
    bodies = []
    for _ in range(200):
        bodies.append(body := workload.create_request())
        workload.record_reply(body, " word" * body["max_tokens"])
    assert all(len(encode_chat(body["messages"])) + body["max_tokens"] <= 2000 for body in bodies)
    assert len({body["messages"][0]["content"] for body in bodies}) == 1
    turns = [(earlier, later) for earlier, later in itertools.pairwise(bodies) if len(later["messages"]) > 2]
    assert turns and all(later["messages"][:-2] == earlier["messages"] for earlier, later in turns)


def test_first_requests_have_the_remaining_lengths_of_a_steady_closed_loop():
    workload = Workload(WorkloadSpec(prompt_tokens=8), MODEL)
    lengths = [workload.create_request()["max_tokens"] for _ in range(5000)]
    remainders = [workload.create_first_request()["max_tokens"] for _ in range(5000)]
    expected_mean = sum(length**2 for length in lengths) / (2 * sum(lengths))  # The mean residual life.
    assert sum(remainders) / len(remainders) == pytest.approx(expected_mean, rel=0.05)


def test_bursts_of_the_mixed_workload_are_six_times_its_chat_work():
    workload, compute = Workload(WorkloadSpec(name="mixed", requests_per_s=5), MODEL), ComputeConfig()
    work_ms = {True: 0.0, False: 0.0}
    for _, burst_user in itertools.takewhile(lambda arrival: arrival.offset_s < 60, workload.generate_arrivals()):
        body = workload.create_request(burst_user)
        prefill_ms = count_message_tokens(body["messages"]) * compute.prefill_delay_ms
        work_ms[body["user"] in BURST_USERS] += prefill_ms + body["max_tokens"] * compute.delay_ms
    assert work_ms[True] / work_ms[False] == pytest.approx(6, rel=0.2)


def test_workers_together_send_the_requested_rate():
    workloads = [Workload(WorkloadSpec(requests_per_s=50), MODEL, index, 3) for index in range(3)]
    offsets = [itertools.takewhile(lambda arrival: arrival[0] < 100, item.generate_arrivals()) for item in workloads]
    assert len(list(itertools.chain(*offsets))) == pytest.approx(5000, rel=0.05)


@pytest.mark.parametrize(
    "text",
    [
        HEADER + "1,10,5\n1.5,2000,7",
        "\ufeff" + HEADER + "1,10,5\r\n\r\n,,\r\n1.5,2000.0,7\r\n",
        'Title\n\nOutput Tokens; "arrival_s";note;prompt_tokens\n7;1.5;a,b;2000\n5;1;;10\n',
    ],
)
def test_trace_is_read_as_users_save_it(tmp_path, text):
    (path := tmp_path / "trace.csv").write_bytes(text.encode())
    assert load_trace(path) == [TraceRow(0, 10, 5), TraceRow(0.5, 2000, 7)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("1,2,3\n", "no header line"),
        (HEADER, "no requests"),
        (HEADER + "0,1,200,5\n", ":2: 4 values"),
        (HEADER + "0,1.000,5\n", ":2: prompt_tokens is '1.000'"),
        (HEADER + "nan,1,5\n", ":2: arrival_s is 'nan'"),
        (HEADER + "0,1\n", ":2: output_tokens is ''"),
    ],
)
def test_invalid_trace_names_the_cause(tmp_path, text, message):
    (path := tmp_path / "trace.csv").write_text(text)
    with pytest.raises(UsageError, match=message):
        load_trace(path)


def test_fault_plan_is_seeded_and_covers_every_stage_index():
    kinds = parse_fault_kinds("kill, pause")
    plan = plan_faults(kinds, 16, 8, seed=1)
    assert plan == plan_faults(kinds, 16, 8, seed=1) != plan_faults(kinds, 16, 8, seed=2)
    assert sorted((fault.kind, fault.stage_index) for fault in plan) == list(itertools.product(kinds, range(8)))
    assert plan_faults(parse_fault_kinds("none"), 5, 8, seed=1) == []
    with pytest.raises(UsageError, match="unknown fault kind 'crash'"):
        parse_fault_kinds("kill,crash")
