"""Known-good forward passes. They measure a model that has just been loaded, and show whether it still works."""

import asyncio
import concurrent.futures
import threading
from array import array

from stagewire.model.expert_usage import ExpertUsage
from stagewire.model.interface import BLOCK_POSITIONS, ModelBackend, SamplingParams
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, PassCost
from stagewire.pipeline.execution.cost_model import create_pass_cost
from stagewire.pipeline.execution.forward_pass import ForwardPass, LoadedModel, WorkItem
from stagewire.pipeline.execution.sequence import Sequence
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.messages import SequenceSpec
from stagewire.pipeline.stage_messages import Batch

MAX_REPEAT_COUNT = 3  # One run of a quick pass may measure cold caches, or another process.


async def load_model(backend: ModelBackend, stage_index: int, stage_count: int) -> LoadedModel:
    """A blocking backend loads on a daemon thread, so that a load that never ends cannot keep the process alive."""
    future: concurrent.futures.Future[LoadedModel] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()

    def load_stage() -> None:
        try:
            model = backend.load_stage(stage_index)
        except Exception as error:
            future.set_exception(error)
        else:
            is_first, is_last = stage_index == 0, stage_index == stage_count - 1
            future.set_result(LoadedModel(model, is_first, is_last, backend.activation_bytes))

    if not backend.is_blocking:
        load_stage()
        return future.result()
    threading.Thread(target=load_stage, name="load-model", daemon=True).start()
    return await asyncio.wrap_future(future)


async def run_probe(worker: Worker, loaded: LoadedModel, position_count: int) -> float:
    """Return the duration of a pass of that many prompt positions, or of one decoded token for 0. Raise its error."""
    count = position_count or 1
    spec = SequenceSpec("", "", b"", count, SamplingParams(max_tokens=1), "")
    sequence = Sequence(spec, count + 1 if position_count else 0, BlockChain("", b"", array("I", [0] * count)))
    payload = None if loaded.is_first else memoryview(bytearray(count * loaded.activation_bytes))
    counts = int(not position_count), position_count, 0
    work = WorkItem(Batch(0, 0, 0, [("", 0, count, 0)]), [sequence], payload, *counts)
    duration_s = await worker.run_probe(ForwardPass(loaded, [work], *counts))
    worker.free_cache(sequence)
    if work.error is not None:
        raise work.error
    return duration_s


async def measure_cost(worker: Worker, loaded: LoadedModel, max_context_count: int) -> PassCost:
    await run_probe(worker, loaded, 1)  # It may compile code or fault in the weights.
    fixed_s, position_s = await measure_prefill(worker, loaded)
    experts = getattr(loaded.model, "expert_usage", ExpertUsage())
    return create_pass_cost(fixed_s, position_s, await _time_probe(worker, loaded, 0), max_context_count, experts)


async def measure_prefill(worker: Worker, loaded: LoadedModel) -> tuple[float, float]:
    """Return the fixed cost of a pass, and that of one prompt position."""
    one_position_s, chunk_size = await _time_probe(worker, loaded, 1), 4
    chunk_s = await _time_probe(worker, loaded, chunk_size)
    if chunk_s < 2 * one_position_s:  # The fixed cost hides that of a position.
        chunk_s = await _time_probe(worker, loaded, chunk_size := BLOCK_POSITIONS)
    position_s = min(max((chunk_s - one_position_s) / (chunk_size - 1), 0.0), one_position_s)
    return min(one_position_s, chunk_s) - position_s, position_s


async def _time_probe(worker: Worker, loaded: LoadedModel, position_count: int) -> float:
    durations = [await run_probe(worker, loaded, position_count)]
    while len(durations) < MAX_REPEAT_COUNT and min(durations) < NOTICEABLE_DELAY_S / 4:
        durations.append(await run_probe(worker, loaded, position_count))
    return min(durations)
