"""A run's clients. Some cancel, reconnect, look their request up, or leave directly after acceptance."""

import itertools
from collections.abc import Callable

from stagewire.entry.request_log.ids import get_shard
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.priority import Priority
from stagewire.testing.simulation.backend import FIRST_FAILING_TOKEN_ID
from stagewire.testing.simulation.client import SimulatedClient
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.machine import EntryMachine
from stagewire.testing.simulation.shape import MAX_CONTEXT_TOKENS, MAX_OUTPUT_TOKENS, RunShape

_VOCABULARY_SIZE = 4096


class Workload:
    def __init__(self, cluster: SimulatedCluster, shape: RunShape) -> None:
        self.detached_clients: list[SimulatedClient] = []
        self.submit_callbacks: list[Callable[[SimulatedClient], None]] = []
        self.acceptance_callbacks: list[Callable[[SimulatedClient], None]] = []
        self._cluster = cluster
        self._world = cluster.world
        self._shape = shape
        self._random = random = cluster.world.create_random()
        self._shared_prefix = self._choose_tokens(shape.shared_prefix_tokens)
        keys = (f"request-{number}" for number in itertools.count())
        self._keys = (key for key in keys if get_shard(key) < shape.shard_count)
        if shape.targets_stores:
            self._world.call_later(0, self._revisit_request)
        time_s = 0.0
        for _ in range(shape.request_count):
            if random.random() < 0.7:  # The others arrive together with the previous request.
                time_s = random.uniform(0, shape.fault_phase_s)
            self._world.call_later(time_s, self.submit_request)

    def submit_request(self) -> None:
        random = self._random
        sampling = SamplingParams(
            max_tokens=random.choice((1, MAX_OUTPUT_TOKENS, *(random.randint(2, MAX_OUTPUT_TOKENS) for _ in range(8)))),
            seed=random.randrange(2),
            ignore_eos=random.random() < 0.5,
            stop=("波波", "ba de") if random.random() < 0.2 else (),
        )
        prompt_ids = self._choose_prompt()
        if random.random() < self._shape.failing_request_probability:
            stage_index = random.randrange(self._shape.config.model.stage_count)
            prompt_ids = [FIRST_FAILING_TOKEN_ID + stage_index, *prompt_ids]
        client = self._cluster.submit_request(
            prompt_ids[: MAX_CONTEXT_TOKENS - sampling.max_tokens],
            sampling,
            principal=random.choice(("first", "first", "second")),
            user=f"user-{random.randrange(3)}",
            key=next(self._keys),
            priority=random.choice(self._shape.priorities) if self._shape.priorities else Priority.DEFAULT,
        )
        if self._shape.has_expiry:
            client.min_expiry_time = self._world.now + self._shape.config.entry.retention_s
        client.resume_by_id_probability = 0.5
        client.has_own_key = len(self._cluster.clients) % 2 == 0
        client.has_resume_state = self._shape.has_resume_state
        client.handle_acceptance = self._handle_acceptance
        for callback in self.submit_callbacks:
            callback(client)

    def _choose_prompt(self) -> list[int]:
        random = self._random
        if self._cluster.clients and random.random() < 0.2:  # A repeated prompt, or the next turn of a conversation.
            earlier = random.choice(self._cluster.clients).record
            if random.random() < 0.5:
                return earlier.prompt_ids
            output = self._cluster.reference.generate(earlier.prompt_ids, earlier.sampling)
            return earlier.prompt_ids + output.token_ids + self._choose_tokens(5)
        prefix = self._shared_prefix if random.random() < 0.7 else []
        return prefix + self._choose_tokens(random.choice((1, 15, 16, 17, 32, random.randint(1, 100))))

    def _choose_tokens(self, count: int) -> list[int]:
        return self._random.choices(range(_VOCABULARY_SIZE), k=count)

    def _handle_acceptance(self, client: SimulatedClient) -> None:
        random = self._random
        for callback in self.acceptance_callbacks:
            callback(client)
        actions: list[tuple[Callable[[EntryMachine], object], float]] = [(client.cancel, 0.12)]
        actions += [(client.look_up, 0.7)] * 3
        if self._world.now < self._shape.fault_phase_s and random.random() < 0.2:
            client.disconnect()
            self.detached_clients.append(client)
        else:
            actions.append((client.connect, 0.25))
        if self._shape.delete_probability:
            actions += [(client.delete, self._shape.delete_probability), *[(client.look_up, 0.7)] * 3]
        if self._shape.targets_stores:
            actions += [(client.retry, 0.4), (client.cancel, 0.2)]
            self._plan_races(client)
        for action, probability in actions:
            if random.random() < probability:
                self._world.call_later(30 * random.random() ** 3, self._call_random_entry, action)

    def _plan_races(self, client: SimulatedClient) -> None:
        """Cancel or delete the request just before its last token or after it, and read it on many entry nodes."""
        random = self._random
        action = random.choice((client.cancel, client.cancel, client.delete, client.look_up))
        token_count = client.record.sampling.max_tokens - (0 if action == client.delete else random.randint(0, 4))

        def start_race(client: SimulatedClient) -> None:
            if len(client.stream.texts) >= token_count:
                client.handle_tokens = lambda client: None
                self._world.call_later(random.random() ** 4, self._call_random_entry, action)
                for _ in range(6):
                    self._world.call_later(3 * random.random() ** 2, self._call_random_entry, client.look_up)

        client.handle_tokens = start_race

    def _revisit_request(self) -> None:
        """Delete or cancel an earlier request at any time of a fault, and then read it on several entry nodes."""
        random = self._random
        if clients := [
            client for client in self._cluster.clients if client.is_accepted and not client.reports.deletion
        ]:
            client = random.choice(clients)
            self._call_random_entry(random.choice((client.delete, client.cancel, client.look_up, client.look_up)))
            for _ in range(4):
                self._world.call_later(2 * random.random(), self._call_random_entry, client.look_up)
        if self._world.now < self._shape.fault_phase_s:
            self._world.call_later(random.expovariate(2), self._revisit_request)

    def _call_random_entry(self, action: Callable[[EntryMachine], object]) -> None:
        if entries := [entry for entry in self._cluster.entries if entry.is_started]:
            action(self._random.choice(entries))
