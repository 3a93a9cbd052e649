"""Simulated clients that keep a number of requests of one priority class in flight."""

import statistics

from stagewire.model.interface import SamplingParams


class Load:
    """A closed loop of `count` clients, each of which sends another prompt after a refusal."""

    def __init__(self, cluster, priority, count, prompt_count=8, max_tokens=100):
        self.cluster, self.priority, self.count, self.prompt_count = cluster, priority, count, prompt_count
        self.sampling = SamplingParams(max_tokens=max_tokens, ignore_eos=True)
        self.accepted, self.pending, self.refused_count = [], [], 0

    def send_prompts(self):
        cluster = self.cluster
        for client in [each for each in self.pending if each.is_accepted or each.error_codes]:
            self.pending.remove(client)
            if client.is_accepted:
                self.accepted.append(client)
            else:
                self.refused_count += 1
                client.disconnect()
                cluster.clients.remove(client)
        while len(self.pending) + sum(not client.is_finished for client in self.accepted) < self.count:
            number = len(self.accepted) + len(self.pending) + self.refused_count
            options = {"key": f"request-{self.priority.name}-{number}", "user": str(number % self.count)}
            prompt_ids = [number % 1000, self.priority.value, *range(self.prompt_count - 2)]
            self.pending.append(cluster.submit_request(prompt_ids, self.sampling, priority=self.priority, **options))

    def count_tokens(self):
        return sum(len(client.stream.texts) for client in self.accepted)

    def get_token_time(self):
        return statistics.mean(gap for client in self.accepted for gap in client.stream.get_token_gaps())


def run_loads(cluster, duration_s, *loads):
    """Return each load's tokens per second."""
    counts = [load.count_tokens() for load in loads]
    for _ in range(round(duration_s / 0.25)):
        for load in loads:
            load.send_prompts()
        cluster.world.run_for(0.25)
    return [(load.count_tokens() - count) / duration_s for load, count in zip(loads, counts, strict=True)]
