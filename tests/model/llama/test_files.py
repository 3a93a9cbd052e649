"""Model files and fingerprints, without a network. Needs the extra `transformers`."""

import hashlib
import http.server
import json
import os
import shutil
import socket
import subprocess
import sys
import threading

import pytest

from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
from tests.support.hub import HubHandler, serve_hub
from tests.support.models import CONFIG_JSON

pytestmark = pytest.mark.extended

COMMIT = "0123456789" * 4
FINGERPRINT_SCRIPT = """
import sys
from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
config = ModelConfig(backend="transformers", name="owner/model", revision=sys.argv[1], stage_count=2)
print(create_backend(config).fingerprint, "numba" in sys.modules)
"""
# What release 0.2.0 computed for a directory with only CONFIG_JSON.
VERSION_0_2_FINGERPRINTS = [
    "transformers/1/5b4c5eea08acb36c9a6e0392",
    "transformers/2/9a9e14491fa51cf6d61d488f",
    "transformers/4/364e4a77e7e1bf372570d73e",
]


class GatedHub(http.server.BaseHTTPRequestHandler):
    """Lists the repository's files, and refuses their download."""

    def do_GET(self):
        siblings = [{"rfilename": name} for name in ("config.json", "generation_config.json", "README.md")]
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps({"id": "owner/model", "sha": COMMIT, "siblings": siblings}).encode())

    def do_HEAD(self):
        self.send_response(401)
        self.send_header("X-Error-Code", "GatedRepo")
        self.send_header("X-Error-Message", "Access to model owner/model is restricted. Please log in.")
        self.end_headers()


@pytest.fixture
def hub_url():
    with http.server.HTTPServer(("127.0.0.1", 0), GatedHub) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def create_hub_backend(home, revision, hub_url, **variables):
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("HF_")}
    environment = inherited | {"HF_HOME": str(home), "HF_ENDPOINT": hub_url, "NO_PROXY": "127.0.0.1"} | variables
    command = [sys.executable, "-c", FINGERPRINT_SCRIPT, revision]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def create_directory_backend(directory, changes=None, **options):
    directory.mkdir(exist_ok=True)
    (directory / "config.json").write_text(json.dumps(CONFIG_JSON | (changes or {})))
    return create_backend(ModelConfig(backend="transformers", name=str(directory), **{"stage_count": 2} | options))


@pytest.mark.parametrize("revision", [COMMIT, "main"])
def test_filled_cache_works_offline_with_the_online_fingerprint(tmp_path, hub_url, revision):
    repository = tmp_path / "hub/models--owner--model"
    for name, text in [("refs/main", COMMIT), (f"snapshots/{COMMIT}/config.json", json.dumps(CONFIG_JSON))]:
        (repository / name).parent.mkdir(parents=True)
        (repository / name).write_text(text)
    incomplete = create_hub_backend(tmp_path, revision, hub_url, HF_HUB_OFFLINE="1")
    (repository / "snapshots" / COMMIT / "generation_config.json").write_text("{}")
    offline = create_hub_backend(tmp_path, revision, hub_url, HF_HUB_OFFLINE="1")
    assert offline.returncode == 0, offline.stderr
    assert create_hub_backend(tmp_path, revision, hub_url).stdout == offline.stdout != incomplete.stdout
    assert offline.stdout.split()[1] == "False", "creating a backend imported numba"


def fill_snapshot(hub_directory):
    """A download by commit writes no file in `refs`."""
    snapshot = hub_directory / f"models--owner--model/snapshots/{COMMIT}"
    snapshot.mkdir(parents=True)
    (snapshot / "config.json").write_text(json.dumps(CONFIG_JSON))


def test_cache_that_another_user_filled_works_offline(tmp_path, hub_url):
    """The users share only the directory of models."""
    fill_snapshot(hub_directory := tmp_path / "shared")
    online = create_hub_backend(tmp_path / "first", "main", hub_url, HF_HUB_CACHE=str(hub_directory))
    modes = {path.stat().st_mode for path in tmp_path.rglob("*") if path.is_file()}
    assert len(modes) == 1, "a file does not have the mode that the umask gives"
    offline = create_hub_backend(
        tmp_path / "second", "main", hub_url, HF_HUB_CACHE=str(hub_directory), HF_HUB_OFFLINE="1"
    )
    assert (offline.returncode, offline.stdout) == (0, online.stdout), offline.stderr


@pytest.mark.parametrize("is_readable", [True, False])
def test_commit_file_of_release_0_3_is_used_if_it_is_readable(tmp_path, hub_url, is_readable):
    fill_snapshot(tmp_path / "hub")
    revision = "main" if is_readable else COMMIT
    (path := tmp_path / f"assets/stagewire/owner--model/{revision}/commit.json").parent.mkdir(parents=True)
    path.write_text(json.dumps({"sha": COMMIT, "file_names": ["config.json"]}) if is_readable else "")
    result = create_hub_backend(tmp_path, revision, hub_url, HF_HUB_OFFLINE="1")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("variables", [{}, {"HF_HUB_ETAG_TIMEOUT": "1500000000"}])
