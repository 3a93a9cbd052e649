import asyncio
import os
import socket
import sys
from pathlib import Path

from stagewire.transport.environment import open_environment
from stagewire.transport.keys import generate_cluster_key, parse_cluster_keys

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "find_by_name.py"


async def test_two_processes_find_each_other_by_name():
    key = generate_cluster_key()
    async with open_environment("127.0.0.1:0", keys=parse_cluster_keys(key)) as environment:
        seed_address = environment.network.address
    reader, writer = socket.socketpair(type=socket.SOCK_SEQPACKET)  # It keeps the boundaries of writes.
    reader.setblocking(False)
    processes = [
        await asyncio.create_subprocess_exec(
            *(sys.executable, EXAMPLE_PATH, *arguments, seed_address),
            env={**os.environ, "STAGEWIRE_CLUSTER_KEY": key, "PYTHONUNBUFFERED": "1"},
            stdout=writer,
        )
        for arguments in (("alice", "bob", seed_address), ("bob", "alice", "127.0.0.1:0"))
    ]
    try:
        async with asyncio.timeout(60):
            with reader, writer:
                writes = [await asyncio.get_running_loop().sock_recv(reader, 4096) for _ in processes]
    finally:
        for process in processes:
            if process.returncode is None:
                process.kill()
            await process.wait()
    assert sorted(writes) == [b"Hello alice, this is bob.\n", b"Hello bob, this is alice.\n"]
