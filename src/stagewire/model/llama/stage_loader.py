"""Loads one stage from the quickest source that has intact weights."""

import concurrent.futures
import contextlib
import functools
import hashlib
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from stagewire.errors import UsageError
from stagewire.model.llama.architecture import Architecture
from stagewire.model.llama.checkpoint import Checkpoint, convert_to_floats
from stagewire.model.llama.directory_files import DirectoryFiles
from stagewire.model.llama.file_digests import DamagedFileError
from stagewire.model.llama.files import ModelFiles
from stagewire.model.llama.gguf.checkpoint import GgufCheckpoint
from stagewire.model.llama.gguf.config import ROPE_DIVISORS_TENSOR
from stagewire.model.llama.gguf.files import GgufFiles
from stagewire.model.llama.hub_files import HubFiles
from stagewire.model.llama.load_monitor import (
    LoadMonitor,
    LoadSupersededError,
    current_monitor,
    start_thread,
    write_event,
)
from stagewire.model.llama.model_source import get_stored_files
from stagewire.model.llama.packed_weights import INDEX_PART, PackedWeights
from stagewire.model.llama.precompilation import compile_in_parallel
from stagewire.model.llama.safetensors_checkpoint import SafetensorsCheckpoint, select_weights_file
from stagewire.model.llama.sampling import TokenSampler, load_sampler
from stagewire.model.llama.self_test import check_arithmetic
from stagewire.model.llama.stage import LlamaStage
from stagewire.model.llama.weight_cache import WeightCache
from stagewire.model.llama.weight_formats import get_packing_key
from stagewire.model.weight_sharing import PART_BYTES, WeightPeers

_POLL_INTERVAL_S = 0.05
_Result = TypeVar("_Result")


class StageSpec(msgspec.Struct, frozen=True):
    fingerprint: str
    architecture: Architecture
    stage_index: int
    layers: range
    weight_format: str
    features: Sequence[str]  # Of the self-test.
    is_draft: bool = False  # No output depends on it, so it needs neither the self-test nor a sampler of its own.