def test_gated_repository_error_keeps_its_explanation(tmp_path, hub_url, variables):
    """A timeout of decades must not fail the request before it reaches the Hub."""
    error_line = create_hub_backend(tmp_path, "main", hub_url, **variables).stderr.splitlines()[-1]
    assert "cannot download config.json" in error_line and "is restricted. Please log in." in error_line


def test_requests_of_other_releases_formats_and_stage_counts_share_the_tokenizer(tmp_path):
    backend = create_directory_backend(tmp_path / "same")
    variants = [
        create_directory_backend(tmp_path / "same", **o) for o in [{"stage_count": 3}, {"weight_format": "int8"}]
    ]
    fingerprints = [backend.fingerprint, *(variant.fingerprint for variant in variants), *VERSION_0_2_FINGERPRINTS]
    assert len(set(fingerprints)) == len(fingerprints)
    assert all(map(backend.shares_tokenizer, fingerprints))
    other = create_directory_backend(tmp_path / "other", {"vocab_size": 1001})
    assert not any(map(other.shares_tokenizer, [*fingerprints, "synthetic/1", "transformers/0/a", ""]))


READ_SCRIPT = """
import sys
from stagewire.model.llama.model_source import open_model_files
print(open_model_files("owner/model", None).find_file(sys.argv[1]).read_text())
"""


@pytest.mark.parametrize(("file_name", "is_link"), [("model.safetensors", True), ("tokenizer.json", False)])
def test_damaged_cached_file_is_refused_offline_and_downloaded_again_online(tmp_path, file_name, is_link):
    def read_file(is_offline):
        environment = os.environ | variables | {"HF_HUB_CACHE": str(tmp_path), "HF_HUB_OFFLINE": str(is_offline)}
        command = [sys.executable, "-c", READ_SCRIPT, file_name]
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    with serve_hub({COMMIT: {file_name: b"intact"}}) as variables:
        assert read_file(False).stdout == read_file(True).stdout == "intact\n"
        path = tmp_path / "models--owner--model/snapshots" / COMMIT / file_name
        (path := path.resolve() if is_link else path).unlink()
        path.write_text("broken")
        assert "differs from the Hub's checksum" in read_file(True).stderr
        assert read_file(False).stdout == "intact\n"


def test_file_whose_metadata_changed_is_still_served(tmp_path):
    from stagewire.model.llama.model_source import open_model_files

    (path := tmp_path / "model.safetensors").write_text("weights")
    files = open_model_files(str(tmp_path), None)
    (tmp_path / "copy").write_text("weights")
    (tmp_path / "copy").replace(path)
    assert files.open_weights(path.name).read_bytes(0, 7).tobytes() == b"weights"


def test_file_without_any_checksum_is_not_served(tmp_path):
    fill_snapshot(tmp_path)
    (tmp_path / f"models--owner--model/snapshots/{COMMIT}/model.safetensors").write_text("broken")
    command = [sys.executable, "-c", READ_SCRIPT.replace("None", repr(COMMIT)), "model.safetensors"]
    environment = os.environ | {"HF_HUB_CACHE": str(tmp_path), "HF_HUB_OFFLINE": "1"}
    assert subprocess.run(command, env=environment, capture_output=True).stdout == b""


def read_cached_file(cache_directory, file_name, **variables):
    script = READ_SCRIPT.replace("None", repr(COMMIT))
    environment = os.environ | {"HF_HUB_CACHE": str(cache_directory), "HF_HUB_OFFLINE": str(not variables)} | variables
    return subprocess.run([sys.executable, "-c", script, file_name], env=environment, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("file_name", "source"), [("model.safetensors", "blobs"), ("tokenizer.json", "blobs"), ("a.safetensors", "trees")]
)
def test_cache_that_was_copied_without_links_is_verified_offline(tmp_path, file_name, source):
    with serve_hub({COMMIT: {file_name: b"intact"}}) as variables:
        read_cached_file(tmp_path / "original", file_name, **variables)
    (tmp_path / f"original/models--owner--model/snapshots/{COMMIT}/config.json").touch()  # It identifies the commit.
    (listing_path := tmp_path / f"original/models--owner--model/trees/{COMMIT}.json").parent.mkdir(exist_ok=True)
    listing_path.write_text(json.dumps({"files": {file_name: {"lfs_sha256": hashlib.sha256(b"intact").hexdigest()}}}))
    for content, expected_output in [("intact", "intact\n"), ("broken", "")]:
        ignore = shutil.ignore_patterns(*{"stagewire", "blobs", "trees"} - {source})
        directory = shutil.copytree(tmp_path / "original", tmp_path / content, ignore=ignore)
        (directory / "models--owner--model/snapshots" / COMMIT / file_name).write_text(content)
        result = read_cached_file(directory, file_name)
        assert (result.stdout, "checksum" in result.stderr) == (expected_output, not expected_output), result.stderr


