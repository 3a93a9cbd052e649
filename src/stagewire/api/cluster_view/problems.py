"""Names each problem of the cluster once, with its remedy."""

import shlex
from collections import Counter
from collections.abc import Iterator, Sequence

from stagewire.api.cluster_view.credentials import find_credential_problems
from stagewire.api.cluster_view.load_problems import find_load_problems
from stagewire.api.cluster_view.members import MemberState, MemberView, label_member
from stagewire.api.cluster_view.model_change import find_model_change_problems
from stagewire.api.cluster_view.network_problems import find_network_problems
from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.refusals import find_refusal_problems
from stagewire.api.cluster_view.slow_nodes import find_slow_node_problems
from stagewire.api.cluster_view.snapshot import SEVERITIES, ClusterSnapshot, Problem, Severity, StoreProblem
from stagewire.api.cluster_view.vacancies import Vacancy, list_unfillable_vacancies
from stagewire.api.health import explain_health_reason
from stagewire.entry.request_log.interface import OLD_REQUESTS_GROUP_ID
from stagewire.pipeline.names import ENTRY_ROLE, StageName
from stagewire.pipeline.summary import PipelineState, PipelineSummary

MAX_COMMAND_SEEDS = 3

# The other states are reported as a vacancy, or as the state of a member.
_PIPELINE_REMEDIES: dict[PipelineState, str] = {
    "unresponsive": "Wait: probes name a dead or frozen stage within seconds.",
    "blocked": "Allow TCP between the `--listen` ports of the two nodes.",
    "wiring": "If this lasts, check TCP between the `--listen` ports of these stages and this entry node.",
}
_MEMBER_REMEDIES: dict[MemberState, tuple[Severity, str, str]] = {
    "unresponsive": (
        "warning",
        "not answering",
        "Check its process and network. A node that stays silent is declared dead within 20 s.",
    ),
    "failed": ("warning", "unable to work", "Read the node's log, correct the cause, and restart or replace it."),
    "other_model": (
        "notice",
        "with another model fingerprint, unable to serve this model",
        "Restart each with this entry node's [model] table and model files, or add its model as [previous_model].",
    ),
    "loading": ("notice", "still loading", "Wait. If this lasts, check the node's disk and its model download."),
    "draining": (
        "notice",
        "draining",
        "Wait: SIGTERM takes at most 25 s, and `stagewire drain` prints what it awaits.",
    ),
}
_STORE_REMEDIES: dict[StoreProblem, tuple[str, str]] = {
    "unwritable": (
        "unable to write the request log, because the disk is full, failing or hung",
        "Free disk space. Or start another entry node, and then run `stagewire drain` for this one.",
    ),
    "backlog": (
        "still copying stored requests, which have fewer copies meanwhile",
        "Wait, and stop no entry node until this ends.",
    ),
    "damaged_file": (
        "keeping a damaged request log, `requests.sqlite3.damaged-N`, which may contain deleted requests",
        "Check the disk. The node erases the file once every group is complete and none may have lost requests.",
    ),
}


def list_problems(snapshot: ClusterSnapshot) -> list[Problem]:
    """Return the problems, the most severe first."""
    problems = [
        *_find_outages(snapshot),
        *find_credential_problems(snapshot),
        *find_refusal_problems(snapshot),
        *find_load_problems(snapshot),
        *find_slow_node_problems(snapshot),
        *_find_member_problems(snapshot),
        *_find_vacancies(snapshot),
        *_find_pipeline_problems(snapshot),
        *_find_entry_problems(snapshot),
        *_find_blocked_groups(snapshot),
        *_find_store_problems(snapshot),
        *find_model_change_problems(snapshot),
        *find_network_problems(snapshot.members),
        *_find_mixed_versions(snapshot.members),
    ]
    return sorted(problems, key=lambda problem: SEVERITIES.index(problem.severity))


