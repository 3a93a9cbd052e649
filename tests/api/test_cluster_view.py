"""What the dashboard and `status` say during incidents, on a simulated cluster."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from stagewire import __version__
from stagewire.api.authentication import Authenticator
from stagewire.api.cluster_view.activity import PROMPT_WINDOW_S, NodeActivity
from stagewire.api.cluster_view.capacity import PEAK_RETENTION_S, ExpectedCount
from stagewire.api.cluster_view.events import RequestEvent, describe_failover, group_events
from stagewire.api.cluster_view.reporter import ClusterReporter
from stagewire.api.cluster_view.request_history import RequestHistory
from stagewire.api.cluster_view.vacancies import Vacancy, list_unfillable_vacancies
from stagewire.api.latency import LatencyMetrics
from stagewire.entry.errors import OverloadedError
from stagewire.model.backends import create_backend
from stagewire.node.entry_node import EntryNode
from stagewire.placement.advertisement import Advertisement
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.support.pipelines import start_streams


class ObservedCluster(SimulatedCluster):
    """Each entry node has the reporter that its HTTP server would create."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.reporters, self.latencies = {}, {}
        self.start_callbacks.append(self._create_reporter)

    def get_view(self, entry_index=0):
        entry = self.entries[entry_index]
        return entry.process.run(self.reporters[entry.node].describe_cluster)

    def wait_for_problem(self, text):
        def find_problem():
            return next((problem for problem in self.get_view().problems if text in problem.message), None)

        self.wait_until(find_problem)
        return find_problem()

    def create_size_file(self, machine):
        return None

    def _create_reporter(self, machine):
        if isinstance(node := machine.node, EntryNode):
            context = SimpleNamespace(**vars(node), get_statistics=node.get_statistics, config_path=None)
            context.authenticator, context.check_health = Authenticator([]), node.check_health
            self.latencies[node] = LatencyMetrics()
            self.reporters[node] = ClusterReporter(context, self.latencies[node], self.create_size_file(machine))


@pytest.fixture
def cluster():
    with ObservedCluster() as cluster:
        yield cluster


def start_cluster(cluster, pipeline_count, **options):
    cluster.start(pipeline_count, **options)
    cluster.world.run_for(6)
    view = cluster.get_view()
    assert (view.health, view.problems) == ("healthy", [])
    assert {(member.version, member.fingerprint) for member in view.members} == {(__version__, view.fingerprint)}


def get_states(cluster):
    return {member.node_id: member.state for member in cluster.get_view().members}


def test_vacancies_degrade_the_cluster_and_count_the_nodes_to_start(cluster):
    start_cluster(cluster, 4)
    for pipeline in range(3):
        cluster.find_holder(pipeline, 1).process.kill()
    problem = cluster.wait_for_problem("3 vacant stages in 3 pipelines: pipeline/0/stage/1, ")
    assert problem.remedy.startswith("Start 3 stage nodes")
    assert (cluster.get_view().health, cluster.get_view().totals.ready_pipelines) == ("degraded", 1)
    for _ in range(3):
        cluster.start_stage()
    cluster.wait_until(lambda: cluster.get_view().health == "healthy")


@pytest.mark.parametrize("placement", ["pinned", "free"])
def test_a_lost_pipeline_stays_in_the_total_until_it_is_replaced(cluster, placement):
    start_cluster(cluster, 3, placement=placement)
    for stage in [cluster.find_holder(2, index) for index in range(3)]:
        stage.process.kill()
    assert cluster.wait_for_problem("Missing entirely: 1 of 3 pipelines").remedy.startswith("Start 3 stage nodes")
    cluster.start_entry()
    cluster.world.run_for(5)
    assert [cluster.get_view(index).totals.expected_pipelines for index in range(4)] == [3] * 4
    for _ in range(3):
        cluster.start_stage()
    cluster.wait_until(lambda: cluster.get_view().health == "healthy")
    assert cluster.get_view().totals.expected_pipelines == 3


