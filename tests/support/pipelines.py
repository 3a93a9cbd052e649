"""Steps that the simulated pipeline scenarios share."""

from stagewire.model.interface import SamplingParams
from stagewire.pipeline.links.bulk import BulkLink


def start_streams(cluster, count, prompt_count=40, max_tokens=300):
    """Start `count` streams with distinct prompts, and run until each has 20 tokens."""
    first_number = len(cluster.clients)
    sampling = SamplingParams(max_tokens=max_tokens, ignore_eos=True)
    clients = [
        cluster.submit_request(range(number, number + prompt_count), sampling)
        for number in range(first_number, first_number + count)
    ]
    cluster.wait_until(lambda: all(len(client.stream.texts) >= 20 for client in clients))
    return clients


def count_processed_positions(cluster):
    """Return the positions that the last stages have processed, including those of ended processes."""
    last_index = cluster.config.model.stage_count - 1
    stages = (machine for machine in cluster.machines if getattr(machine, "stage_index", None) == last_index)
    return sum(stage.node.stage.worker.processed_count for stage in stages)


def find_longest_gap(clients):
    return max(gap for client in clients for gap in client.stream.get_token_gaps())


def get_attempt_reasons(cluster):
    return {event["reason"] for event in cluster.world.get_events("attempt_started")}


def intercept_bulk_frames(monkeypatch, body_type, transform):
    """Pass the payload of each bulk frame of `body_type` through `transform(link, payload)`. None drops the frame."""
    send_frame = BulkLink.send_frame

    def send_transformed(link, body, payload):
        if not isinstance(body, body_type) or (payload := transform(link, payload)) is not None:
            send_frame(link, body, payload)

    monkeypatch.setattr(BulkLink, "send_frame", send_transformed)


def list_first_token_waits(clients):
    return [client.stream.token_times[0] - client.stream.accepted_at for client in clients]