def test_no_weights_are_loaded_with_a_config_that_has_no_checksum(tmp_path):
    with serve_hub({COMMIT: {"config.json": b"{}", "model.safetensors": b"intact"}}) as variables:
        read_cached_file(tmp_path, "model.safetensors", **variables)
    (tmp_path / f"models--owner--model/snapshots/{COMMIT}/config.json").write_text("{ }")
    script = "from stagewire.model.llama.files import *\nfrom stagewire.model.llama.model_source import *\n"
    script += f"list(map(open_model_files('owner/model', {COMMIT!r}).find_file, [CONFIG_FILE, WEIGHTS_FILE]))"
    environment = os.environ | {"HF_HUB_CACHE": str(tmp_path), "HF_HUB_OFFLINE": "1"}
    result = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True)
    assert "config.json matches no checksum" in result.stderr


def test_file_without_any_checksum_is_not_served_if_its_download_fails(tmp_path, hub_url):
    fill_snapshot(tmp_path)
    (tmp_path / f"models--owner--model/snapshots/{COMMIT}/generation_config.json").write_text("{}")
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        for url in (f"http://127.0.0.1:{refusing_socket.getsockname()[1]}", hub_url):
            result = read_cached_file(tmp_path, "generation_config.json", HF_ENDPOINT=url, NO_PROXY="127.0.0.1")
            assert "matches no checksum" in result.stderr


def test_one_start_with_the_hub_makes_every_copied_file_verifiable_offline(tmp_path):
    contents = dict.fromkeys(["config.json", "tokenizer.json", "model.safetensors"], b"intact")
    (snapshot := tmp_path / "models--owner--model/snapshots" / COMMIT).mkdir(parents=True)
    for file_name, content in (contents | {"model.safetensors": b"broken"}).items():
        (snapshot / file_name).write_bytes(content)
    with serve_hub({COMMIT: contents}) as variables:
        read_cached_file(tmp_path, "config.json", **variables)
    assert read_cached_file(tmp_path, "tokenizer.json").stdout == "intact\n"
    assert "differs from the Hub's checksum" in read_cached_file(tmp_path, "model.safetensors").stderr


RETURNING_HUB_SCRIPT = f"""
from huggingface_hub import constants
from stagewire.model.llama.files import *
from stagewire.model.llama.model_source import *
files = open_model_files("owner/model", {COMMIT!r})
files.find_file(CONFIG_FILE)
constants.HF_HUB_OFFLINE = False
print(files.find_file(WEIGHTS_FILE).read_text())
"""


@pytest.mark.parametrize(("cached_config", "expected_output"), [("{}", "intact\n"), ("{ }", "")])
def test_config_without_a_checksum_is_verified_when_the_hub_returns(tmp_path, cached_config, expected_output):
    with serve_hub({COMMIT: {"config.json": b"{}", "model.safetensors": b"intact"}}) as variables:
        read_cached_file(tmp_path, "model.safetensors", **variables)
        (tmp_path / f"models--owner--model/snapshots/{COMMIT}/config.json").write_text(cached_config)
        environment = os.environ | variables | {"HF_HUB_CACHE": str(tmp_path), "HF_HUB_OFFLINE": "1"}
        command = [sys.executable, "-c", RETURNING_HUB_SCRIPT]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert (result.stdout, "was damaged" in result.stderr) == (expected_output, not expected_output), result.stderr


def test_mirror_without_digests_replaces_a_damaged_copy_which_then_works_offline(tmp_path, monkeypatch):
    send_header = HubHandler.send_header
    monkeypatch.setattr(
        HubHandler,
        "send_header",
        lambda self, name, value: send_header(self, name, '"v1"' if name == "ETag" else value),
    )
    fill_snapshot(tmp_path)
    (tmp_path / f"models--owner--model/snapshots/{COMMIT}/model.safetensors").write_text("broken")
    with serve_hub({COMMIT: {"model.safetensors": b"intact"}}) as variables:
        assert read_cached_file(tmp_path, "model.safetensors", **variables).stdout == "intact\n"
    assert read_cached_file(tmp_path, "model.safetensors").stdout == "intact\n"


def test_requests_of_release_0_5_share_the_tokenizer_but_not_the_fingerprint(tmp_path):
    backend, fingerprint = create_directory_backend(tmp_path), "transformers/2/4173c93454c390515d1dea0c/62b6f2afc1e2"
    assert backend.shares_tokenizer(fingerprint) and backend.fingerprint != fingerprint