def test_draining_nodes_lowers_the_expected_size(cluster):
    start_cluster(cluster, 2, entry_count=4)
    for machine in [cluster.entries[3], *(cluster.find_holder(1, index) for index in range(3))]:
        machine.process.spawn(machine.node.drain())
    cluster.world.run_for(30)
    view = cluster.get_view()
    assert (view.health, view.totals.expected_pipelines, view.totals.entry_nodes) == ("healthy", 1, 3)


def test_a_killed_entry_node_is_missing_until_it_is_replaced(cluster):
    start_cluster(cluster, 1)
    cluster.entries[2].process.kill()
    assert cluster.wait_for_problem("Missing: 1 of 3 entry nodes").remedy == "Start 1 entry node."
    cluster.start_entry()
    cluster.world.run_for(10)
    cluster.entries[2].process.kill()
    cluster.start_entry()  # Both are live members for some seconds, which must not raise the expected count.
    cluster.world.run_for(30)
    assert (cluster.get_view().problems, cluster.get_view().health) == ([], "healthy")


@pytest.mark.parametrize("uptime_s", [0.05, 1, 3])
def test_an_entry_node_that_is_killed_just_after_it_joined_is_missing(cluster, uptime_s):
    start_cluster(cluster, 1)
    entry = cluster.start_entry()
    cluster.wait_until(lambda: cluster.entries[0].node.membership.get_member(entry.node_id))
    cluster.world.run_for(uptime_s)
    entry.process.kill()
    cluster.wait_for_problem("Missing: 1 of 4 entry nodes")


@pytest.mark.parametrize("stage_index", [0, 1, 2])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_silent_stage_is_named_and_its_neighbors_are_not_blamed(cluster, fault, stage_index):
    start_cluster(cluster, 2)
    stage = cluster.find_holder(0, stage_index)
    getattr(stage.process, fault)()
    reasons, blamed_ids = set(), set()
    for _ in range(100):
        cluster.world.run_for(0.2)
        reasons.add(cluster.get_view().pipelines[0].reason)
        blamed_ids |= {node_id for node_id, state in get_states(cluster).items() if state != "serving"}
    assert blamed_ids == {stage.node.environment.node_id}
    assert {f"no answer from stage {stage_index}", f"vacant: stage {stage_index}"} <= reasons
    assert not [reason for reason in reasons if reason and ("blocked" in reason or "wired" in reason)]


def test_too_few_entry_nodes_is_an_outage_that_blames_no_survivor(cluster):
    start_cluster(cluster, 1)
    for entry in cluster.entries[1:]:
        entry.process.kill()
    cluster.wait_for_problem("Missing: 2 of 3 entry nodes")
    assert [problem.severity for problem in cluster.get_view().problems] == ["critical", "warning"]
    assert "failed" not in get_states(cluster).values()


def test_partial_traffic_figures_are_marked(cluster):
    start_cluster(cluster, 1)
    cluster.network.cut_links(cluster.entries[0].host, cluster.entries[1].host, udp=False)
    assert cluster.wait_for_problem("cover only 2 of 3 entry nodes").severity == "notice"


def test_a_blocked_link_names_both_nodes(cluster):
    start_cluster(cluster, 2)
    sender, receiver = cluster.find_holder(0, 1), cluster.find_holder(0, 2)
    cluster.network.cut_links(sender.host, receiver.host, udp=False)
    remedy = cluster.wait_for_problem("pipeline 0: the link from stage 1 to stage 2 is blocked").remedy
    assert "Allow TCP" in remedy and "No spare exists" in remedy
    blocked_ids = {node_id for node_id, state in get_states(cluster).items() if state == "blocked"}
    assert blocked_ids == {sender.node.environment.node_id, receiver.node.environment.node_id}


@pytest.mark.parametrize("fault", ["set_failing", "set_hung"])
@pytest.mark.parametrize("stage_index", [0, 1])
def test_a_stage_that_answers_but_cannot_work_is_named(cluster, fault, stage_index):
    start_cluster(cluster, 1)
    getattr(cluster.find_holder(0, stage_index), fault)(True)
    cluster.submit_request()
    assert "No spare" in cluster.wait_for_problem(f"1 node unable to work: pipeline/0/stage/{stage_index} at").remedy
    cluster.wait_for_problem("No pipeline is ready")
    assert f"Pipeline 0: stage {stage_index} cannot work: " in cluster.entries[0].node.describe_health()["detail"]


