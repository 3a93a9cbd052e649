"""A private network of Linux namespaces: one for each host, and a router in which packets are dropped or delayed.

The namespaces have no names and no link to the machine's network. They exist only while this process or its children
hold them, so the kernel removes them, with their devices and firewall rules, however the process ends.
"""

import contextlib
import ctypes
import fcntl
import ipaddress
import itertools
import os
import shutil
import struct
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Self

import msgspec

from stagewire.errors import UsageError
from stagewire.launcher.node_process import Host
from stagewire.launcher.processes import ProcessGroup
from stagewire.testing.delay_relay import LinkConditions
from stagewire.transport.sockets import raise_descriptor_limit

Undo = Callable[[], None]

SUBNET = ipaddress.IPv4Network("198.18.0.0/15")  # Reserved for benchmarks by RFC 2544.
DEFAULT_MTU = 60_000  # Keeps the packet rate within reach of the delay relay.
RELAY_LINK = LinkConditions()
_REQUIRED_PACKAGES = {"ip": "iproute2", "nft": "nftables", "nsenter": "util-linux"}
_ETHERNET_MTU = 1500
_CLONE_NEWNET = 0x40000000
_TUNSETIFF = 0x400454CA
_TUN_FLAGS = 0x0001 | 0x1000  # IFF_TUN | IFF_NO_PI
_THREAD_NAMESPACE_PATH = "/proc/thread-self/ns/net"


def find_missing_requirement() -> str | None:
    """Return what this machine lacks for a `NamespaceNetwork`, or None."""
    if sys.platform != "linux" or os.geteuid() != 0:
        return "root on Linux"
    missing = [
        f"`{command}` from {package}" for command, package in _REQUIRED_PACKAGES.items() if not shutil.which(command)
    ]
    return " and ".join(missing) or None


