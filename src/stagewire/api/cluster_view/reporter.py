"""Builds the body of `GET /v1/cluster` from this node's view and the reports of the other entry nodes."""

import itertools
from collections import Counter, deque
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, get_args

import msgspec
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from stagewire.api.cluster_view.activity import ActivitySampler, ClusterActivity, NodeActivity, sum_activities
from stagewire.api.cluster_view.capacity import ExpectedCount, Peak
from stagewire.api.cluster_view.drafts import DraftSampler, DraftView
from stagewire.api.cluster_view.events import MAX_RECENT_EVENTS, Event, MemberEventLog
from stagewire.api.cluster_view.kv_cache import KvCacheView, describe_kv_cache
from stagewire.api.cluster_view.load import LoadEstimator, LoadView
from stagewire.api.cluster_view.members import Condition, MemberState, MemberView, describe_member, find_entry_condition
from stagewire.api.cluster_view.model_change import describe_model
from stagewire.api.cluster_view.problems import list_problems
from stagewire.api.cluster_view.request_history import RequestCounts, RequestHistory
from stagewire.api.cluster_view.size_file import SavedSize, SizeFile
from stagewire.api.cluster_view.slow_nodes import SlowNodeMonitor
from stagewire.api.cluster_view.snapshot import SEVERITIES, ClusterSnapshot, ModelView, Problem, StoreProblem
from stagewire.api.context import ApiContext
from stagewire.api.health import REPAIR_REASON
from stagewire.api.latency import LatencyMetrics
from stagewire.api.metrics import METRIC_PREFIX
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.size_setting import DeclaredSize
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.advertisement import Advertisement, compute_model_digest, parse_advertisement
from stagewire.transport.interface import NodeId

HISTORY_SAMPLE_COUNT = 120

Health = Literal["healthy", "degraded", "down"]


class PastActivity(msgspec.Struct, array_like=True):
    request_counts: dict[NodeId, RequestCounts]
    member_events: list[Event]


class EntryReport(msgspec.Struct, array_like=True):
    activity: NodeActivity
    health_reason: str | None
    peaks: dict[str, Peak]  # By role.
    history_started_at: float  # Unix seconds since which some entry node has always been running.
    store_problem: StoreProblem | None
    live_counts: dict[str, int] = {}  # Of the members that it knew with `peaks`, by role.
    declared_size: DeclaredSize = DeclaredSize()
    past_source_ids: list[NodeId] = []  # The peers whose `past_activity` it has received.
    past_activity: PastActivity | None = None  # While a peer lacks it, as after that peer's start.


class Totals(msgspec.Struct):
    ready_pipelines: int
    expected_pipelines: int
    entry_nodes: int
    stage_nodes: dict[MemberState, int]


class ClusterView(msgspec.Struct):
    node_id: NodeId
    model: str
    fingerprint: str
    stage_count: int
    health: Health
    totals: Totals
    problems: list[Problem]
    activity: ClusterActivity
    events: list[Event]  # Newest first.
    members: list[MemberView]
    pipelines: list[PipelineSummary]
    models: list[ModelView]  # That of `[model]`, then that of `[previous_model]`, if any.
    kv_cache: KvCacheView
    load: LoadView
    drafts: DraftView


