"""Parsing and formatting of HOST:PORT addresses."""

import ipaddress
import re
import socket
from functools import lru_cache

from stagewire.errors import UsageError
from stagewire.transport.interface import Address

_ADDRESS_PATTERN = re.compile(r"(?:\[(?P<ipv6>[^\]]+)\]|(?P<name>[\w.-]{1,253})):(?P<port>\d{1,5})", re.ASCII)
_CACHE_SIZE = 8192
_PRIVATE_NETWORKS = tuple(
    map(ipaddress.ip_network, ("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7"))
)


@lru_cache(maxsize=_CACHE_SIZE)
def parse_address(text: str) -> tuple[str, int]:
    """Return the host and port of `text`. An IPv6 host is written in brackets and returned without them."""
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None or (match["ipv6"] and parse_ip_address(match["ipv6"]) is None):
        raise UsageError(f"invalid address {text!r}: expected HOST:PORT, such as 127.0.0.1:7000 or [::1]:7000")
    port = int(match["port"])
    if port > 65535:
        raise UsageError(f"invalid address {text!r}: port {port} is greater than 65535")
    return match["ipv6"] or match["name"], port


@lru_cache(maxsize=_CACHE_SIZE)
def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return `host` as an IP address, or None for a DNS name."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def has_dns_name(address: Address) -> bool:
    return parse_ip_address(parse_address(address)[0]) is None


def is_private_address(address: Address) -> bool:
    """Return whether the host lies in a range that many networks use for themselves."""
    ip_address = parse_ip_address(parse_address(address)[0])
    return ip_address is not None and any(ip_address in network for network in _PRIVATE_NETWORKS)


def is_public_address(address: Address) -> bool:
    """A DNS name and a loopback address are neither private nor public."""
    ip_address = parse_ip_address(parse_address(address)[0])
    return ip_address is not None and not ip_address.is_loopback and not is_private_address(address)


def get_address_family(ip_address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in ip_address else socket.AF_INET


def is_wildcard_host(host: str) -> bool:
    ip_address = parse_ip_address(host)
    return ip_address is not None and ip_address.is_unspecified


def format_address(host: str, port: int) -> Address:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
