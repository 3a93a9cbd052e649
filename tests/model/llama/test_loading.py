"""What a load reads, hashes and keeps on disk. Needs the extra `transformers`."""

import contextlib
import gc
import json
import os
import shutil
import subprocess
import threading
import weakref
from concurrent.futures import Future

import numpy as np
import pytest

from stagewire.config import ModelConfig
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from tests.support.hub import HubHandler, select_hub, serve_hub
from tests.support.models import CONFIG_JSON

pytestmark = pytest.mark.extended
pytest.importorskip("numba")

import filelock  # noqa: E402
from huggingface_hub import constants  # noqa: E402
from safetensors import numpy as safetensors_numpy  # noqa: E402

from stagewire.model.llama import directory_manifest, file_digests, packed_weights, precompilation, stage_loader  # noqa: E402
from stagewire.model.llama.model_source import open_model_files  # noqa: E402
from stagewire.model.llama.records import read_record, write_record  # noqa: E402

SIZE, STAGE_COUNT = 256, 3
CONFIG = CONFIG_JSON | {
    "hidden_size": SIZE,
    "intermediate_size": SIZE,
    "num_key_value_heads": 4,
    "num_hidden_layers": 3,
}
MATRICES = [*(f"self_attn.{name}_proj" for name in "qkvo"), *(f"mlp.{name}_proj" for name in ("gate", "up", "down"))]
LAYER_SHAPES = dict.fromkeys(MATRICES, (SIZE, SIZE)) | {"input_layernorm": SIZE, "post_attention_layernorm": SIZE}
LAYER_BYTES = 4 * len(MATRICES) * SIZE * SIZE


