"""Simulated processes that share one virtual time, network and event log. A seed determines everything."""

import asyncio
from collections.abc import Callable, Coroutine
from random import Random
from typing import Any, ParamSpec, Self, TypeVar

from stagewire.testing.simulation.clock import START_UNIX_TIME, SimulatedClock
from stagewire.testing.simulation.connection import SimulatedConnection
from stagewire.testing.simulation.network import Endpoint, SimulatedNetwork
from stagewire.testing.simulation.scheduler import Handle, Scheduler, VirtualEventLoop, use_event_loop
from stagewire.transport.interface import Environment

P = ParamSpec("P")
T = TypeVar("T")

MAX_CLOCK_DRIFT = 200e-6


class World:
    """An exception that escapes from a callback or a task propagates out of `run_for` or `run_until`."""

    def __init__(self, seed: int = 0) -> None:
        self.random = Random(seed)
        self.scheduler = Scheduler()
        self.network = SimulatedNetwork(self.scheduler, self.create_random())
        self.processes: list[SimulatedProcess] = []
        self.events: list[dict[str, Any]] = []  # Each event's `time` is `START_UNIX_TIME + now`.
        self.event_callbacks: list[Callable[[dict[str, Any]], None]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def now(self) -> float:
        return self.scheduler.now

    def create_random(self) -> Random:
        return Random(self.random.getrandbits(64))

    def start_process(
        self, host: str, port: int = 7000, predecessor: "SimulatedProcess | None" = None
    ) -> "SimulatedProcess":
        """If `predecessor` ran on `host`, the machine has not rebooted, and its monotonic clock continues."""
        process = SimulatedProcess(self, host, port, predecessor if predecessor and predecessor.host == host else None)
        self.processes.append(process)
        return process

    def call_later(self, delay_s: float, callback: Callable[..., object], *arguments: Any) -> Handle:
        """Schedule `callback` outside every process."""
        return self.scheduler.schedule(self.now + delay_s, None, callback, arguments)

    def run_for(self, duration_s: float) -> None:
        self.scheduler.run(self.now + duration_s)

    def run_until(self, predicate: Callable[[], object], timeout_s: float, interval_s: float = 0.01) -> bool:
        """Return whether `predicate` held in time. It is evaluated every `interval_s`, or after each event if 0."""
        deadline = self.now + timeout_s
        if interval_s == 0:
            return self.scheduler.run(deadline, predicate)
        while not predicate():
            if self.now >= deadline:
                return False
            self.scheduler.run(min(self.now + interval_s, deadline))
        return True

    def write_event(self, event: str, node_id: str = "", /, **fields: object) -> None:
        self.events.append({"event": event, "time": START_UNIX_TIME + self.now, "node_id": node_id, **fields})
        for callback in self.event_callbacks:
            callback(self.events[-1])

    def get_events(self, event: str, **fields: object) -> list[dict[str, Any]]:
        """Return the events named `event` that have the values in `fields`."""
        return [
            record
            for record in self.events
            if record["event"] == event and all(record.get(name) == value for name, value in fields.items())
        ]

    def close(self) -> None:
        for process in self.processes:
            process.kill(silent=True)
            process.loop.discard_tasks()


class SimulatedProcess:
    def __init__(self, world: World, host: str, port: int, predecessor: "SimulatedProcess | None") -> None:
        random = world.create_random()
        self._world = world
        self.is_alive = True
        self.host = host
        self.node_id = f"{random.getrandbits(64):016x}"
        clock_rate = 1 + random.uniform(-MAX_CLOCK_DRIFT, MAX_CLOCK_DRIFT)
        offset_and_rate = random.uniform(0, 10_000), clock_rate
        self._offset_and_rate: tuple[float, float] = predecessor._offset_and_rate if predecessor else offset_and_rate
        self.loop = VirtualEventLoop(world.scheduler, *self._offset_and_rate)
        self.clock = SimulatedClock(world.scheduler, self.loop)
        self.endpoint = Endpoint(world.network, self.loop, self.node_id, host, port)
        self.address = self.endpoint.address
        self.environment = Environment(self.node_id, self.clock, random, self.endpoint, log=self)

    @property
    def is_paused(self) -> bool:
        return self.is_alive and not self.loop.is_runnable

    def write_event(self, event: str, /, **fields: object) -> None:
        if isinstance(time := fields.get("last_processed_at"), float):  # The log has true times only.
            fields["last_processed_at"] = time - self.clock.unix_offset_s
        if self.is_alive:
            self._world.write_event(event, self.node_id, **fields)

    def run(self, function: Callable[P, T], /, *arguments: P.args, **keywords: P.kwargs) -> T:
        """Call `function` now, with this process's event loop as the running loop."""
        with use_event_loop(self.loop):
            return function(*arguments, **keywords)

    def spawn(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self.loop.create_task(coroutine)

    def run_until_complete(self, coroutine: Coroutine[Any, Any, T], timeout_s: float = 120.0) -> T:
        """Advance the world until `coroutine` ends. Return its result or raise its exception."""
        task = self.spawn(coroutine)
        if not self._world.run_until(task.done, timeout_s, interval_s=0):
            raise AssertionError(f"{coroutine} did not finish within {timeout_s} s of virtual time")
        return task.result()

    def kill(self, silent: bool = False) -> None:
        """End the process as SIGKILL does. If `silent`, its machine disappears too, so peers receive no reset."""
        if self.is_alive:
            self.is_alive = False
            self.loop.kill()
            self.endpoint.close(silent=silent)
            self._world.call_later(0, self.loop.discard_tasks)

    def pause(self) -> None:
        """Freeze the process as SIGSTOP does. Its clock keeps running, and its kernel keeps acknowledging data."""
        self.loop.pause()

    def resume(self) -> None:
        """Continue after `pause`. The seed decides whether overdue timers run before or after the buffered input."""
        input_priority = self._world.random.choice((-1, 0, 1))

        def get_priority(handle: Handle) -> int:
            is_input = isinstance(getattr(handle.callback, "__self__", None), SimulatedConnection | Endpoint)
            return input_priority if is_input else 0

        self.loop.resume(get_priority)
