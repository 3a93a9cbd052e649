"""Reloads a node's secrets after SIGHUP. A file that blocks, such as a named pipe, delays no other work."""

import asyncio
import threading
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple

from stagewire.api.health import FAILED_RELOADS_TAG, publish_tag
from stagewire.errors import UsageError
from stagewire.membership import Membership

READ_TIMEOUT_S = 5.0


class Secret(NamedTuple):
    name: str  # The prefix of its events.
    load: Callable[[], Any]  # Runs on a thread, and changes nothing. Raises `UsageError`.
    apply: Callable[[Any], Mapping[str, object] | None]  # Receives that result, and returns the fields of the event.


class SecretReloader:
    def __init__(self, membership: Membership, secrets: Sequence[Secret]) -> None:
        self.reload_requested = asyncio.Event()
        self._membership = membership
        self._secrets = secrets
        self._has_failed = {secret.name: False for secret in secrets}
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def serve_reloads(self) -> None:
        """A signal during a reload causes one more, so the newest files apply.

        A read that exceeds `READ_TIMEOUT_S` is reported as failed. It still applies if it ends before the next reload.
        """
        while await self.reload_requested.wait():
            self.reload_requested.clear()
            for secret in self._secrets:
                if secret.name in self._tasks:
                    self._tasks[secret.name].cancel()
                task = self._tasks[secret.name] = asyncio.create_task(self._reload_secret(secret))
                await asyncio.wait([task], timeout=READ_TIMEOUT_S)
                if not task.done():
                    self._report_result(secret, True, {"detail": f"its file was not read within {READ_TIMEOUT_S:g} s"})

    async def _reload_secret(self, secret: Secret) -> None:
        try:
            fields = secret.apply(await _run_in_daemon_thread(secret.load))
        except Exception as error:  # The text of an unexpected one could quote the secret.
            detail = str(error) if isinstance(error, UsageError) else f"unexpected {type(error).__name__}"
            self._report_result(secret, True, {"detail": detail})
        else:
            self._report_result(secret, False, fields or {})

    def _report_result(self, secret: Secret, has_failed: bool, fields: Mapping[str, object]) -> None:
        self._has_failed[secret.name] = has_failed
        publish_tag(self._membership, FAILED_RELOADS_TAG, " ".join(filter(self._has_failed.get, self._has_failed)))
        event = f"{secret.name}_reload_failed" if has_failed else f"{secret.name}_reloaded"
        self._membership.environment.log.write_event(event, **fields)


async def _run_in_daemon_thread(function: Callable[[], object]) -> object:
    """A blocked thread of an executor would occupy its slot, and delay the exit."""
    result: Future[object] = Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run_function, name="secret-reload", daemon=True).start()
    return await asyncio.wrap_future(result)
