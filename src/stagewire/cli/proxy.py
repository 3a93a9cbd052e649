"""`stagewire proxy`: a sidecar that resumes streams on another entry node."""

import asyncio
import signal
from typing import Annotated

import typer

from stagewire.client import AsyncClient
from stagewire.client.proxy import serve_proxy
from stagewire.transport.address import format_address, parse_address
from stagewire.transport.environment import run_event_loop
from stagewire.transport.sockets import raise_descriptor_limit

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def run_proxy(
    entries: Annotated[str, typer.Option(metavar="URL,...", help="The entry nodes' HTTP addresses.")],
    http: Annotated[str, typer.Option(metavar="HOST:PORT", help="The address to serve.")] = "127.0.0.1:8080",
    trusted_hosts: Annotated[
        str,
        typer.Option(
            metavar="HOST,...",
            help="Also use the cluster's other entry nodes on these hosts, such as 10.0.0.0/24 or *.example.com.",
        ),
    ] = "",
) -> None:
    """Run a local proxy through which any OpenAI client survives the loss of an entry node."""
    raise_descriptor_limit()
    run_event_loop(_serve_until_signal(AsyncClient(entries, trusted_hosts=trusted_hosts), http))


async def _serve_until_signal(client: AsyncClient, http_address: str) -> None:
    """The first signal lets the requests in progress finish, and the second ends the process at once."""
    stop_requested = asyncio.Event()

    def handle_signal() -> None:
        stop_requested.set()
        for signal_number in _STOP_SIGNALS:
            signal.signal(signal_number, signal.SIG_DFL)

    for signal_number in _STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(signal_number, handle_signal)
    async with client, serve_proxy(client, http_address) as listener:
        bound_address = format_address(parse_address(http_address)[0], listener.port)
        print(f"Serving http://{bound_address}/v1 for {', '.join(client.entry_urls)}", flush=True)
        await stop_requested.wait()
        await listener.drain()
