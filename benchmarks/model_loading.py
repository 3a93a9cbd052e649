"""Times a stage node from its start until it claims its name, and the pause of a stream while a stage is replaced.

python -m benchmarks.model_loading load MODEL --weight-format int8
python -m benchmarks.model_loading replace MODEL

`benchmarks.random_checkpoints` writes large models.
"""

import argparse
import contextlib
import hashlib
import http.server
import itertools
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from msgspec.structs import replace

from stagewire.config import Config, ModelConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.processes import PortAllocator
from stagewire.model.backends import create_backend
from stagewire.model.llama.directory_manifest import Manifest
from stagewire.model.llama.records import get_user_cache_directory, read_record
from stagewire.transport.keys import generate_cluster_key

CASES = {
    "compile": "a new machine with the files, and no compiled kernels",
    "files": "a new machine with the files and the kernels",
    "restart": "a restart",
    "reboot": "a restart without the page cache",
    "baseline": "a restart with the interpreter --baseline",
    "peer": "a new machine with only the manifest, beside a peer",
    "hub": "a new machine that downloads from a local server, and has no compiled kernels",
    "ranges": "the same beside the preceding and the following stage",
}


class HubHandler(http.server.BaseHTTPRequestHandler):
    """Serves `server.directory` as the Hub does, at `server.bytes_per_s` for all connections together."""

    def do_HEAD(self) -> tuple[Path, range] | None:
        directory, commit = self.server.directory, "a" * 40
        if self.path.startswith("/api/"):
            siblings = [{"rfilename": path.name} for path in directory.iterdir()]
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"id": "owner/model", "sha": commit, "siblings": siblings}).encode())
            return None
        path = directory / self.path.rpartition("/")[2]
        checksums = read_record(directory / "model.stagewire-manifest", Manifest).get(path.name)
        first, last = self.headers.get("Range", f"bytes=0-{path.stat().st_size - 1}").removeprefix("bytes=").split("-")
        self.send_response(206 if "Range" in self.headers else 200)
        self.send_header("X-Repo-Commit", commit)
        self.send_header("ETag", checksums.digest if checksums else hashlib.sha256(path.read_bytes()).hexdigest())
        self.send_header("Content-Length", str(len(offsets := range(int(first), int(last) + 1))))
        self.end_headers()
        return path, offsets

    def do_GET(self) -> None:
        if response := self.do_HEAD():
            (path, offsets), server = response, self.server
            with path.open("rb") as file:
                for offset in offsets[:: 2**22]:
                    byte_count = min(2**22, offsets.stop - offset)
                    server.free_at = max(server.free_at, time.perf_counter()) + byte_count / server.bytes_per_s
                    time.sleep(max(0, server.free_at - time.perf_counter()))
                    self.connection.sendfile(file, offset, byte_count)
                    server.sent_bytes += byte_count
                    server.sent_at = time.perf_counter()

    def log_message(self, *arguments: object) -> None:
        pass


def evict_pages(directory: Path) -> None:
    os.sync()
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def wait_for_weight_cache(directory: Path, file_count: int = 1) -> None:
    while sum(".partial" not in path.name for path in directory.glob("*.packed")) < file_count:
        time.sleep(0.1)


