"""Production stage nodes and entry nodes in one simulated world, with clients whose output can be verified."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Literal, Self, TypeVar

from msgspec.structs import replace

from stagewire.config import ComputeConfig, Config, ModelConfig
from stagewire.entry.records import RequestRecord
from stagewire.membership import MembershipSettings
from stagewire.model.interface import ModelBackend, SamplingParams
from stagewire.model.reference import ReferenceModel
from stagewire.node.entry_node import EntryNode
from stagewire.node.stage_node import StageNode
from stagewire.pipeline.names import StageName
from stagewire.pipeline.priority import Priority
from stagewire.testing import checks
from stagewire.testing.simulation.backend import FIRST_FAILING_TOKEN_ID, SimulatedBackend
from stagewire.testing.simulation.client import SimulatedClient
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.host import SimulatedHost
from stagewire.testing.simulation.links import Hosts, LinkConditions, LinkRule
from stagewire.testing.simulation.machine import EntryMachine, Machine, StageMachine
from stagewire.testing.simulation.scheduler import Handle
from stagewire.testing.simulation.world import SimulatedProcess, World

Placement = Literal["pinned", "stage", "free"]
M = TypeVar("M", StageMachine, EntryMachine)

SMALL_CONFIG = Config(model=ModelConfig(stage_count=3, activation_bytes=64, kv_bytes_per_token=16))


class SimulatedCluster:
    """Hosts are named entry-0, entry-1, stage-0 and so on. Faults go through `network` and `machine.process`."""

    def __init__(self, seed: int = 0, config: Config = SMALL_CONFIG) -> None:
        self.world = World(seed)
        self.network = self.world.network
        self.config = config
        self.membership_settings = MembershipSettings()
        self.seeds = ["entry-0:7000", "entry-1:7000", "stage-0:7000"]
        self.machines: list[Machine] = []  # Including those whose process has ended.
        self.clients: list[SimulatedClient] = []
        self.reference = ReferenceModel(config.model)
        self.create_backend: Callable[[SimulatedProcess], ModelBackend] = lambda _: SimulatedBackend(config.model)
        self.create_host: Callable[[], SimulatedHost] = SimulatedHost  # By default a stage has no disk.
        self.hosts: dict[str, SimulatedHost] = {}  # By the node id of each stage.
        self.get_compute: Callable[[str], ComputeConfig] = lambda host: self.config.compute
        self.start_callbacks: list[Callable[[Machine], None]] = []  # Each runs inside a new process, before it starts.
        self._host_numbers = {"stage": itertools.count(), "entry": itertools.count()}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.world.close()

    @property
    def live_machines(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.process.endpoint.is_open]

    @property
    def stages(self) -> list[StageMachine]:
        return [machine for machine in self.live_machines if isinstance(machine, StageMachine)]

    @property
    def entries(self) -> list[EntryMachine]:
        return [machine for machine in self.live_machines if isinstance(machine, EntryMachine)]

    def start(
        self, pipeline_count: int = 1, entry_count: int = 3, spare_count: int = 0, placement: Placement = "pinned"
    ) -> Self:
        """Start the nodes, and run until every entry node is healthy and sees every pipeline ready."""
        for _ in range(entry_count):
            self.start_entry()
        for pipeline, stage_index in itertools.product(range(pipeline_count), range(self.config.model.stage_count)):
            self.start_stage(None if placement == "free" else stage_index, pipeline if placement == "pinned" else None)
        self.wait_until(lambda: self.is_ready(pipeline_count))
        for _ in range(spare_count):
            self.start_stage()
        return self

    def start_stage(
        self,
        stage_index: int | None = None,
        pipeline: int | None = None,
        *,
        host: str | None = None,
        site: str = "",
        compute: ComputeConfig | None = None,
    ) -> StageMachine:
        """Start a stage node whose delays are `compute`, by default those that `get_compute` gives for its host."""
        process = self.world.start_process(host or self.allocate_host("stage"))
        compute = replace(compute or self.get_compute(process.host))
        node = process.run(
            StageNode,
            process.environment,
            replace(self.config, compute=compute),
            seeds=self.seeds,
            membership_settings=self.membership_settings,
            site=site,
            stage_index=stage_index,
            pipeline=pipeline,
            backend=self.create_backend(process),
            host=self.hosts.setdefault(process.node_id, self.create_host()),
        )
        machine = StageMachine(
            process=process, node=node, site=site, stage_index=stage_index, pipeline=pipeline, compute=compute
        )
        return self._start_machine(machine)

    def start_entry(
        self, disk: SimulatedDisk | None = None, *, host: str | None = None, site: str = ""
    ) -> EntryMachine:
        """Start an entry node on `disk`, by default on an empty one."""
        process = self.world.start_process(
            host or self.allocate_host("entry"), predecessor=disk.last_process if disk else None
        )
        disk = disk or SimulatedDisk(self.world)
        backend = self.create_backend(process)
        node = process.run(
            EntryNode,
            process.environment,
            replace(self.config, compute=self.get_compute(process.host)),
            disk.open(process),
            seeds=self.seeds,
            membership_settings=self.membership_settings,
            site=site,
            backend=backend,
        )
        return self._start_machine(EntryMachine(process=process, node=node, site=site, disk=disk))

    def limit_link_rate(self, activations_per_s: float, hosts: Hosts | None = None) -> LinkRule:
        """Limit the activations and KV blocks that each of `hosts` (default: every host) sends, in total."""
        conditions = LinkConditions(payload_bytes_per_s=activations_per_s * self.config.model.activation_bytes)
        return self.network.add_conditions(conditions, hosts, one_way=True)

    def block_payloads(self, host: str) -> LinkRule:
        """`host` receives no activation and no KV block, while small messages pass."""
        return self.network.add_conditions(LinkConditions(blocks_payloads=True), None, host, one_way=True)

    def pause_repeatedly(self, machine: Machine, durations_s: Iterator[float]) -> Callable[[], None]:
        """Pause and resume `machine` in turn, for each of `durations_s`. Return the function that ends this."""
        process = machine.process
        return self._alternate(lambda: None if machine.is_draining else process.pause(), process.resume, durations_s)

    def cut_repeatedly(self, host: str, durations_s: Iterator[float]) -> Callable[[], None]:
        """Cut `host` off and reconnect it in turn, for each of `durations_s`. Return the function that ends this."""
        rules: list[LinkRule] = []

        def reconnect_host() -> None:
            if rules:
                self.network.remove_rule(rules.pop())

        return self._alternate(lambda: rules.append(self.network.cut_links(host)), reconnect_host, durations_s)

    def allocate_host(self, role: str) -> str:
        return f"{role}-{next(self._host_numbers[role])}"

    def find_holder(self, pipeline: int, stage_index: int) -> StageMachine:
        """Return the live stage that holds this name in its own view."""
        name = str(StageName(pipeline, stage_index))
        for stage in self.stages:
            if stage.node.registry.resolve_name(name) == stage.node.stage.address:
                return stage
        raise LookupError(f"no live stage holds {name}")

    def is_ready(self, pipeline_count: int, draining_entries: Sequence[EntryMachine] = ()) -> bool:
        return all(
            entry.is_started
            and entry.node.service.check_health() == ("draining" if entry in draining_entries else None)
            and sum(summary.ready for summary in entry.node.dispatcher.describe_pipelines()) >= pipeline_count
            for entry in self.entries
        )

    def submit_request(
        self,
        prompt_ids: Sequence[int] | None = None,
        sampling: SamplingParams | None = None,
        *,
        entry: EntryMachine | None = None,
        principal: str = "principal",
        user: str = "",
        key: str | None = None,
        priority: Priority = Priority.DEFAULT,
    ) -> SimulatedClient:
        """Start a client. By default it sends a unique prompt of 40 tokens and asks for 100 tokens."""
        number = len(self.clients)
        record = RequestRecord(
            request_id=key or f"request-{number}",
            principal=principal,
            user=user,
            created_at=0.0,
            fingerprint=self.reference.backend.fingerprint,
            prompt_ids=list(prompt_ids or range(number, number + 40)),
            sampling=sampling or SamplingParams(max_tokens=100, ignore_eos=True),
            priority=priority,
        )
        client = SimulatedClient(self.world, record, lambda: self.entries)
        self.clients.append(client)
        client.connect(entry)
        return client

    def submit_failing_request(self, stage_index: int = 0) -> SimulatedClient:
        """Start a client whose request makes `forward` raise at `stage_index` of every pipeline."""
        return self.submit_request([FIRST_FAILING_TOKEN_ID + stage_index, *range(len(self.clients) % 40)])

    def wait_until(self, predicate: Callable[[], object], timeout_s: float = 60.0) -> None:
        if not self.world.run_until(predicate, timeout_s):
            raise AssertionError(f"the condition did not hold within {timeout_s} s: {self.find_actor_failures()}")

    def verify_completion(self, timeout_s: float = 60.0) -> None:
        """Run until every client has finished. Raise unless each received the whole reference output.

        A failing request must instead end with `generation_failed`.
        """
        self.wait_until(lambda: all(client.is_finished for client in self.clients), timeout_s)
        failures = [
            f"{client.record.request_id} failed: {client.stream.error_code}"
            for client in self.clients
            if client.stream.error_code != client.expected_error_code
        ]
        if violations := failures + self.find_stream_violations() + self.find_actor_failures():
            raise AssertionError("\n".join(violations))

    def find_stream_violations(self) -> list[str]:
        """Apply the checks of `stagewire verify` for durability, output and epochs."""
        streams = [client.stream for client in self.clients]
        retained = (client.stream for client in self.clients if not client.has_expired or client.stream.not_found_at)
        mismatches = (
            checks.describe_mismatch(
                client.stream, self.reference.generate(client.record.prompt_ids, client.record.sampling)
            )
            for client in self.clients
        )
        return [
            *(f"I4: {message}" for message in checks.find_epoch_violations(self.world.events)),
            *(f"I7: {message}" for message in checks.find_durability_violations(retained)),
            *(f"I8: {message}" for message in (*checks.find_order_violations(streams), *mismatches) if message),
        ]

    def find_actor_failures(self) -> list[str]:
        """Supervision hides an exception from clients, but it is still a bug."""
        events = self.world.get_events("actor_failed") + self.world.get_events("message_undecodable")
        return [f"exception: {event}" for event in events]

    def _alternate(
        self, start_fault: Callable[[], None], end_fault: Callable[[], None], durations_s: Iterator[float]
    ) -> Callable[[], None]:
        timer: Handle
        actions = itertools.cycle((start_fault, end_fault))

        def run_action() -> None:
            nonlocal timer
            next(actions)()
            timer = self.world.call_later(next(durations_s), run_action)

        def stop_alternation() -> None:
            timer.cancel()
            end_fault()

        timer = self.world.call_later(0, run_action)
        return stop_alternation

    def _start_machine(self, machine: M) -> M:
        self.machines.append(machine)
        for callback in self.start_callbacks:
            machine.process.run(callback, machine)
        machine.process.spawn(machine.start())
        return machine