def _find_outages(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    message = explain_health_reason(snapshot.health_reason or "")
    if snapshot.health_reason == "draining":
        urls = [member.url for member in snapshot.members if member.url and member.state == "serving"]
        yield Problem("warning", message, f"Use another entry node{': ' if urls else '.'}{format_list(urls)}")
    elif snapshot.health_reason == "insufficient_entry_nodes":
        remedy = "Start entry nodes, or restore the network and the free disk space of those that run."
        yield Problem("critical", message, remedy, is_outage=True)
    elif snapshot.health_reason == "model_retiring":
        remedy = "Start a stage node to replace each one that is draining."
        yield Problem("critical", message, remedy, _build_command(snapshot, "stage"), is_outage=True)
    if any(pipeline.ready for pipeline in snapshot.pipelines):
        return
    message = "No pipeline is ready."
    if waiting_count := snapshot.activity.waiting_request_count:
        message += f" Waiting: {format_count(waiting_count, 'request')}."
    remedy = f"Restore one pipeline: a request fails once it has waited {snapshot.config.entry.stall_timeout_s:g} s."
    yield Problem("critical", message, remedy, is_outage=True)


def _find_vacancies(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    stage_count = snapshot.config.model.stage_count
    names = [  # The pipeline that is closest to ready comes first.
        StageName(pipeline.pipeline, stage)
        for pipeline in sorted(snapshot.pipelines, key=lambda each: each.stages.count(None))
        for stage, node_id in enumerate(pipeline.stages)
        if node_id is None
    ]
    missing_count = max(0, max(snapshot.expected_pipeline_count, 1) - len(snapshot.pipelines))
    member_digests = {member.node_id: member.fingerprint for member in snapshot.members}
    digests = {
        pipeline.pipeline: member_digests.get(node_id)
        for pipeline in snapshot.pipelines
        for node_id in filter(None, pipeline.stages)
    }
    vacancies = [Vacancy(*name, digests.get(name.pipeline)) for name in names]
    listed_count = min(missing_count, len(snapshot.spares) + 1)  # No spare would remain for the other pipelines.
    vacancies += [Vacancy(None, stage) for stage in range(stage_count)] * listed_count
    if not vacancies:
        return
    sentences = []
    if not snapshot.expected_pipeline_count:
        sentences.append(f"No pipeline has formed: one needs {format_count(stage_count, 'stage node')}.")
    elif missing_count:
        sentences.append(f"Missing entirely: {missing_count} of {snapshot.expected_pipeline_count} pipelines.")
    if names:
        pipelines = format_count(len({name.pipeline for name in names}), "pipeline")
        listed_names = format_list([str(name) for name in names])
        sentences.append(f"{format_count(len(names), 'vacant stage')} in {pipelines}: {listed_names}.")
    unfillable = list_unfillable_vacancies(vacancies, snapshot.spares)
    if sum(pipeline.ready for pipeline in snapshot.pipelines) >= snapshot.expected_pipeline_count > 0:
        yield Problem(
            "notice", " ".join(sentences), "The expected pipelines are ready, so the remaining stages may stop."
        )
        return
    remedy, command = _recommend_nodes(unfillable, (missing_count - listed_count) * stage_count, snapshot)
    if missing_count and snapshot.expected_pipeline_count:
        remedy += " If the cluster should be smaller, run `stagewire resize`."
    yield Problem("warning", " ".join(sentences), remedy, command)


def _recommend_nodes(
    vacancies: Sequence[Vacancy], unlisted_count: int, snapshot: ClusterSnapshot
) -> tuple[str, str | None]:
    """Return the remedy for `vacancies` and `unlisted_count` more, which no spare can fill, and its command."""
    if not vacancies:
        return "Wait: enough spares exist, and each takes a name once it has loaded its weights.", None
    count = sum(vacancy.model_digest in (None, snapshot.models[0].fingerprint) for vacancy in vacancies)
    nodes = format_count(count + unlisted_count, "stage node")
    sentences = [f"Start {nodes} with this entry node's [model] table."] if count else []
    if count < len(vacancies):
        sentences.append(
            "Restart the remaining stages of another model's pipeline with this entry node's [model] table."
        )
    if any(member.state == "other_model" and member.role != ENTRY_ROLE for member in snapshot.members):
        sentences.append("Nodes with another model fingerprint cannot fill a vacancy.")
    return " ".join(sentences), _build_command(snapshot, "stage")


def _build_seed_option(snapshot: ClusterSnapshot) -> list[str]:
    entries = [member for member in snapshot.members if member.role == ENTRY_ROLE and member.status == "alive"]
    return ["--seeds", ",".join(sorted(member.address for member in entries)[:MAX_COMMAND_SEEDS])]


def _build_command(snapshot: ClusterSnapshot, subcommand: str) -> str:
    """Return the command that starts a node. The words in capitals are for the operator to replace."""
    options = _build_seed_option(snapshot)
    if snapshot.config_path is not None:
        options += ["--config", str(snapshot.config_path)]
    return f"STAGEWIRE_CLUSTER_KEY_FILE=KEY_FILE stagewire {subcommand} --listen HOST:PORT {shlex.join(options)}"


def _find_pipeline_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    suspect_ids = {member.node_id for member in snapshot.members if member.state == "unresponsive"}
    unexplained_pipelines = [pipeline for pipeline in snapshot.pipelines if suspect_ids.isdisjoint(pipeline.stages)]
    for state, remedy in _PIPELINE_REMEDIES.items():
        if pipelines := [pipeline for pipeline in unexplained_pipelines if pipeline.state == state]:
            replacement, command = _describe_replacement(snapshot) if state == "blocked" else ("", None)
            yield Problem("warning", f"Not ready: {_format_reasons(pipelines)}.", remedy + replacement, command)


def _format_reasons(pipelines: Sequence[PipelineSummary]) -> str:
    """State each distinct reason once, after the pipelines that have it."""
    labels_by_reason: dict[str | None, list[str]] = {}
    for pipeline in pipelines:
        labels_by_reason.setdefault(pipeline.reason, []).append(f"pipeline {pipeline.pipeline}")
    return format_list([f"{format_list(labels)}: {reason}" for reason, labels in labels_by_reason.items()], "; ")


def _find_member_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    for state, (severity, predicate, remedy) in _MEMBER_REMEDIES.items():
        if members := [member for member in snapshot.members if member.state == state]:
            labels = format_list([_label_with_failure(member) for member in members])
            needs_spare = severity == "warning" and any(member.name for member in members)
            replacement, command = _describe_replacement(snapshot) if needs_spare else ("", None)
            message = f"{format_count(len(members), 'node')} {predicate}: {labels}."
            yield Problem(severity, message, remedy + replacement, command)


def _describe_replacement(snapshot: ClusterSnapshot) -> tuple[str, str | None]:
    """Return a sentence to append to a remedy, and its command."""
    if snapshot.spares:
        return " A spare can take the name.", None
    return " No spare exists, so start a stage node.", _build_command(snapshot, "stage")


def _label_with_failure(member: MemberView) -> str:
    return f"{label_member(member)} ({member.description})" if member.state == "failed" else label_member(member)


def _find_entry_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    live_count = sum(member.role == ENTRY_ROLE and member.is_live for member in snapshot.members)
    if (missing_count := snapshot.expected_entry_count - live_count) > 0:
        message = (
            f"Missing: {missing_count} of {snapshot.expected_entry_count} entry nodes. Accepting a prompt takes 2."
        )
        command = _build_command(snapshot, "entry --http HOST:HTTP_PORT --data-dir DIRECTORY")
        command = f"STAGEWIRE_API_KEYS_FILE=API_KEY_FILE {command}" if snapshot.is_key_required else command
        yield Problem("warning", message, f"Start {format_count(missing_count, 'entry node')}.", command)
    if snapshot.activity.entry_count < live_count:
        message = f"The traffic figures cover only {snapshot.activity.entry_count} of {live_count} entry nodes."
        yield Problem("notice", message, "If this lasts, check TCP between the `--listen` ports of the entry nodes.")


def _find_blocked_groups(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    if groups := [group for group in snapshot.blocked_groups if group.late_addresses]:
        yield Problem(
            "critical",
            f"The requests of {format_count(len(groups), 'group')} of the request log can get 503, because an entry "
            "node that is running does not answer or write in time.",
            "Check the disks, the load and the network of the entry nodes at "
            f"{format_list(sorted({address for group in groups for address in group.late_addresses}))}.",
        )
    if not (groups := [group for group in snapshot.blocked_groups if not group.late_addresses]):
        return
    addresses = sorted({address for group in groups for address in group.missing_addresses})
    subject = f"The requests of {format_count(len(groups), 'group')} of the request log get 503"
    if not addresses:
        yield Problem("critical", f"{subject}, because their only store has rebooted.", "Start a second entry node.")
        return
    arguments = shlex.join(addresses + _build_seed_option(snapshot))
    cause = "they have no majority without"
    if all(group.group_id == OLD_REQUESTS_GROUP_ID for group in groups):
        subject, cause = "Requests from before the upgrade may get 503", "their import waits for"
    yield Problem(
        "critical",
        f"{subject}, because {cause} the stores at {', '.join(addresses)}.",
        "Restart those entry nodes with their data directories, or restore the network. "
        "Run `stagewire forget` only for those that are gone for good.",
        f"STAGEWIRE_CLUSTER_KEY_FILE=KEY_FILE stagewire forget {arguments}",
    )


def _find_store_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    live_members = [member for member in snapshot.members if member.is_live and member.state != "draining"]
    for problem, (predicate, remedy) in _STORE_REMEDIES.items():
        if addresses := [item.address for item in live_members if snapshot.store_problems.get(item.node_id) == problem]:
            message = f"{format_count(len(addresses), 'entry node')} {predicate}: {format_list(addresses)}."
            yield Problem("warning", message, remedy)
    if snapshot.drain_delay_reason:
        cause, _, remedy = snapshot.drain_delay_reason.partition("; ")
        yield Problem("notice", f"This entry node's drain waits: {cause}.", f"To let it end, {remedy or 'wait'}.")


def _find_mixed_versions(members: Sequence[MemberView]) -> Iterator[Problem]:
    counts = Counter(member.version or "unknown" for member in members if member.is_live)
    if len(counts) > 1:
        versions = format_list([f"{version} on {format_count(count, 'node')}" for version, count in counts.items()])
        yield Problem("notice", f"Versions differ: {versions}.", "Finish the upgrade.")
