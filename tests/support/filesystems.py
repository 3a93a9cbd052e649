"""Small filesystems that a test can fill."""

import contextlib
import os
import subprocess
import sys

import pytest

requires_mount = pytest.mark.skipif(
    sys.platform != "linux" or os.geteuid() != 0, reason="mounting a tmpfs needs root on Linux"
)


@contextlib.contextmanager
def mount_tmpfs(directory, size_mib=32):
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", directory], check=True)