class NamespaceNetwork:
    """Inside the `with` block, the calling thread and all that it starts are on the router, and reach every host."""

    def __init__(self, mtu: int = DEFAULT_MTU) -> None:
        self._mtu = mtu
        self._host_fds: dict[Host, int] = {}
        self._devices: dict[Host, str] = {}  # The router's end of each host's link.
        self._addresses = map(str, SUBNET.hosts())
        self._router_address = next(self._addresses)
        self._identifiers = itertools.count(1000)  # Above the reserved routing table numbers.

    def __enter__(self) -> Self:
        if requirement := find_missing_requirement():
            raise UsageError(f"network faults need {requirement}")
        raise_descriptor_limit()
        self._exit_stack = contextlib.ExitStack()
        with self._exit_stack:
            self._router_fd = self._create_namespace()
            self._exit_stack.enter_context(_enter_namespace(self._router_fd))
            # A delayed packet arrives on a TUN device, which reverse path filtering would refuse.
            for name, value in {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/default/rp_filter": 0}.items():
                Path("/proc/sys/net/ipv4", name).write_text(str(value))
            _run_ip(self._router_fd, "link set lo up", f"address add {self._router_address}/32 dev lo")
            self._relays = self._exit_stack.enter_context(contextlib.closing(ProcessGroup()))
            self._exit_stack = self._exit_stack.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._exit_stack.close()

    def create_host(self) -> Host:
        namespace_fd = self._create_namespace()
        address, device = next(self._addresses), f"veth{next(self._identifiers)}"
        _run_ip(
            self._router_fd,
            f"link add {device} mtu {self._mtu} type veth peer eth0 mtu {self._mtu} netns {_get_path(namespace_fd)}",
            f"address add {self._router_address} peer {address} dev {device}",
            f"link set {device} up",
        )
        _run_ip(
            namespace_fd,
            "link set lo up",
            f"address add {address} peer {self._router_address} dev eth0",
            "link set eth0 up",
            f"route add {SUBNET} via {self._router_address}",
        )
        host = Host(address, _build_prefix(namespace_fd))
        self._host_fds[host], self._devices[host] = namespace_fd, device
        return host

    def isolate_host(self, host: Host) -> Undo:
        """Drop every packet from or to `host`, those of clients included."""
        undo_stack = contextlib.ExitStack()
        undo_stack.callback(self._add_rules([f"ip saddr {host.ip_address} drop"]))
        undo_stack.callback(self._add_rules(['iifname "eth0" drop'], host))
        return undo_stack.close

    def partition_hosts(
        self, hosts: Sequence[Host], others: Sequence[Host] | None = None, *, is_one_way: bool = False
    ) -> Undo:
        """Drop packets between `hosts` and `others` (default: all other hosts), or only those that `hosts` send."""
        matches = self._build_matches(hosts, others, excluded=hosts)
        return self._add_rules([f"{match} drop" for match in matches[: 1 if is_one_way else 2]])

    def cut_one_direction(self, host: Host, *, is_inbound: bool) -> Undo:
        """Drop the packets that other hosts send to `host`, or those that it sends to them."""
        return self._add_rules([f"{self._build_matches([host])[is_inbound]} drop"])

    def drop_large_packets(self, host: Host) -> Undo:
        """Drop the packets to `host` that exceed an Ethernet frame, as a path MTU black hole does."""
        return self._add_rules([f"ip daddr {host.ip_address} meta length > {_ETHERNET_MTU} drop"])

    def limit_rate(self, host: Host, bytes_per_s: float) -> None:
        """Limit all traffic to `host`, behind a deep queue."""
        limits = f"rate {round(8 * bytes_per_s)}bit burst 128k limit 16m"
        _run_command(self._router_fd, ["tc", "-batch", "-"], [f"qdisc add dev {self._devices[host]} root tbf {limits}"])

    def block_tcp(self, first: Host, second: Host) -> Undo:
        """Drop TCP between two hosts. Their UDP probes still pass."""
        matches = self._build_matches([first], [second])
        return self._add_rules([f"{match} ip protocol tcp drop" for match in matches])

    def block_inbound(self, host: Host) -> Undo:
        """Drop the datagrams and the new connections that other hosts send to `host`, as a NAT router does."""
        match = self._build_matches([host])[1]
        return self._add_rules([f"{match} ip protocol udp drop", f"{match} tcp flags & (syn | ack) == syn drop"])

    def delay_hosts(
        self, hosts: Sequence[Host], conditions: LinkConditions = RELAY_LINK, *, is_one_site: bool = False
    ) -> Undo:
        """Apply `conditions` to the links of `hosts`, except among them if `is_one_site`. Delays do not add up."""
        mark = next(self._identifiers)
        device = f"delay{mark}"
        with _enter_namespace(self._router_fd), open("/dev/net/tun", "r+b", buffering=0) as device_file:
            fcntl.ioctl(device_file, _TUNSETIFF, struct.pack("16sH22x", device.encode(), _TUN_FLAGS))
            arguments = str(device_file.fileno()), msgspec.json.encode(conditions).decode()
            relay = self._relays.start_process(
                [sys.executable, "-m", "stagewire.testing.delay_relay", *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                pass_fds=[device_file.fileno()],
            )
        if not relay.stdout or not relay.stdout.readline():
            raise UsageError("the delay relay did not start")
        _run_ip(
            self._router_fd,
            f"link set {device} mtu {self._mtu} txqueuelen 10000 up",
            f"route add default dev {device} table {mark}",
            f"rule add fwmark {mark} table {mark}",
        )
        matches = self._build_matches(hosts, excluded=hosts if is_one_site else ())
        remove_rules = self._add_rules([f'iifname "veth*" {match} meta mark set {mark}' for match in matches])

        def remove_delay() -> None:
            remove_rules()
            _run_ip(self._router_fd, f"rule delete fwmark {mark} table {mark}")
            relay.communicate()

        return remove_delay

    def _build_matches(
        self, hosts: Sequence[Host], others: Sequence[Host] | None = None, excluded: Sequence[Host] = ()
    ) -> list[str]:
        """Return the nftables matches from `hosts` to `others` (default: all but `excluded`), and for the reverse."""
        addresses = ", ".join(host.ip_address for host in hosts)
        exceptions = ", ".join([self._router_address, *(host.ip_address for host in excluded)])
        near, far = f"{{ {addresses} }}", f"!= {{ {exceptions} }}"
        if others is not None:
            far = f"{{ {', '.join(host.ip_address for host in others)} }}"
        return [f"ip saddr {near} ip daddr {far}", f"ip saddr {far} ip daddr {near}"]

    def _add_rules(self, rules: Sequence[str], host: Host | None = None) -> Undo:
        """Filter the packets that arrive at `host`, or by default at the router."""
        namespace_fd = self._host_fds[host] if host else self._router_fd
        table = f"ip fault{next(self._identifiers)}"
        commands = [f"add table {table}", f"add chain {table} arrivals {{ type filter hook prerouting priority 0; }}"]
        commands += [f"add rule {table} arrivals {rule}" for rule in rules]
        _run_command(namespace_fd, ["nft", "-f", "-"], commands)
        return lambda: _run_command(namespace_fd, ["nft", "-f", "-"], [f"delete table {table}"])

    def _create_namespace(self) -> int:
        with _enter_namespace(None):
            namespace_fd = os.open(_THREAD_NAMESPACE_PATH, os.O_RDONLY)
        self._exit_stack.callback(os.close, namespace_fd)
        return namespace_fd


@contextlib.contextmanager
def _enter_namespace(namespace_fd: int | None) -> Iterator[None]:
    """Move the calling thread into a namespace, or into a new one. Python 3.11 has no `os.setns`."""
    libc = ctypes.CDLL(None, use_errno=True)

    def check_result(result: int) -> None:
        if result != 0:
            raise UsageError(f"network faults need the right to create namespaces: {os.strerror(ctypes.get_errno())}")

    with open(_THREAD_NAMESPACE_PATH, "rb") as original:
        check_result(libc.unshare(_CLONE_NEWNET) if namespace_fd is None else libc.setns(namespace_fd, _CLONE_NEWNET))
        try:
            yield
        finally:
            check_result(libc.setns(original.fileno(), _CLONE_NEWNET))


def _get_path(namespace_fd: int) -> str:
    return f"/proc/{os.getpid()}/fd/{namespace_fd}"


def _build_prefix(namespace_fd: int) -> tuple[str, ...]:
    return "nsenter", f"--net={_get_path(namespace_fd)}"


def _run_ip(namespace_fd: int, *lines: str) -> None:
    _run_command(namespace_fd, ["ip", "-batch", "-"], lines)


def _run_command(namespace_fd: int, command: Sequence[str], lines: Sequence[str]) -> None:
    result = subprocess.run(
        [*_build_prefix(namespace_fd), *command], input="\n".join(lines) + "\n", capture_output=True, text=True
    )
    if result.returncode:
        raise UsageError(f"`{command[0]}` failed in the test network: {' '.join(result.stderr.split())}")