def write_model(directory, seed=0, is_sharded=False):
    """The files are old enough for their timestamps to reveal a later change."""
    generator, shapes = np.random.default_rng(seed), {"model.embed_tokens": (1000, SIZE), "lm_head": (1000, SIZE)}
    shapes |= {f"model.layers.{index}.{name}": shape for index in range(3) for name, shape in LAYER_SHAPES.items()}
    tensors = {f"{name}.weight": generator.random(shape, np.float32) / 9 for name, shape in shapes.items()}
    tensors["model.norm.weight"] = np.ones(SIZE, np.float32)
    weight_map = {name: f"{name.split('.')[2] if 'layers' in name else 'other'}.safetensors" for name in tensors}
    weight_map = weight_map if is_sharded else dict.fromkeys(tensors, "model.safetensors")
    directory.mkdir(exist_ok=True)
    for file_name in set(weight_map.values()):
        shard = {name: tensor for name, tensor in tensors.items() if weight_map[name] == file_name}
        safetensors_numpy.save_file(shard, directory / file_name)
        os.utime(directory / file_name, (10**9, 10**9))
    if is_sharded:
        (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    (directory / "config.json").write_text(json.dumps(CONFIG))
    return directory


def open_backend(name, **options):
    return create_backend(ModelConfig("transformers", str(name), STAGE_COUNT, weight_format="int8", **options))


def load_stage(backend, stage_index=1):
    """Return the stage once its weights are in the cache."""
    stage = backend.load_stage(stage_index)
    for thread in threading.enumerate():
        if thread.name == "load-model":
            thread.join()
    return stage


def compute_output(stage):
    activations = np.linspace(-1, 1, 3 * SIZE, dtype=np.float32).data.cast("B")
    stage.forward([stage.create_cache([])], [3], activations)
    return bytes(activations)


def damage_file(path, offset):
    """As a disk does, without a change of the modification time."""
    status, content = path.stat(), bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.fixture(scope="module")
def expected_output(tmp_path_factory):
    return compute_output(open_backend(write_model(tmp_path_factory.mktemp("model")), weight_cache_mib=0).load_stage(1))


@pytest.fixture
def hashed_sizes(monkeypatch):
    """The size of each chunk of a model's files that is read, with or without the digest of its file."""
    sizes, compute_checksum = [], file_digests.xxh3_64_digest
    monkeypatch.setattr(file_digests, "xxh3_64_digest", lambda data: sizes.append(len(data)) or compute_checksum(data))
    return sizes


class Peer:
    def __init__(self, backend, is_in_site=True, stage_index=1):
        self.backend, self.stage, self.is_in_site = backend, backend.load_stage(stage_index), is_in_site

    def fetch_weights(self, stage_index, receiver, *, is_site_only):
        while (self.is_in_site or not is_site_only) and (indexes := receiver.list_missing_parts()):
            parts = {index: self.backend.get_weight_part(receiver.key, index) for index in indexes}
            if not all(part and receiver.store_part(index, bytes(part)) for index, part in parts.items()):
                break
        (future := Future()).set_result(None)
        return future

    def fetch_checksums(self, stage_index, file_name):
        (future := Future()).set_result(self.backend.get_checksums(file_name))
        return future


def test_copy_of_a_directory_hashes_no_weights_and_reads_only_the_stage(
    tmp_path, hashed_sizes, expected_output, monkeypatch
):
    monkeypatch.setattr(directory_manifest, "SAMPLE_COUNT", 2)
    fingerprint = open_backend(write_model(tmp_path / "original")).fingerprint
    assert sum(hashed_sizes) > 3 * LAYER_BYTES
    hashed_sizes.clear()
    assert open_backend(shutil.copytree(tmp_path / "original", tmp_path / "copy")).fingerprint == fingerprint
    assert sum(hashed_sizes) < 3 * file_digests.CHUNK_BYTES
    hashed_sizes.clear()
    backend = open_backend(tmp_path / "copy")
    assert backend.fingerprint == fingerprint and sum(hashed_sizes) < 1000
    assert compute_output(load_stage(backend)) == expected_output
    assert LAYER_BYTES < sum(hashed_sizes) < LAYER_BYTES + 2 * (len(LAYER_SHAPES) + 3) * file_digests.CHUNK_BYTES


def test_original_with_a_manifest_of_release_0_5_is_hashed_once(tmp_path, cache_directory, hashed_sizes):
    fingerprint = open_backend(write_model(tmp_path)).fingerprint
    local_paths = [path for path in (cache_directory / "manifests").iterdir() if not path.suffix]
    for path in (tmp_path / "model.stagewire-manifest", *local_paths):
        manifest = read_record(path, dict[str, dict[str, object]])
        for checksums in manifest.values():
            del checksums["is_hashed"]
        write_record(path, manifest)
    assert open_backend(tmp_path).fingerprint == fingerprint
    hashed_sizes.clear()
    assert open_model_files(str(tmp_path), None).sampled_files == {}
    assert sum(hashed_sizes) < 1000


def test_directory_keeps_the_fingerprint_of_release_0_4(tmp_path):
    (tmp_path / "config.json").write_text(json.dumps(CONFIG))
    for name in ("model.safetensors", "other.safetensors"):
        (tmp_path / name).write_text(name)
    assert open_backend(tmp_path).fingerprint.split("/")[2] == "b9771bd3e62070d992a7f70c"


@pytest.mark.parametrize("is_writable", [True, False])
def test_weights_that_change_with_the_same_size_and_time_get_another_fingerprint(tmp_path, is_writable, hashed_sizes):
    write_model(tmp_path)
    if not is_writable:
        (tmp_path / "model.stagewire-manifest").mkdir()
    fingerprint = open_backend(tmp_path).fingerprint
    hashed_sizes.clear()
    assert open_backend(tmp_path).fingerprint == fingerprint and sum(hashed_sizes) < 1000
    damage_file(tmp_path / "model.safetensors", -1)
    assert open_backend(tmp_path).fingerprint != fingerprint


@pytest.mark.parametrize("opened_name", ["original", "copy", None])
def test_file_that_is_replaced_by_one_of_the_same_size_and_time_gets_another_fingerprint(
    tmp_path, monkeypatch, opened_name
):
    """In a directory that this machine has opened before, not even a sample is needed."""
    fingerprint = open_backend(directory := write_model(tmp_path / "original")).fingerprint
    if opened_name != "original":
        directory = shutil.copytree(directory, tmp_path / "copy")
    if opened_name:
        assert open_backend(directory).fingerprint == fingerprint
        monkeypatch.setattr(directory_manifest, "_has_sampled_chunks", lambda *arguments: True)
    expected_fingerprint = open_backend(other := write_model(tmp_path / "other", seed=1)).fingerprint
    stale_manifest = (directory / "model.stagewire-manifest").read_bytes()
    (other / "model.safetensors").replace(directory / "model.safetensors")
    for _ in range(2):
        assert open_backend(directory).fingerprint == expected_fingerprint != fingerprint
        (directory / "model.stagewire-manifest").write_bytes(stale_manifest)  # As in a read-only directory.


def test_damaged_manifest_is_computed_again(tmp_path, cache_directory):
    fingerprint = open_backend(write_model(tmp_path)).fingerprint
    for path in (tmp_path / "model.stagewire-manifest", *cache_directory.glob("manifests/*[!k]")):
        damage_file(path, 60)
    assert open_backend(tmp_path).fingerprint == fingerprint


def test_restart_needs_only_the_weight_cache(tmp_path, hashed_sizes):
    stages = [load_stage(open_backend(write_model(tmp_path) if not index else tmp_path), index) for index in range(3)]
    (tmp_path / "model.safetensors").unlink()
    restored = [open_backend(tmp_path).load_stage(index) for index in range(3)]
    assert list(map(compute_output, restored)) == list(map(compute_output, stages))
    activation = stages[0].embed_tokens([999])
    assert restored[0].embed_tokens([999]) == activation
    assert np.array_equal(next(restored[2].compute_logits([activation])), next(stages[2].compute_logits([activation])))


@pytest.mark.parametrize("fault", ["length", "index", "weights", "truncated", "empty", "other stage", "other code"])
def test_faulty_weight_cache_is_replaced(tmp_path, cache_directory, monkeypatch, fault, expected_output, hashed_sizes):
    backend = open_backend(write_model(tmp_path))
    load_stage(backend, 0)
    (other_path,) = (cache_directory / "weights").iterdir()
    load_stage(backend)
    (path,) = set(other_path.parent.iterdir()) - {other_path}
    if fault == "other code":
        monkeypatch.setattr(stage_loader, "_compute_code_digest", lambda: "other")
    elif fault == "other stage":
        other_path.replace(path)
    elif fault in ("truncated", "empty"):
        os.truncate(path, 0 if fault == "empty" else path.stat().st_size - 1000)
    else:
        damage_file(path, {"length": 6, "index": 500, "weights": -5000}[fault])
    for is_repaired in (False, True):
        hashed_sizes.clear()
        assert compute_output(load_stage(backend)) == expected_output
        assert (sum(hashed_sizes) < LAYER_BYTES) == is_repaired


@pytest.mark.parametrize("fault", ["unwritable", "too small", "full"])
def test_weight_cache_without_room_costs_only_time(tmp_path, monkeypatch, capfd, fault, expected_output):
    directory = write_model(tmp_path) / ("config.json/cache" if fault == "unwritable" else "cache")
    if fault == "full":
        usage = shutil.disk_usage(tmp_path)._replace(free=LAYER_BYTES // 3)
        monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    limit_mib = 0.1 if fault == "too small" else None
    backend = open_backend(tmp_path, weight_cache_directory=str(directory), weight_cache_mib=limit_mib)
    assert compute_output(load_stage(backend)) == expected_output
    assert "weight_cache_failed" in capfd.readouterr().err
    assert fault == "unwritable" or not any(directory.iterdir())


def test_weight_cache_evicts_the_least_recently_used_stage(tmp_path, cache_directory):
    backends = [open_backend(write_model(tmp_path / str(seed), seed), weight_cache_mib=1) for seed in range(3)]
    paths = []
    for backend in backends[:2]:
        load_stage(backend)
        paths += set((cache_directory / "weights").iterdir()) - set(paths)
        os.utime(paths[-1], (len(paths), len(paths)))
    load_stage(backends[0])
    load_stage(backends[2])
    assert [path.exists() for path in paths] == [True, False]


@pytest.mark.parametrize("fault", ["absent", "damaged"])
@pytest.mark.parametrize("is_in_site", [True, False])
def test_peer_replaces_the_files_unless_its_memory_is_damaged(tmp_path, fault, is_in_site, expected_output):
    peer = Peer(open_backend(write_model(tmp_path, is_sharded=True), weight_cache_mib=0), is_in_site)
    if fault == "absent":
        for path in tmp_path.glob("*.safetensors"):
            path.unlink()
    backend = open_backend(tmp_path, weight_cache_mib=0)
    if fault == "damaged":
        damage_file(tmp_path / "1.safetensors", -1)
    backend.connect_peers(peer)
    assert compute_output(backend.load_stage(1)) == expected_output
    peer.stage.weights.parts[-1][0] ^= 1
    with pytest.raises(UsageError, match=r"1\.safetensors"):
        backend.load_stage(1)


def test_failed_attempts_and_unloaded_stages_free_their_memory_without_the_garbage_collector(tmp_path, monkeypatch):
    def map_slab(byte_count):
        references.append(weakref.ref(slab := np.zeros(byte_count, np.uint8)))
        return slab

    peer = Peer(open_backend(write_model(tmp_path, is_sharded=True), weight_cache_mib=0), is_in_site=False)
    (backend := open_backend(tmp_path)).connect_peers(peer)
    damage_file(tmp_path / "1.safetensors", -1)
    monkeypatch.setattr(packed_weights, "_map_slab", map_slab)
    monkeypatch.setattr(stage_loader, "check_arithmetic", lambda *arguments: None)
    references = []
    gc.disable()
    try:
        stage = load_stage(backend)
        assert [reference() is not None for reference in references] == [False] * (len(references) - 1) + [True]
        del stage
        assert references[-1]() is None and len(references) > 1
    finally:
        gc.enable()


def test_hub_is_asked_only_for_shards_that_neither_a_peer_nor_the_disk_has(
    tmp_path, monkeypatch, hashed_sizes, expected_output
):
    def load_on_machine(name, peer=None):
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / name))
        backend = open_backend("owner/model", weight_cache_mib=0)
        backend.connect_peers(peer)
        downloads.clear()
        hashed_sizes.clear()
        assert compute_output(backend.load_stage(1)) == expected_output
        return backend, [name for name in downloads if name.endswith(".safetensors")]

    def record_request(method, path):
        downloads.extend([path.rpartition("/")[2]] if method == "GET" else [])

    files = {path.name: path.read_bytes() for path in write_model(tmp_path / "model", is_sharded=True).iterdir()}
    downloads = []
    with serve_hub({"a" * 40: files}, record_request) as variables:
        select_hub(monkeypatch, variables)
        backend, names = load_on_machine("first")
        assert names == ["1.safetensors"]
        first_bytes = sum(hashed_sizes)
        assert load_on_machine("first")[1] == []
        assert sum(hashed_sizes) < first_bytes - LAYER_BYTES, "the shard was hashed as a whole again"
        assert load_on_machine("second", Peer(backend))[1] == []
        damage_file(next((tmp_path / "first").glob("*/snapshots/*/1.safetensors")), -1)
        assert load_on_machine("first")[1] == ["1.safetensors"]


