"""Listening sockets of the HTTP servers."""

import ipaddress
import os
import socket

from stagewire.errors import UsageError
from stagewire.transport.address import parse_address

_BACKLOG = 4096


def is_loopback_address(address: str) -> bool:
    return ipaddress.ip_address(_resolve_address(address)[1]).is_loopback


def open_listening_socket(address: str) -> socket.socket:
    family, host, port = _resolve_address(address)
    try:
        listening_socket = socket.create_server((host, port), family=family, backlog=_BACKLOG)
    except OSError as error:
        raise UsageError(f"cannot listen for HTTP on {address}: {os.strerror(error.errno or 0)}") from None
    listening_socket.setblocking(False)
    return listening_socket


def _resolve_address(address: str) -> tuple[socket.AddressFamily, str, int]:
    """Return the family, IP address and port of `address`, preferring IPv4."""
    host, port = parse_address(address)
    try:
        results = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise UsageError(f"cannot resolve the HTTP address {address}: {error}") from None
    family, *_, socket_address = min(results, key=lambda result: result[0] != socket.AF_INET)
    return family, str(socket_address[0]), port