class LoadBenchmark:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self._options, self._directory, self._ports = options, directory, PortAllocator()
        self._seed = f"127.0.0.1:{self._ports.allocate_port()}"
        self._environment = os.environ | {"STAGEWIRE_CLUSTER_KEY": generate_cluster_key()}
        self._environment |= {"STATE_DIRECTORY": str(directory), "XDG_CACHE_HOME": str(directory)}
        self._environment.setdefault("NUMBA_CACHE_DIR", str(get_user_cache_directory().parent))
        self._weight_directory = directory / "stagewire/weights"

    def run_cases(self) -> None:
        create_backend(ModelConfig("transformers", self._options.model))  # It writes the manifest.
        with self._start_node(["relay", "--listen", self._seed], "node_started"):
            self._measure_case(
                "baseline" if self._options.cases == ["baseline"] else "files"
            )  # It compiles the kernels.
            for _, case in itertools.product(range(self._options.repeats), self._options.cases):
                print(json.dumps({"case": case} | self._measure_case(case)), flush=True)

    def _measure_case(self, case: str) -> dict[str, float]:
        if case == "baseline":
            with self._start_stage(self._options.model, python=self._options.baseline) as result:
                return result
        if case in ("hub", "ranges"):
            return self._measure_download(has_neighbors=case == "ranges")
        model, variables = Path(self._options.model), {}
        with contextlib.ExitStack() as stack:
            if case == "compile":
                variables["NUMBA_CACHE_DIR"] = stack.enter_context(tempfile.TemporaryDirectory())
            elif case == "reboot":
                evict_pages(self._weight_directory)
            elif case == "peer":
                stack.enter_context(self._start_stage(model, pipeline=1))
                copy = stack.enter_context(tempfile.TemporaryDirectory())
                model = shutil.copytree(model, Path(copy, "model"), ignore=shutil.ignore_patterns("*.safetensors"))
            if case not in ("restart", "reboot"):
                shutil.rmtree(self._weight_directory, ignore_errors=True)
            result = stack.enter_context(self._start_stage(model, **variables))
            wait_for_weight_cache(self._weight_directory)
        return result

    def _measure_download(self, has_neighbors: bool) -> dict[str, float]:
        with contextlib.ExitStack() as stack:
            server = stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), HubHandler))
            server.directory, server.bytes_per_s = Path(self._options.model), math.inf
            server.free_at = server.sent_bytes = 0
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
            variables = {"HF_ENDPOINT": f"http://127.0.0.1:{server.server_port}", "NO_PROXY": "127.0.0.1"}
            for stage in (self._options.stage - 1, self._options.stage + 1) if has_neighbors else ():
                with tempfile.TemporaryDirectory() as home:
                    shutil.rmtree(self._weight_directory, ignore_errors=True)
                    stack.enter_context(self._start_stage("owner/model", stage=stage, HF_HOME=home, **variables))
            shutil.rmtree(self._weight_directory, ignore_errors=True)
            server.bytes_per_s, server.sent_bytes = self._options.download_mb_s * 1e6, 0
            variables["HF_HOME"] = variables["NUMBA_CACHE_DIR"] = stack.enter_context(tempfile.TemporaryDirectory())
            result = stack.enter_context(self._start_stage("owner/model", **variables))
            after_s = time.perf_counter() - server.sent_at
            return result | {"download_gb": round(server.sent_bytes / 1e9, 2), "after_download_s": round(after_s, 2)}

    def _start_stage(
        self, model: object, pipeline: int = 0, stage: int | None = None, python: str = sys.executable, **variables: str
    ) -> contextlib.AbstractContextManager[dict[str, float]]:
        values = {"backend": "transformers", "name": str(model), "weight_format": self._options.weight_format}
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in values.items()]
        (config_path := self._directory / "config.toml").write_text("".join(["[model]\n", *lines]))
        arguments = ["stage", "--listen", f"127.0.0.1:{self._ports.allocate_port()}", "--config", str(config_path)]
        arguments += ["--stage", str(self._options.stage if stage is None else stage), "--pipeline", str(pipeline)]
        return self._start_node(arguments, "name_claimed", python, **variables)

    @contextlib.contextmanager
    def _start_node(
        self, arguments: list[str], event: str, python: str = sys.executable, **variables: str
    ) -> Iterator[dict[str, float]]:
        command, started_at = [python, "-m", "stagewire", *arguments, "--seeds", self._seed], time.perf_counter()
        with subprocess.Popen(command, env=self._environment | variables, stderr=subprocess.PIPE) as process:
            try:
                while (record := json.loads(process.stderr.readline()))["event"] != event:
                    assert record["event"] != "model_load_failed", record
                ready_s, node = time.perf_counter() - started_at, psutil.Process(process.pid)
                result = {
                    "ready_s": ready_s,
                    "cpu_s": sum(node.cpu_times()[:2]),
                    "read_gb": node.io_counters().read_chars / 1e9,
                }
                yield {key: round(value, 2) for key, value in result.items()} | {
                    "load_average": round(os.getloadavg()[0])
                }
            finally:
                process.terminate()
                process.communicate()


def stream_tokens(url: str, token_count: int, events: list[tuple[float, str]]) -> None:
    body = {"prompt": "Here is an essay on rivers.", "max_tokens": token_count, "ignore_eos": True, "stream": True}
    body |= {"temperature": 1, "seed": 1}
    request = urllib.request.Request(f"{url}/v1/completions", json.dumps(body).encode())
    request.add_header("Content-Type", "application/json")
    for line in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=200):
        if line.startswith(b"data: {"):
            events.append((time.time(), json.loads(line[6:])["choices"][0]["text"]))


def measure_replacements(options: argparse.Namespace, directory: Path) -> None:
    """Only the replaced stage keeps its packed weights, which saves disk space."""
    model = ModelConfig("transformers", options.model, weight_format=options.weight_format, weight_cache_mib=0)
    caching_model = replace(model, weight_cache_mib=None, weight_cache_directory=str(directory))
    started_at, expected_events = time.time(), []
    with (
        LocalCluster(
            Config(model=model),
            pipeline_count=1,
            entry_count=2,
            get_node_config=lambda spec: Config(model=caching_model if spec.stage_index == options.stage else model),
        ) as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        ready_s = time.time() - started_at
        stream_tokens(url := cluster.entry_urls[0], options.tokens, expected_events)
        rate = (len(expected_events) - 1) / (expected_events[-1][0] - expected_events[0][0])
        rss_gb = sum(node.get_rss_bytes() for node in cluster.stages) / 1e9
        print(f"ready after {ready_s:.0f} s, {rate:.1f} tokens/s, {rss_gb:.1f} GB resident", flush=True)
        for _, case in itertools.product(range(options.repeats), ("restart", "files")):
            wait_for_weight_cache(directory)
            for path in directory.glob("*.packed") if case == "files" else ():
                path.unlink()
            victim, events = cluster.find_stage(0, options.stage), []
            future = executor.submit(stream_tokens, url, options.tokens, events)
            while len(events) < options.tokens // 4 and not future.done():
                time.sleep(0.01)
            cluster.restart_node(victim)
            future.result()
            gap_s = max(later[0] - earlier[0] for earlier, later in itertools.pairwise(events))
            texts = ["".join(text for _, text in each) for each in (events, expected_events)]
            print(
                json.dumps({"case": case, "gap_s": round(gap_s, 2), "is_same_text": texts[0] == texts[1]}), flush=True
            )
            assert texts[0] == texts[1] != ""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["load", "replace"])
    parser.add_argument("model", help="A directory or a GGUF file.")
    parser.add_argument("--weight-format", default="checkpoint")
    parser.add_argument("--stage", type=int, default=3, help="Of 8.")
    parser.add_argument(
        "--cases", nargs="+", choices=CASES, default=[case for case in CASES if case != "baseline"], help=str(CASES)
    )
    parser.add_argument("--baseline", help="The interpreter of another version.")
    parser.add_argument("--download-mb-s", type=float, default=250)
    parser.add_argument("--tokens", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if options.command == "load":
            LoadBenchmark(options, Path(directory)).run_cases()
        else:
            measure_replacements(options, Path(directory))


if __name__ == "__main__":
    main()
