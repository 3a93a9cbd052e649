"""Routers with network address translation, and the hosts behind them."""

from dataclasses import dataclass, field

from stagewire.transport.interface import Address


@dataclass(eq=False)
class Router:
    """Hosts behind it can dial out. Nothing from outside reaches them, except through a mapped port."""

    public_host: str
    has_hairpin: bool = False  # Whether the hosts behind it reach the mapped ports.
    is_isolating: bool = False  # Whether it keeps the hosts behind it from reaching each other.
    private_addresses: dict[Address, Address] = field(default_factory=dict)  # To each endpoint's listen address.


@dataclass(frozen=True)
class _MappedPort:
    router: Router
    listen_address: Address
    has_udp: bool


class RouterTable:
    def __init__(self) -> None:
        self._routers: dict[str, Router] = {}  # By each host behind one.
        self._mapped_ports: dict[Address, _MappedPort] = {}
        self._advertised_addresses: dict[Address, tuple[Address, tuple[Address, ...]]] = {}

    def add_host(
        self,
        router: Router,
        host: str,
        mapped_port: int | None = None,
        *,
        has_udp: bool = False,
        port: int = 7000,
    ) -> None:
        """Put `host` behind `router`, before its process starts. Every router uses the same private addresses."""
        listen_address, private_address = f"{host}:{port}", f"172.17.0.{2 + len(router.private_addresses)}:{port}"
        self._routers[host] = router
        router.private_addresses[private_address] = listen_address
        if mapped_port is None:
            self._advertised_addresses[listen_address] = private_address, ()
        else:
            public_address = f"{router.public_host}:{mapped_port}"
            self._mapped_ports[public_address] = _MappedPort(router, listen_address, has_udp)
            self._advertised_addresses[listen_address] = public_address, (private_address,)

    def get_advertised_addresses(self, listen_address: Address) -> tuple[Address, tuple[Address, ...]]:
        """Return the advertised address of an endpoint, and its alternative addresses."""
        return self._advertised_addresses.get(listen_address, (listen_address, ()))

    def get_source_host(self, host: str, destination_host: str) -> str:
        router = self._routers.get(host)
        return host if router is None or router is self._routers.get(destination_host) else router.public_host

    def translate_address(self, address: Address, source_host: str, is_datagram: bool) -> Address | None:
        if not self._routers:
            return address
        source_router = self._routers.get(source_host)
        if mapped := self._mapped_ports.get(address):
            is_forwarded = mapped.router is not source_router or mapped.router.has_hairpin
            return mapped.listen_address if is_forwarded and (mapped.has_udp or not is_datagram) else None
        if source_router and address in source_router.private_addresses:
            return None if source_router.is_isolating else source_router.private_addresses[address]
        is_hidden = address.startswith("172.17.") or address.rpartition(":")[0] in self._routers
        return None if is_hidden else address