@pytest.mark.parametrize("fault", [None, "cut", "rate limit", "wrong bytes", "no ranges"])
def test_checksums_of_another_stage_limit_the_download_to_own_bytes(tmp_path, monkeypatch, fault, expected_output):
    """After a wrong range, the whole file is downloaded and compared with the Hub's digest."""

    def send_body(handler):
        is_range = "Range" in handler.headers
        if fault == "no ranges":
            del handler.headers["Range"]
        body = handler.do_HEAD()
        if is_range and len(body) > LAYER_BYTES // 2 and fault in pending_faults - {"rate limit", "no ranges"}:
            body = body[:-99999] if fault == "cut" else body[:-99999] + bytes(99999)
            pending_faults.clear()
        sizes.append(len(body))
        with contextlib.suppress(ConnectionError):
            handler.wfile.write(body)

    def select_error(method, path):
        if method == "GET" and path.endswith(".safetensors") and "rate limit" in pending_faults:
            return pending_faults.clear() or (429, {})

    files = {path.name: path.read_bytes() for path in write_model(tmp_path / "model").iterdir()}
    sizes, pending_faults = [], set()
    monkeypatch.setattr(HubHandler, "do_GET", send_body)
    with serve_hub({"a" * 40: files}, select_error) as variables:
        select_hub(monkeypatch, variables)
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "first"))
        peer = Peer(open_backend("owner/model"), stage_index=0)
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "second"))
        (backend := open_backend("owner/model")).connect_peers(peer)
        sizes.clear()
        pending_faults.add(fault or "no ranges")
        assert compute_output(backend.load_stage(1)) == expected_output
    is_partial = sum(sizes) < LAYER_BYTES + 4 * file_digests.CHUNK_BYTES
    assert is_partial == (fault not in ("wrong bytes", "no ranges"))
    assert pending_faults <= {"no ranges"}