class StageLoader:
    """The order is: the weight cache, local files, a peer of this site, a download, and any peer.

    A sampled file may be an edited copy with the original's fingerprint. So its tensors are verified before a peer is
    asked, and the cache supplies only weights that were loaded beside that very file.
    """

    def __init__(self, spec: StageSpec, files: ModelFiles, cache: WeightCache, peers: WeightPeers | None) -> None:
        self._spec = spec
        self._files = files
        self._stored_files = get_stored_files(files)
        self._cache = cache
        self._peers = peers
        self._sampled_files = stored.sampled_files if isinstance(stored := self._stored_files, DirectoryFiles) else {}
        self._name = f"{spec.fingerprint}/{spec.stage_index}{self._sampled_files or ''}"
        self._key = f"{spec.fingerprint}/{spec.stage_index}/{get_packing_key()}/{_compute_code_digest()}"
        self._preparation = start_thread(self._prepare_stage)  # Compiling overlaps a download.

    def load_stage(self) -> LlamaStage:
        try:
            if isinstance(self._stored_files, HubFiles):
                self._stored_files.begin_load(functools.partial(_fetch_checksums, self._peers, self._spec.stage_index))
            self._cache.read_weights(self._name, weights := PackedWeights(self._key))
            if weights.is_complete:
                return self._build_stage(weights, None)
            del weights
            stage = self._load_uncached_stage()
        finally:
            concurrent.futures.wait([self._preparation])
        start_thread(functools.partial(self._write_cache, stage.weights))
        return stage

    def _load_uncached_stage(self) -> LlamaStage:
        if self._has_local_files() and (stage := self._pack_intact_stage()):
            return stage
        self._verify_sampled_tensors()
        if stage := self._fetch_stage(is_site_only=True):
            return stage
        try:
            return self._pack_intact_stage() or self._pack_stage()
        except UsageError as error:
            message = str(error)  # The error's traceback refers to the weights.
        if stage := self._fetch_stage(is_site_only=False):
            return stage
        raise UsageError(message)

    def _has_local_files(self) -> bool:
        files, architecture = self._stored_files, self._spec.architecture
        with contextlib.suppress(UsageError):  # A peer may have the weights.
            is_gguf = isinstance(self._files, GgufFiles)
            if not is_gguf and not (name := select_weights_file(files, architecture)).endswith(".index.json"):
                return files.is_local(name)
            checkpoint = open_checkpoint(self._files, architecture)
            return all(map(files.is_local, checkpoint.list_files(self._list_tensors(checkpoint))))
        return False

    def _verify_sampled_tensors(self) -> None:
        if not self._sampled_files:
            return
        checkpoint = open_checkpoint(self._files, self._spec.architecture)
        names = [name for name in self._list_tensors(checkpoint) if checkpoint.file_names[name] in self._sampled_files]
        for tensor in map(checkpoint.locate_tensor, names):
            for _ in checkpoint.open_file(tensor.file_name).iterate_chunks(tensor.offset, tensor.byte_count):
                current_monitor.get().check_superseded()

    def _list_tensors(self, checkpoint: Checkpoint) -> list[str]:
        return checkpoint.list_stage_tensors(self._spec.layers, self._spec.architecture.num_hidden_layers)

    def _pack_intact_stage(self) -> LlamaStage | None:
        try:
            return self._pack_stage()
        except DamagedFileError as error:
            if self._sampled_files:
                raise
            write_event("model_file_failed", stage=self._spec.stage_index, detail=str(error))
            self._stored_files.distrust_files()
            return None

    def _pack_stage(self) -> LlamaStage:
        current_monitor.get().begin_phase("verifying")
        checkpoint = open_checkpoint(self._files, self._spec.architecture)
        checkpoint.prefetch_tensors(self._list_tensors(checkpoint))
        stage = self._build_stage(PackedWeights(self._key), checkpoint)
        checkpoint.check_unused_tensors(self._spec.layers)
        stage.weights.seal()
        return stage

    def _fetch_stage(self, *, is_site_only: bool) -> LlamaStage | None:
        if self._peers is None:
            return None
        monitor, weights = current_monitor.get(), PackedWeights(self._key)
        monitor.begin_phase("waiting")
        receiver = _ReportingReceiver(weights, monitor)
        _wait_for_peers(self._peers.fetch_weights(self._spec.stage_index, receiver, is_site_only=is_site_only))
        return self._build_stage(weights, None) if weights.is_complete else None

    def _prepare_stage(self) -> TokenSampler | None:
        spec, monitor = self._spec, current_monitor.get()
        if spec.is_draft:
            return None
        token = current_monitor.set(LoadMonitor())  # The self-test loads models of its own.
        with compile_in_parallel(spec.weight_format, spec.features):
            check_arithmetic(spec.weight_format, spec.features)
        current_monitor.reset(token)
        monitor.check_superseded()
        return load_sampler(self._files) if spec.layers.stop == spec.architecture.num_hidden_layers else None

    def _build_stage(self, weights: PackedWeights, checkpoint: Checkpoint | None) -> LlamaStage:
        if not self._preparation.done():
            current_monitor.get().begin_phase("compiling")
        spec, sampler = self._spec, self._preparation.result()
        architecture = spec.architecture
        if isinstance(self._files, GgufFiles) and ROPE_DIVISORS_TENSOR in self._files.tensors:

            def read_divisors() -> bytes:
                assert checkpoint is not None
                divisors = checkpoint.load_tensor(ROPE_DIVISORS_TENSOR, architecture.rotary_size // 2)
                return convert_to_floats(divisors).astype(np.float32).tobytes()

            divisors = np.frombuffer(weights.get_value(ROPE_DIVISORS_TENSOR, read_divisors), np.float32)
            rope = msgspec.structs.replace(architecture.rope, frequency_divisors=tuple(divisors.tolist()))
            architecture = msgspec.structs.replace(architecture, rope_parameters=rope)
        return LlamaStage(architecture, checkpoint, spec.layers, sampler, spec.weight_format, weights=weights)

    def _write_cache(self, weights: PackedWeights) -> None:
        try:
            with contextlib.suppress(LoadSupersededError):
                self._cache.write_weights(self._name, weights)
        except OSError as error:
            write_event("weight_cache_failed", stage=self._spec.stage_index, detail=str(error))


class _ReportingReceiver:
    def __init__(self, weights: PackedWeights, monitor: LoadMonitor) -> None:
        self.key = weights.key
        self.list_missing_parts = weights.list_missing_parts
        self._weights = weights
        self._monitor = monitor

    def store_part(self, part_index: int, data: bytes) -> bool:
        if (is_stored := self._weights.store_part(part_index, data)) and part_index == INDEX_PART:
            self._monitor.begin_phase("fetching", sum(map(len, self._weights.parts[INDEX_PART + 1 :])))
        elif is_stored:
            self._monitor.add_bytes("fetching", finished_bytes=len(data))
        return is_stored


def open_checkpoint(files: ModelFiles, architecture: Architecture) -> Checkpoint:
    if isinstance(files, GgufFiles):
        return GgufCheckpoint(files, architecture)
    return SafetensorsCheckpoint(get_stored_files(files), architecture)


def _fetch_checksums(peers: WeightPeers | None, stage_index: int, file_name: str) -> bytes | None:
    return _wait_for_peers(peers.fetch_checksums(stage_index, file_name)) if peers else None


def _wait_for_peers(future: concurrent.futures.Future[_Result]) -> _Result:
    try:
        while not concurrent.futures.wait([future], _POLL_INTERVAL_S).done:
            current_monitor.get().check_superseded()
        return future.result()
    finally:
        future.cancel()


@functools.cache
def _compute_code_digest() -> str:
    """Any change to this package may change the layout of the packed weights."""
    digest = hashlib.sha256(b"%d" % PART_BYTES)
    for path in sorted(Path(__file__).parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.hexdigest()[:16]
