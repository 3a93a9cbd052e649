"""The Dockerfile and the Kubernetes manifests, as far as they run without a container runtime."""

import contextlib
import json
import random
import shlex
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from stagewire.client import Client
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.processes import ProcessGroup
from tests.support.commands import build_command

kubernetes_validate = pytest.importorskip("kubernetes_validate")
dockerfile_parse = pytest.importorskip("dockerfile_parse")
yaml = pytest.importorskip("yaml")

pytestmark = pytest.mark.extended

ROOT = Path(__file__).parents[2]
MANIFESTS = list(yaml.safe_load_all((ROOT / "deploy/kubernetes.yaml").read_text()))


def find_manifest(kind):
    return next(manifest for manifest in MANIFESTS if manifest["kind"] == kind)


def is_probe_successful(host, probe):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://{host}:{probe['port']}{probe['path']}", timeout=5):
        return True
    return False


def install_image(dockerfile, root):
    """Run the `COPY` and `pip` instructions under `root`, and return the path of the entry point."""
    subprocess.run([sys.executable, "-m", "venv", root / "venv"], check=True)
    for item in dockerfile.structure:
        words = shlex.split(item["value"].replace(" /opt", f" {root}/opt").replace('"/opt', f'"{root}/opt'))
        if item["instruction"] == "COPY":
            Path(words[-1]).mkdir(parents=True, exist_ok=True)
            for source in (ROOT / name for name in words[:-1]):
                if source.is_dir():
                    shutil.copytree(source, words[-1], dirs_exist_ok=True)
                else:
                    shutil.copy(source, words[-1])
        elif words[:1] == ["pip"]:
            subprocess.run([root / "venv/bin/pip", *(word.replace("${EXTRAS}", "") for word in words[1:])], check=True)
        elif item["instruction"] == "ENTRYPOINT":
            (program,) = json.loads(item["value"])
    return root / "venv/bin" / program


@pytest.mark.parametrize("manifest", MANIFESTS, ids=lambda manifest: manifest["kind"])
def test_manifest_matches_the_schema(manifest):
    assert kubernetes_validate.validate(manifest, kubernetes_validate.latest_version(), strict=True)


def test_image_and_manifests_start_a_cluster(tmp_path):
    """Each pod has a loopback address and a directory of its own."""
    dockerfile = dockerfile_parse.DockerfileParser(str(ROOT / "Dockerfile"))
    program = install_image(dockerfile, tmp_path)
    for name in ("config", "secrets"):
        (tmp_path / name).mkdir()
    (tmp_path / "config/config.toml").write_text(find_manifest("ConfigMap")["data"]["config.toml"])
    subprocess.run([program, "keygen", "--output", tmp_path / "secrets/cluster.key"], check=True)
    subprocess.run([program, "keygen", "--api-key", "--output", tmp_path / "secrets/api.keys"], check=True)
    pods = [find_manifest(kind)["spec"]["template"]["spec"] for kind in ["StatefulSet"] * 3 + ["Deployment"] * 8]
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    with contextlib.closing(ProcessGroup()) as group:
        processes, probes = [], []
        for number, pod in enumerate(pods, start=1):
            (container,) = pod["containers"]
            variables = json.dumps(dockerfile.envs | {item["name"]: item["value"] for item in container["env"]})
            for old, new in {
                "0.0.0.0": f"{network}.{number}",
                find_manifest("Service")["metadata"]["name"]: f"{network}.1",
                "/var/": f"{tmp_path}/{number}/",
                "/etc/stagewire": str(tmp_path),
            }.items():
                variables = variables.replace(old, new)
            environment = build_command(PYTHONPATH="", **json.loads(variables))["env"]
            processes.append(group.start_process([program, *container["args"]], env=environment))
            probes += [(f"{network}.{number}", container[key]["httpGet"]) for key in container if key.endswith("Probe")]
        LocalCluster().wait_until(lambda: all(is_probe_successful(*probe) for probe in probes), "the probes", 60)
        LocalCluster().wait_until(
            lambda: is_probe_successful(f"{network}.1", {"port": 8000, "path": "/health"}), "a pipeline", 60
        )
        with Client(f"{network}.1:8000", (tmp_path / "secrets/api.keys").read_text().strip()) as client:
            answer = client.stream_chat([{"role": "user", "content": "Hello"}]).read_text()
        expected = subprocess.check_output([program, "reference", "--chat", "Hello"], text=True)
        assert answer.strip() == expected.strip() != ""
        for process in processes:
            process.terminate()
        for process, pod in zip(processes, pods, strict=True):
            assert process.wait(pod["terminationGracePeriodSeconds"]) == 0
