"""The limits that Linux control groups put on this process, in both versions of the hierarchy."""

import math
from collections.abc import Iterator
from pathlib import Path


def read_cgroup_files(controller: str, names: tuple[str, str], root: Path = Path("/")) -> Iterator[str]:
    """Yield a file's text for this process's cgroup and each ancestor. `names` has its name in versions 1 and 2."""
    for line in _read_text(root / "proc/self/cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            directory, name = (controller, names[0]) if controllers else ("", names[1])
            group = Path(path.lstrip("/"))
            for ancestor in (group, *group.parents):
                yield _read_text(root / "sys/fs/cgroup" / directory / ancestor / name).strip()


def limit_core_count(core_count: int, root: Path = Path("/")) -> int:
    """Return `core_count`, or the cores that the CPU quota can keep busy if those are fewer."""
    quotas = read_cgroup_files("cpu", ("cpu.cfs_quota_us", "cpu.max"), root)
    periods = read_cgroup_files("cpu", ("cpu.cfs_period_us", "cpu.max"), root)
    for quota_text, period_text in zip(quotas, periods, strict=True):
        if (quota := quota_text.partition(" ")[0]).isdigit():
            core_count = min(core_count, math.ceil(int(quota) / int(period_text.rpartition(" ")[2])))
    return core_count


def _read_text(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""
