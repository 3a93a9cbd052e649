"""The upper bounds on tokens/s that the compute delays, the links and the cores set."""

import os
import socket
import time

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from stagewire.config import Config, ModelConfig
from stagewire.launcher.processes import get_core_count
from stagewire.model.backends import create_backend
from stagewire.testing.history import Hardware

_TRIAL_COUNT = 10
_HOPS_PER_TRIAL = 100
_TAG_BYTES = 16


def compute_bounds(
    config: Config, hardware: Hardware, pipeline_count: float, stream_count: int | None, prefill_per_token: float
) -> dict[str, float]:
    """Return tokens/s by bound. `prefill_per_token` is the number of prompt positions for each output token."""
    compute, model = config.compute, config.model
    positions_per_token = 1 + prefill_per_token
    batch_size = max(1.0, stream_count / max(1.0, pipeline_count)) if stream_count else float("inf")
    device_ms = compute.delay_ms + prefill_per_token * compute.prefill_delay_ms + compute.batch_delay_ms / batch_size
    ring_ms = model.stage_count * (compute.delay_ms + compute.batch_delay_ms)
    bounds = {}
    if device_ms:
        bounds["compute"] = 1000 * pipeline_count * hardware.relative_speed / device_ms
        if stream_count and ring_ms:  # Too few streams cannot keep every stage busy.
            bounds["compute"] = min(bounds["compute"], 1000 * stream_count / ring_ms)
    if hardware.link_bytes_per_s:
        bounds["link"] = pipeline_count * hardware.link_bytes_per_s / (positions_per_token * model.activation_bytes)
    if hardware.core_count and hardware.floor_cpu_s_per_hop:
        usable_core_count = min(hardware.core_count, pipeline_count * model.stage_count)  # A stage is serial.
        bounds["cores"] = usable_core_count / (positions_per_token * model.stage_count * hardware.floor_cpu_s_per_hop)
    return bounds


def measure_local_hardware(model: ModelConfig) -> Hardware:
    """Time the unavoidable work of a hop: encryption, loopback TCP, decryption and the synthetic transform."""
    stage = create_backend(ModelConfig(activation_bytes=model.activation_bytes, kv_bytes_per_token=4)).load_stage(0)
    activation, cache = stage.embed_tokens([0]), stage.create_cache(())
    cipher, nonce = AESGCM(os.urandom(32)), bytes(12)  # The key is discarded and the data is not secret.
    sent, received = (memoryview(bytearray(len(activation) + _TAG_BYTES)) for _ in range(2))
    hop_times, transfer_times = [], []
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
        server.accept()[0] as receiver,
    ):
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sender.setblocking(False)
        for _ in range(_TRIAL_COUNT):
            started_at, transfer_s = time.perf_counter(), 0.0
            for _ in range(_HOPS_PER_TRIAL):
                cipher.encrypt_into(nonce, activation, None, sent)
                transfer_s += _time_transfer(sender, receiver, sent, received)
                cipher.decrypt_into(nonce, received, None, activation)
                stage.forward([cache], [1], activation)
            hop_times.append((time.perf_counter() - started_at) / _HOPS_PER_TRIAL)
            transfer_times.append(transfer_s / _HOPS_PER_TRIAL)
    return Hardware(get_core_count(), len(activation) / min(transfer_times), min(hop_times))


def _time_transfer(sender: socket.socket, receiver: socket.socket, source: memoryview, target: memoryview) -> float:
    started_at, offset = time.perf_counter(), 0
    while offset < len(source):
        offset += receiver.recv_into(target[offset:], sender.send(source[offset:]), socket.MSG_WAITALL)
    return time.perf_counter() - started_at