class ClusterReporter(Collector):
    def __init__(self, context: ApiContext, latency: LatencyMetrics, size_file: SizeFile | None = None) -> None:
        self.history: deque[ClusterActivity] = deque(maxlen=HISTORY_SAMPLE_COUNT)
        self._context = context
        self._membership = context.membership
        self._environment = context.membership.environment
        self._model_digests = [compute_model_digest(model.backend.fingerprint) for model in context.models]
        self.sampler = ActivitySampler(context, latency)
        self._request_history, self._draft_sampler = RequestHistory(), DraftSampler()
        self._load_estimator, self._slow_nodes = (
            LoadEstimator(context.config.entry),
            SlowNodeMonitor(context.membership),
        )
        self._member_events = MemberEventLog(context.membership, lambda: len(self._list_spares()))
        self._expected_counts = {
            STAGE_ROLE: ExpectedCount(context.config.model.stage_count),
            ENTRY_ROLE: ExpectedCount(1),
        }
        self._has_adopted_peaks = False
        self._past_source_ids: set[NodeId] = set()
        self._live_ids: dict[str, list[NodeId]] = {}  # By role, until a member's liveness changes.
        self._history_started_at = self._environment.clock.get_unix_time()
        self._size_file = size_file
        self._saved_size = size_file.load_size() if size_file else None
        self._applied_size = DeclaredSize()
        if self._saved_size is not None:
            context.size_setting.merge_size(self._saved_size.declared)
        self._topic = context.exchange.register_topic("activity", EntryReport, self._build_report)
        self._topic.subscribers.append(lambda report: context.size_setting.merge_size(report.declared_size))
        context.membership.subscribe(self._handle_member_change)
        self._count_entry_nodes()

    def describe_cluster(self) -> ClusterView:
        context, reports = self._context, self._topic.get_peer_reports()
        health_reason, pipelines = self._check_service(), context.dispatcher.describe_pipelines()
        self._record_pipeline_count(sum(pipeline.state in ("ready", "other_model") for pipeline in pipelines))
        health_reasons = {node_id: report.health_reason for node_id, report in reports.items()}
        health_reasons[self._environment.node_id] = health_reason
        conditions = _collect_conditions(pipelines, health_reasons, health_reason)
        members = [
            describe_member(record, self._model_digests, conditions) for record in self._membership.get_members()
        ]
        for member in members:
            member.slowness = self._slow_nodes.reasons.get(member.node_id) if member.is_live else None
        models = [describe_model(model.backend, members, pipelines) for model in context.models]
        activities = list(self._collect_activities().values())
        activity, load = self._sum_activities(activities), self._load_estimator.view
        ready_count, declared = sum(pipeline.ready for pipeline in pipelines), context.size_setting.size
        expected_pipeline_count = max(self._expected_counts[STAGE_ROLE].count, len(pipelines))
        if declared.pipeline_count is not None:
            expected_pipeline_count = max(declared.pipeline_count, ready_count)
        snapshot = ClusterSnapshot(
            node_id=self._environment.node_id,
            config=context.config,
            config_path=context.config_path,
            is_key_required=context.authenticator.is_key_required,
            models=models,
            members=members,
            pipelines=pipelines,
            spares=self._list_spares(),
            expected_pipeline_count=expected_pipeline_count,
            expected_entry_count=declared.entry_count or self._expected_counts[ENTRY_ROLE].count,
            activity=activity,
            refusal_reason=max(activities, key=lambda item: item.prompts.overloaded).refusal_reason,
            health_reason=health_reason,
            store_problems={node_id: report.store_problem for node_id, report in reports.items()}
            | {self._environment.node_id: self._find_store_problem()},
            blocked_groups=context.service.log.list_blocked_groups(),
            drain_delay_reason=context.service.drain_delay_reason,
            load=load,
        )
        problems = list_problems(snapshot)
        stage_states = Counter(member.state for member in members if member.role == STAGE_ROLE)
        totals = Totals(
            ready_count,
            expected_pipeline_count,
            len(self._list_live_nodes(ENTRY_ROLE)),
            {state: stage_states[state] for state in get_args(MemberState)},
        )
        return ClusterView(
            self._environment.node_id,
            context.models[0].backend.model_id,
            self._model_digests[0],
            context.config.model.stage_count,
            _rate_health(problems),
            totals,
            problems,
            activity,
            self._list_events(),
            members,
            pipelines,
            models,
            describe_kv_cache((item.cache_token_counts for item in activities), pipelines),
            load,
            self._draft_sampler.view,
        )

    def collect(self) -> list[Metric]:
        view = self.describe_cluster()
        expected_count, load, slow_count = view.totals.expected_pipelines, view.load, len(self._slow_nodes.reasons)
        severities = Counter(problem.severity for problem in view.problems)
        prompts = self.sampler.prompt_totals
        groups = self._context.service.log.list_blocked_groups()
        blocked_counts = Counter(address for group in groups for address in set(group.missing_addresses))
        return [
            CounterMetricFamily(METRIC_PREFIX + "requests_limited", "Refusals by an API key's limit", prompts.limited),
            CounterMetricFamily(METRIC_PREFIX + "requests_overloaded", "Refusals by overload", prompts.overloaded),
            GaugeMetricFamily(METRIC_PREFIX + "pipelines_expected", "Pipelines before any crash", expected_count),
            GaugeMetricFamily(METRIC_PREFIX + "pipelines_needed", "Pipelines for the load", load.pipelines_needed),
            GaugeMetricFamily(METRIC_PREFIX + "cluster_utilization", "Demand over capacity", load.utilization),
            GaugeMetricFamily(METRIC_PREFIX + "cluster_slowdown", "Token time over its idle value", load.slowdown),
            GaugeMetricFamily(METRIC_PREFIX + "cluster_slow_nodes", "Nodes far slower than their peers", slow_count),
            _build_gauge(
                "missing_store_groups", "Groups without a majority that lack a store", "address", blocked_counts
            ),
            _build_gauge("cluster_stage_nodes", "Stage nodes by state", "state", view.totals.stage_nodes),
            _build_gauge("cluster_problems", "Problems", "severity", {name: severities[name] for name in SEVERITIES}),
        ]

    def _build_report(self) -> EntryReport:
        clock, reports = self._environment.clock, self._topic.get_peer_reports()
        if reports and not self._has_adopted_peaks and not any(map(self._may_predate_drain, reports.values())):
            self._adopt_peaks(list(reports.values()))
        self._apply_declared_size()
        self._import_past_activity(reports)
        self._record_pipeline_count(self._context.dispatcher.count_ready_pipelines())
        self._count_entry_nodes()
        self.sampler.update_activity()
        activities, views = self._collect_activities(), self._list_ready_views()
        demands = {node_id: activity.demand for node_id, activity in activities.items()}
        self._load_estimator.update_view(demands, views, clock.now())
        self.history.append(self._sum_activities(list(activities.values())))
        self._slow_nodes.review_nodes(views, {node_id: item.stall_share for node_id, item in activities.items()})
        self._draft_sampler.record_views(views, clock.now())
        health_reason = self._check_service()
        peaks = {role: expected.get_peak(clock.now()) for role, expected in self._expected_counts.items()}
        if self._size_file is not None and self._has_adopted_peaks:
            self._size_file.save_size(SavedSize(clock.get_unix_time(), peaks, self._applied_size))
        return EntryReport(
            self.sampler.activity,
            health_reason,
            peaks,
            self._history_started_at,
            self._find_store_problem(),
            {role: len(self._list_live_nodes(role)) for role in peaks},
            self._applied_size,
            sorted(self._past_source_ids),
            self._export_past_activity(reports.values()),
        )

    def _import_past_activity(self, reports: Mapping[NodeId, EntryReport]) -> None:
        """A peer that was silent sends it again, because it may have seen what this node has missed."""
        self._past_source_ids &= reports.keys()
        for node_id, report in reports.items():
            if report.past_activity is not None and node_id not in self._past_source_ids:
                self._past_source_ids.add(node_id)
                self._request_history.record_activities(report.past_activity.request_counts)
                self._member_events.add_peer_events(report.past_activity.member_events)

    def _export_past_activity(self, reports: Iterable[EntryReport]) -> PastActivity | None:
        if all(self._environment.node_id in report.past_source_ids for report in reports):
            return None
        return PastActivity(self._request_history.export_counts(), self._member_events.list_events())

    def _apply_declared_size(self) -> None:
        """A count that returns to `auto` starts from the present size, and not from a peak that was given up."""
        old, new = self._applied_size, self._context.size_setting.size
        if old.pipeline_count != new.pipeline_count:
            self._expected_counts[STAGE_ROLE] = ExpectedCount(self._context.config.model.stage_count)
        if old.entry_count != new.entry_count:
            self._expected_counts[ENTRY_ROLE] = ExpectedCount(1)
        self._applied_size = new

    def _list_ready_views(self) -> list[PipelineView]:
        dispatcher = self._context.dispatcher
        views = dispatcher.views.values()
        return [view for view in views if view.is_ready and view.wiring.fingerprint in dispatcher.fingerprints]

    def _may_predate_drain(self, report: EntryReport) -> bool:
        """Such a report's peaks include a node whose drain this node will not count again."""
        return any(count > len(self._list_live_nodes(role)) for role, count in report.live_counts.items())

    def _adopt_peaks(self, reports: Sequence[EntryReport]) -> None:
        """The saved size is obsolete if the peers have observed the cluster ever since it was saved."""
        clock, peak_tables = self._environment.clock, [report.peaks for report in reports]
        self._history_started_at = min(self._history_started_at, *(report.history_started_at for report in reports))
        if self._saved_size is not None and self._saved_size.saved_at < self._history_started_at:
            peak_tables.append(self._saved_size.get_current_peaks(clock.get_unix_time()))
        for peaks in peak_tables:
            for role, peak in peaks.items():
                self._expected_counts[role].adopt_peak(peak, clock.now())
        self._has_adopted_peaks = True

    def _check_service(self) -> str | None:
        """A repair is a problem of the stores, during which this node serves."""
        return None if (reason := self._context.check_health()) == REPAIR_REASON else reason

    def _find_store_problem(self) -> StoreProblem | None:
        statistics = self._context.get_statistics()
        if statistics.get("request_log_writable") == 0:
            return "unwritable"
        if statistics.get("request_log_has_backlog"):
            return "backlog"
        return "damaged_file" if statistics.get("request_log_damaged_files") else None

    def _record_pipeline_count(self, count: int) -> None:
        expected = self._expected_counts[STAGE_ROLE]
        expected.record_count(count, len(self._list_live_nodes(STAGE_ROLE)), self._environment.clock.now())
        expected.count = min(expected.count, self._context.config.cluster.pipeline_count or expected.count)

    def _count_entry_nodes(self) -> None:
        """A killed node and its replacement are both live members, so only answers to one round of pings add up."""
        node_ids, expected = self._list_live_nodes(ENTRY_ROLE), self._expected_counts[ENTRY_ROLE]
        answer_counts = itertools.count(2)  # With this node.

        def record_count(count: int) -> None:
            count = min(count, len(self._list_live_nodes(ENTRY_ROLE)))
            expected.record_count(count, count, self._environment.clock.now())

        record_count(max(1, expected.count))
        if len(node_ids) > expected.count:
            for node_id in node_ids:
                self._membership.measure_round_trip(node_id, lambda _: record_count(next(answer_counts)), 1)

    def _list_live_nodes(self, role: str) -> list[NodeId]:
        if role not in self._live_ids:
            self._live_ids[role] = [record.node_id for record in self._membership.get_members(role) if record.is_live]
        return self._live_ids[role]

    def _list_spares(self) -> list[Advertisement]:
        return [
            advertisement
            for record in self._membership.get_members()
            if record.role == STAGE_ROLE and not record.claims
            if describe_member(record, self._model_digests, {}).state in ("spare", "loading")
            if (advertisement := parse_advertisement(record.tags))
        ]

    def _collect_activities(self) -> dict[NodeId, NodeActivity]:
        """Return the current activity of each entry node, and add it to the request history."""
        activities = {node_id: report.activity for node_id, report in self._topic.get_peer_reports().items()}
        activities[self._environment.node_id] = self.sampler.activity
        self._request_history.record_activities(activities)
        return activities

    def _sum_activities(self, activities: Sequence[NodeActivity]) -> ClusterActivity:
        total = sum_activities(
            activities, self._request_history.failover_count, self._environment.clock.get_unix_time()
        )
        total.utilization = self._load_estimator.view.utilization
        return total

    def _list_events(self) -> list[Event]:
        events = self._member_events.list_events()
        events += [event.describe_event() for event in self._request_history.events]
        events += self._slow_nodes.events
        return sorted(events, key=lambda event: event.time, reverse=True)[:MAX_RECENT_EVENTS]

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if bool(old and old.is_live) != bool(new and new.is_live):
            self._live_ids.clear()
        if new is None or (expected := self._expected_counts.get(new.role)) is None:
            return
        was_live, now = old is not None and old.is_live, self._environment.clock.now()
        if was_live and new.status is MemberStatus.LEFT:
            expected.record_drain(new.qualified_address, len(self._list_live_nodes(new.role)), now)
        elif new.is_live and not was_live:
            if old is None:
                expected.record_join(new.qualified_address, now, is_crashed_address=self._replaces_crashed_node(new))
            if new.role == ENTRY_ROLE:
                self._count_entry_nodes()

    def _replaces_crashed_node(self, new: MemberRecord) -> bool:
        return any(
            record.qualified_address == new.qualified_address
            and record.node_id != new.node_id
            and record.status is not MemberStatus.LEFT
            for record in self._membership.get_members()
        )


def _collect_conditions(
    pipelines: Sequence[PipelineSummary], health_reasons: Mapping[NodeId, str | None], local_reason: str | None
) -> dict[NodeId, Condition]:
    conditions = {
        node_id: condition
        for node_id, reason in health_reasons.items()
        if (condition := find_entry_condition(reason, local_reason))
    }
    for pipeline in pipelines:
        for node_id in pipeline.blocked_link or ():
            conditions[node_id] = "blocked", str(pipeline.reason)
        for stage, reason in pipeline.failures.items():
            if pipeline.state == "failed" and (holder_id := pipeline.stages[stage]):
                conditions[holder_id] = "failed", reason
    return conditions


def _rate_health(problems: Sequence[Problem]) -> Health:
    if any(problem.is_outage for problem in problems):
        return "down"
    return "healthy" if all(problem.severity == "notice" for problem in problems) else "degraded"


def _build_gauge(name: str, description: str, label: str, values: Mapping[Any, int]) -> Metric:
    gauge = GaugeMetricFamily(METRIC_PREFIX + name, description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge
