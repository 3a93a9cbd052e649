"""A loopback HTTP server that streams tokens like an entry node, and fails as a test instructs."""

import asyncio
import contextlib
import itertools
import json

from aiohttp import web

TEXTS = [" one", " zé", " 波", " four", " five"]
REQUEST_ID = "request-1"
DONE_FRAME = b"data: [DONE]\n\n"


def render_frame(payload, event_id=None):
    id_line = "" if event_id is None else f"id: {event_id}\n"
    return f"{id_line}data: {json.dumps(payload, ensure_ascii=False)}\n\n".encode()


ROLE_FRAME = render_frame({"choices": [{"delta": {"role": "assistant"}}]})
TOKEN_FRAMES = [render_frame({"choices": [{"delta": {"content": text}}]}, index) for index, text in enumerate(TEXTS)]
FINISH_FRAME = render_frame({"choices": [{"delta": {}, "finish_reason": "length"}]})
ALL_FRAMES = [ROLE_FRAME, *TOKEN_FRAMES, FINISH_FRAME, DONE_FRAME]


class ScriptedEntries:
    """Each request, on any port, consumes one script. Without a script, it receives the rest of the stream.

    A script is a status code, or a list of bytes to send, "reset", "flow" (endless tokens), "unbind" (accept no new
    connection), "hang", "wait", "freeze" and "unhealthy". The last three end when `is_released` is set, and the last
    two affect the host's other requests.
    """

    def __init__(self, scripts):
        self.urls = []
        self.sites = {}  # By host.
        self.requests = []
        self.probe_count = 0
        self.storing_hosts = None  # If set, the other hosts answer 503, as they would beyond a partition.
        self.scripts = list(scripts)
        self.host_states = {}
        self.probe_delays_s = {}  # By host.
        self.health_response = {"status": 200}  # Arguments of `web.Response`, for hosts that are not "unhealthy".
        self.is_released = asyncio.Event()

    async def handle_request(self, request):
        if self.host_states.get(request.host) == "freeze":
            await self.is_released.wait()
        if request.path == "/health":
            self.probe_count += 1
            if request.host in self.probe_delays_s:
                await asyncio.sleep(self.probe_delays_s[request.host])
            is_unhealthy = self.host_states.get(request.host) == "unhealthy"
            return web.Response(status=503) if is_unhealthy else web.Response(**self.health_response)
        self.requests.append(request)
        if self.storing_hosts is not None and request.host not in self.storing_hosts:
            return web.json_response({"error": {"message": "refused", "code": "scripted"}}, status=503)
        next_index = int(request.headers.get("Last-Event-ID", -1)) + 1
        script = self.scripts.pop(0) if self.scripts else ALL_FRAMES[next_index + 1 if next_index else 0 :]
        if isinstance(script, int):
            return web.json_response({"error": {"message": "refused", "code": "scripted"}}, status=script)
        response = web.StreamResponse(headers={"X-Request-Id": REQUEST_ID, "X-Request-Digest": "digest"})
        for step in script:
            if isinstance(step, bytes):
                await response.prepare(request)
                await response.write(step)
            elif step == "reset":
                request.transport.close()  # Without the last chunk.
            elif step == "flow":
                for index in itertools.count():
                    await response.write(render_frame({"choices": []}, index))
                    await asyncio.sleep(0)
            elif step == "unbind":
                await self.sites[request.host].stop()
            elif step == "hang":
                await asyncio.Event().wait()
            else:
                if step != "wait":
                    self.host_states[request.host] = step
                await self.is_released.wait()
        return response


@contextlib.asynccontextmanager
async def serve_scripts(*scripts, entry_count=2):
    entries = ScriptedEntries(scripts)
    runner = web.ServerRunner(web.Server(entries.handle_request, handler_cancellation=True), shutdown_timeout=0.01)
    await runner.setup()
    for _ in range(entry_count):
        await (site := web.TCPSite(runner, "127.0.0.1", 0)).start()
        entries.sites["{}:{}".format(*runner.addresses[-1])] = site
    entries.urls = [f"http://{host}" for host in entries.sites]
    try:
        yield entries
    finally:
        await runner.cleanup()