def test_an_outage_shows_waiting_requests_and_then_their_failure(cluster):
    start_cluster(cluster, 1)
    start_streams(cluster, 4)
    cluster.find_holder(0, 1).process.kill()
    for index in range(12):
        cluster.submit_request(entry=cluster.entries[index % 3])
    assert cluster.wait_for_problem("No pipeline is ready. Waiting: 16 requests.").severity == "critical"
    assert (cluster.get_view().health, cluster.get_view().activity.running_request_count) == ("down", 0)
    cluster.world.run_for(20)
    assert "Pipeline 0: vacant: stage 1." in cluster.entries[0].node.describe_health()["detail"]
    cluster.wait_until(lambda: cluster.get_view().events[0].message == "16 requests failed")


def test_nodes_that_cannot_fill_a_vacancy_are_not_spares(cluster):
    start_cluster(cluster, 2)
    cluster.find_holder(0, 1).process.kill()
    cluster.start_stage(2)
    other_backend = create_backend(msgspec.structs.replace(cluster.config.model, activation_bytes=128))
    cluster.create_backend = lambda process: other_backend
    for _ in range(4):
        cluster.start_stage()
    remedy = cluster.wait_for_problem("1 vacant stage").remedy
    assert remedy.startswith("Start 1 stage node") and "another model fingerprint cannot fill" in remedy
    cluster.wait_for_problem("4 nodes with another model fingerprint")
    assert [cluster.get_view().totals.stage_nodes[state] for state in ("spare", "other_model")] == [1, 4]


def test_a_loading_node_is_not_a_spare(cluster):
    start_cluster(cluster, 2)
    cluster.find_holder(0, 1).process.kill()
    cluster.wait_for_problem("1 vacant stage")

    def delay_loading(machine):
        machine.node.stage.load_model = lambda stage_index: asyncio.sleep(3600)

    cluster.start_callbacks.append(delay_loading)
    cluster.start_stage()
    cluster.wait_for_problem("1 node still loading")
    assert cluster.wait_for_problem("1 vacant stage").remedy.startswith("Wait")
    assert cluster.get_view().totals.stage_nodes["spare"] == 0


def test_every_entry_node_shows_the_traffic_of_all(cluster):
    start_cluster(cluster, 1)
    for _ in range(50):
        for entry, duration_s in zip(cluster.entries[1:], [0.0099, 0.99], strict=True):
            entry.node.service.actor.driver_table.received_token_count += 10
            cluster.latencies[entry.node].inter_token.record_duration(duration_s)
        cluster.latencies[cluster.entries[1].node].inter_token.record_duration(0.0099)
        cluster.world.run_for(0.1)
    for index in range(3):
        activity = cluster.get_view(index).activity
        assert (activity.entry_count, activity.tokens_per_s) == (3, pytest.approx(200, rel=0.05))
        assert 0.008 < activity.inter_token_s.median <= 0.01 and 0.8 < activity.inter_token_s.p99 <= 1
        assert activity.first_token_s.median is None


def test_one_kill_is_one_line_for_all_streams(cluster):
    start_cluster(cluster, 2)
    start_streams(cluster, 12, max_tokens=500)
    stream_count = cluster.get_view().pipelines[0].sequence_count
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(3)
    messages = [event.message for event in cluster.get_view().events if "interrupted" in event.message]
    assert messages == [f"{stream_count} streams moved from pipeline 0 because the pipeline was interrupted"]


