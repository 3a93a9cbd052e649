"""Simulated clients that keep a number of requests of one priority class in flight."""

import statistics

from stagewire.model.interface import SamplingParams


class Load:
    """A closed loop of `count` clients. A refused one retries."""

    def __init__(self, cluster, priority, count, prompt_count=8, max_tokens=100):
        self.cluster, self.priority, self.count, self.prompt_count = cluster, priority, count, prompt_count
        self.sampling, self.clients = SamplingParams(max_tokens=max_tokens, ignore_eos=True), []

    @property
    def accepted(self):
        return [client for client in self.clients if client.is_accepted]

    @property
    def refused_count(self):
        return sum(len(client.error_codes) for client in self.clients)

    def send_prompts(self):
        while sum(not client.is_finished for client in self.clients) < self.count:
            number = len(self.cluster.clients)
            prompt_ids, user = [number, *range(self.prompt_count - 1)], str(len(self.clients) % self.count)
            self.clients.append(
                self.cluster.submit_request(prompt_ids, self.sampling, user=user, priority=self.priority)
            )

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
