"""Builders of small histories and event logs for two-stage pipelines."""

import msgspec

from stagewire.config import Config, ModelConfig
from stagewire.model.interface import SamplingParams
from stagewire.model.reference import ReferenceModel
from stagewire.testing.history import ClusterSample, History, RunEnd, RunStart, StreamRecord
from stagewire.testing.workloads import WorkloadSpec

CONFIG = Config(model=ModelConfig(stage_count=2, activation_bytes=256))
RUN_DURATION_S = 200


def build_stream(request_id="request", token_times=(1.0, 1.1, 1.2), **changes):
    """Return a correct, completed stream, with `changes` applied."""
    model = ReferenceModel(CONFIG.model)
    sampling = SamplingParams(max_tokens=len(token_times), ignore_eos=True)
    stream = StreamRecord(
        body={"prompt": "two words", "max_tokens": len(token_times), "ignore_eos": True},
        sent_at=token_times[0] - 0.5,
        outcome="completed",
        ended_at=token_times[-1],
        request_id=request_id,
        accepted_at=token_times[0] - 0.4,
        token_indexes=list(range(len(token_times))),
        token_times=list(token_times),
        texts=model.generate(model.tokenizer.encode_text("two words"), sampling).texts,
        finish_reason="length",
        prompt_tokens=2,
        recorded_on=["store-1", "store-2"],
    )
    return msgspec.structs.replace(stream, **changes)


def build_history(*streams, faults=(), outage=range(0)):
    """`outage` holds the seconds at which no pipeline was ready."""
    return History(
        starts=[RunStart(0.0, WorkloadSpec(stream_count=15), CONFIG)],
        ends=[RunEnd(RUN_DURATION_S, len(streams))],
        streams=list(streams),
        faults=list(faults),
        cluster_samples=[ClusterSample(time, int(time not in outage)) for time in range(RUN_DURATION_S)],
    )


def build_epoch_events(members, epoch=1, pipeline=0, started_at=0.0, last_processed_at=2.0):
    events = []
    for stage, node_id in enumerate(members):
        common = {"node_id": node_id, "pipeline": pipeline, "stage": stage, "epoch": epoch}
        progress = {"processed_count": 4, "last_processed_at": last_processed_at}
        events.append({"event": "node_started", "time": 0.0, "node_id": node_id, "address": f"host-{node_id}:7000"})
        events.append({"event": "epoch_started", "time": started_at, "members": list(members), **common})
        events.append({"event": "epoch_progress", "time": last_processed_at, **progress, **common})
    return events


def build_attempt_event(request_id="request", time=0.6, pipeline=0):
    fields = {"request_id": request_id, "pipeline": pipeline, "epoch": 1, "reason": "new"}
    return {"event": "attempt_started", "time": time, "node_id": "entry", **fields}