@pytest.mark.parametrize(
    ("code", "refused_count", "expected_severity", "expected_health"),
    [
        ("overloaded", 1, "notice", "healthy"),
        ("overloaded", 3, "warning", "degraded"),
        ("overloaded", 980, "critical", "degraded"),
        ("stream_limit_exceeded", 3, "notice", "healthy"),
        ("rate_limit_exceeded", 980, "warning", "degraded"),
    ],
)
def test_refusals_are_a_problem_by_their_share(cluster, code, refused_count, expected_severity, expected_health):
    start_cluster(cluster, 1)
    for _ in range(20):
        cluster.submit_request()
        cluster.world.run_for(0.5)
    for _ in range(refused_count):
        cluster.reporters[cluster.entries[1].node].sampler.record_refusal(OverloadedError(code, "the cause"))
    problem = cluster.wait_for_problem(f"({refused_count} of {refused_count + 20} prompts)")
    assert (problem.severity, cluster.get_view().health) == (expected_severity, expected_health)
    assert ("the cause" in problem.message) == (code == "overloaded")
    cluster.world.run_for(PROMPT_WINDOW_S + 2)
    assert cluster.get_view().problems == []


def test_counts_outlast_the_entry_node_that_reported_them(cluster):
    start_cluster(cluster, 2)
    start_streams(cluster, 12, max_tokens=500)
    cluster.find_holder(0, 1).process.kill()
    cluster.world.run_for(3)
    before = cluster.get_view()
    for entry in cluster.entries[1:]:
        entry.process.kill()
    cluster.world.run_for(30)
    after = cluster.get_view()
    assert after.activity.failover_count >= before.activity.failover_count > 0
    assert [event for event in before.events if event not in after.events] == []


def test_a_report_that_is_repeated_late_or_truncated_is_counted_once():
    history = RequestHistory()
    for node_id, counts_by_time in [("a", {0: 2}), ("b", {1: 3}), ("a", {0: 2}), ("a", {0: 4, 20: 1}), ("a", {20: 1})]:
        events = [RequestEvent(time, count, "request", "failed") for time, count in counts_by_time.items()]
        history.record_activities({node_id: NodeActivity(failover_count=5, events=events)})
    assert ([event.count for event in history.events], history.failover_count) == ([7, 1], 10)


def test_events_name_each_spare_that_takes_over(cluster):
    start_cluster(cluster, 1, spare_count=2)
    expected_messages = []
    for remainder in ("Spares left: 1", "It was the last spare"):
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(30)
        address = cluster.find_holder(0, 1).node.membership.local_record.address
        expected_messages.insert(0, f"The spare at {address} took over pipeline/0/stage/1. {remainder}")
    assert [event.message for event in cluster.get_view().events if "spare" in event.message] == expected_messages


def test_a_spare_fills_only_a_vacancy_of_its_own_model():
    vacancies = [Vacancy(0, 0, "previous"), Vacancy(1, 0, "new")]
    assert list_unfillable_vacancies(vacancies, [Advertisement("new")] * 2) == vacancies[:1]


def test_a_failover_within_one_pipeline_is_a_restart():
    failovers = [{"time": time, "from_pipeline": 0, "to_pipeline": 0, "reason": "link_lost"} for time in (1, 2, 30)]
    assert [event.describe_event().message for event in group_events(map(describe_failover, failovers))] == [
        "2 streams restarted on pipeline 0 because the pipeline was interrupted",
        "1 stream restarted on pipeline 0 because the pipeline was interrupted",
    ]


def test_a_free_spare_is_left_for_the_vacancy_that_no_other_can_fill():
    spares = [Advertisement("model"), Advertisement("model", 0), Advertisement("model", 2, 7)]
    assert list_unfillable_vacancies([Vacancy(0, 0), Vacancy(0, 1), Vacancy(0, 2)], spares) == [Vacancy(0, 2)]


def test_the_expected_count_expires():
    expected = ExpectedCount(nodes_per_unit=8)
    expected.record_count(3, 24, now=0)
    expected.record_count(2, 16, now=PEAK_RETENTION_S)
    assert expected.count == 3
    expected.record_count(2, 16, now=PEAK_RETENTION_S + 1)
    assert expected.count == 2


def test_refusing_every_prompt_for_a_retiring_model_is_an_outage(cluster):
    start_cluster(cluster, 1)
    cluster.entries[0].node.model_selector.rank_models = lambda position_count: []
    assert cluster.wait_for_problem("The last pipeline is draining").remedy.startswith("Start a stage node")
    assert cluster.get_view().health == "down"