def test_slow_kernels_are_compiled_by_one_group_of_processes_unless_they_are_cached(monkeypatch):
    def count_processes():
        processes.clear()
        with precompilation.compile_in_parallel("int8", []):
            assert [process.wait() for process in processes] == [0] * len(processes)
        return len(processes)

    def start_process(*arguments, **options):
        processes.append(popen(*arguments, **options))
        return processes[-1]

    processes, popen = [], subprocess.Popen
    monkeypatch.setattr(precompilation.subprocess, "Popen", start_process)
    monkeypatch.setattr(precompilation, "count_cores", lambda: 2)
    count_processes()
    assert count_processes() == 0, "the processes have not filled the cache"
    monkeypatch.setattr(precompilation, "is_cached", lambda kernel: False)
    assert count_processes() == 2
    with filelock.FileLock(precompilation.create_cache_lock("processes").lock_file):
        assert count_processes() == 0


@pytest.mark.parametrize("source", ["cache", "peer", "peer_of_partial_copy"])
def test_edited_copy_does_not_get_the_weights_of_the_original(tmp_path, monkeypatch, source, expected_output):
    """The edit keeps the size and the modification time, and no sample finds it."""
    monkeypatch.setattr(directory_manifest, "SAMPLE_COUNT", 1)
    original = write_model(tmp_path / "original", is_sharded=True)
    if source == "peer_of_partial_copy":  # The stage has a tensor in a second file.
        tensors = safetensors_numpy.load_file(original / "1.safetensors")
        index = json.loads((index_path := original / "model.safetensors.index.json").read_text())
        index["weight_map"][name := min(tensors)] = "absent.safetensors"
        safetensors_numpy.save_file({name: tensors[name]}, original / "absent.safetensors")
        os.utime(original / "absent.safetensors", (10**9, 10**9))
        index_path.write_text(json.dumps(index))
    load_stage(backend := open_backend(original))
    peer = Peer(backend)

    def open_copy(name):
        backend = open_backend(tmp_path / name)
        if source != "cache":
            backend.connect_peers(peer)
        return backend

    for name in ("intact", "edited"):
        shutil.copytree(original, tmp_path / name, ignore=shutil.ignore_patterns("absent.*"))
    damage_file(tmp_path / "edited/1.safetensors", -1)
    assert compute_output(load_stage(open_copy("intact"))) == expected_output
    for _ in range(2):
        with pytest.raises(UsageError, match=r"delete any \*.stagewire-manifest"):
            load_stage(open_copy("edited"))
    (tmp_path / "edited/model.stagewire-manifest").unlink()
    assert open_copy("edited").fingerprint != backend.fingerprint
