"""Servers for the HTTP tests: the API over a service that the test drives, a small real cluster, and the proxy."""

import asyncio
import contextlib
import json
import subprocess
import sys
from types import SimpleNamespace

import aiohttp
from msgspec.structs import replace

from stagewire.api.api_keys import ApiKey
from stagewire.api.authentication import Authenticator
from stagewire.api.context import ApiContext
from stagewire.api.parsing import parse_generation_request
from stagewire.api.server import serve_api
from stagewire.client import AsyncClient, proxy
from stagewire.config import Config, ModelConfig
from stagewire.entry.errors import RequestErasedError, RequestNotFoundError, UnavailableError
from stagewire.entry.records import Outcome
from stagewire.entry.request_log.ids import GROUP_ID_LENGTH, format_request_id, parse_request_id
from stagewire.entry.request_log.interface import Content, Location, StoredRequest
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.scheduler import ServedModel
from stagewire.entry.tenancy.attached_clients import AttachedClients
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.model.reference import ReferenceModel
from stagewire.transport.clock import SystemClock
from stagewire.transport.keys import ClusterKeys

API_KEY, OTHER_API_KEY = "first-key", "second-key"
CONFIG = Config(model=ModelConfig(stage_count=2, activation_bytes=1024))
MODEL = ReferenceModel(CONFIG.model)


def compute_reference_text(**body):
    parsed = parse_generation_request(json.dumps(body).encode(), None, MODEL.backend, MODEL.tokenizer, CONFIG)
    return MODEL.generate(parsed.prompt_ids, parsed.sampling).text


class ScriptedState(RequestState):
    def __init__(self, record, finish_callbacks):
        super().__init__(record, MODEL.tokenizer.create_detokenizer())
        self._finish_callbacks = finish_callbacks

    def set_outcome(self, outcome, **options):
        super().set_outcome(outcome, **options)
        for callback in self._finish_callbacks:
            callback(self)


def get_request_id(key):
    return format_request_id(parse_request_id(key)[0], "0" * GROUP_ID_LENGTH)


class ScriptedLog:
    def __init__(self):
        self.stores = SimpleNamespace(get_stall_allowance_s=lambda: 0.0)
        self.list_blocked_groups = list
        self._tombstones = {}

    async def locate_request(self, key, *, is_idempotent):
        return Location(get_request_id(key))

    async def read_request(self, request_id):
        return self._tombstones.get(request_id)

    async def write_tombstone(self, request_id, min_lifetime_s):
        self._tombstones[request_id] = StoredRequest(request_id, Content())


class ScriptedSegmentStore:
    """Ignores the namespace of a lookup, so that only the keys separate callers."""

    def __init__(self):
        self.segments, self.found_counts, self.lifetimes_s, self.erased_namespaces = {}, [], [], []

    async def find_segments(self, namespace, keys, timeout_s):
        found = {key: self.segments[key] for key in keys if key in self.segments}
        self.found_counts.append(len(found))
        return found

    def store_segments(self, namespace, segments, lifetime_s):
        self.segments |= {key: packed_ids for key, packed_ids in segments.items() if packed_ids is not None}
        self.lifetimes_s.append(lifetime_s)

    def erase_namespace(self, namespace):
        self.erased_namespaces.append(namespace)


class ScriptedService:
    """Accepts every request. With `is_automatic` it also completes it, and otherwise the test appends the tokens."""

    def __init__(self):
        self.states = {}
        self.erased_ids = set()
        self.orphaned_ids = set()
        self.submissions = asyncio.Queue()
        self.is_automatic = True
        self.error = None
        self.health_reason = None
        self.drain_delay_reason = None
        self.has_majority = True
        self.cluster_keys = ClusterKeys((b"first",))
        self.log = ScriptedLog()
        self.demand = None
        self.segment_store = ScriptedSegmentStore()
        self.attached_clients = AttachedClients()
        self._finish_callbacks = []

    async def submit_request(self, record, *, is_idempotent, check_quota=None, requires_client=False):
        if self.error:
            raise self.error
        record = replace(record, request_id=get_request_id(record.request_id))
        if record.request_id not in self.states:
            check_quota(record)
            state = self.states[record.request_id] = ScriptedState(record, self._finish_callbacks)
            self.submissions.put_nowait(state)
            if self.is_automatic:
                output = MODEL.generate(record.prompt_ids, record.sampling)
                state.append_tokens(output.token_ids)
                state.set_outcome(Outcome("completed", output.finish_reason))
        return self.states[record.request_id]

    async def has_request(self, key):
        return get_request_id(key) in self.states

    def find_local_acceptance(self, key):
        return None

    async def find_request(self, request_id, principal):
        request_id = get_request_id(request_id)
        if request_id in self.erased_ids:
            raise RequestErasedError("request_not_found", "Erased.")
        state = self.states.get(request_id)
        if state is None or not state.record.belongs_to(principal):
            raise RequestNotFoundError("request_not_found", "No such request.")
        return state

    async def resume_request(
        self, request_id, principal, last_event_id=None, digest=None, rebuild_record=None, tokens=None, **options
    ):
        self.client_tokens = tokens
        if self.has_majority:
            return await self.find_request(request_id, principal)
        if rebuild_record is None:
            raise UnavailableError("insufficient_entry_nodes", "No majority.")
        state = RequestState(record := await rebuild_record(), MODEL.tokenizer.create_detokenizer())
        self.submissions.put_nowait(state)
        output = MODEL.generate(record.prompt_ids, record.sampling)
        state.append_tokens(output.token_ids)
        state.set_outcome(Outcome("completed", output.finish_reason), is_provisional=True)
        return state

    async def cancel_request(self, request_id, principal):
        state = await self.find_request(request_id, principal)
        if state.outcome is None:
            state.set_outcome(Outcome("cancelled"))
        return state

    async def delete_request(self, request_id, principal):
        await self.prepare_erasure((await self.cancel_request(request_id, principal)).record)
        del self.states[request_id]
        self.erased_ids.add(request_id)

    def subscribe_finished(self, callback):
        self._finish_callbacks.append(callback)

    def list_active_states(self):
        return [state for state in self.states.values() if state.outcome is None]

    def is_recently_orphaned(self, request_id):
        return request_id in self.orphaned_ids

    def abandon_request(self, request_id, message):
        if (state := self.states.get(request_id)) and state.outcome is None:
            state.set_outcome(Outcome("failed", None, "abandoned", message))

    def check_health(self):
        return self.health_reason


@contextlib.asynccontextmanager
async def serve_scripted_api(api_keys=(API_KEY, OTHER_API_KEY), address="127.0.0.1:0", certificate=None, models=None):
    """`api_keys` are `ApiKey` objects or tokens."""
    service, events, exchanges = ScriptedService(), [], []
    environment = SimpleNamespace(
        node_id="0" * 16,
        clock=SystemClock(),
        log=SimpleNamespace(write_event=lambda event, **fields: events.append({"event": event, **fields})),
    )
    topic = SimpleNamespace(
        disconnected_ids=set(),
        get_peer_reports=dict,
        send_report=lambda: None,
        subscribers=[],
    )
    service.ranked_models = models = models or [ServedModel(MODEL.backend, MODEL.tokenizer, CONFIG)]
    context = ApiContext(
        service=service,
        dispatcher=SimpleNamespace(
            views={},
            describe_pipelines=list,
            count_ready_pipelines=int,
            recent_failovers=[],
            shared_exchanges=exchanges,
            share_usage=exchanges.append,
        ),
        membership=SimpleNamespace(
            environment=environment,
            local_record=SimpleNamespace(node_id=environment.node_id, status=None),
            get_members=lambda role=None: [],
            subscribe=lambda callback: None,
        ),
        models=models,
        rank_models=lambda position_count: service.ranked_models,
        wait_for_stage_nodes=lambda is_retry: asyncio.sleep(0),
        check_health=service.check_health,
        config=CONFIG,
        authenticator=Authenticator([ApiKey(key) if isinstance(key, str) else key for key in api_keys]),
        exchange=SimpleNamespace(register_topic=lambda *arguments: topic),
        segment_store=service.segment_store,
        get_cluster_keys=lambda: service.cluster_keys,
        get_statistics=lambda: {"num_requests_running": 3, "requests_accepted_total": 7},
    )
    async with serve_api(context, address, certificate=certificate) as listener:
        port = listener.port
        url = f"{'https' if certificate else 'http'}://127.0.0.1:{port}"
        async with create_session(url) as session:
            yield SimpleNamespace(service=service, events=events, port=port, url=url, session=session, context=context)


def create_session(url):
    return aiohttp.ClientSession(url, headers={"Authorization": f"Bearer {API_KEY}"})


@contextlib.asynccontextmanager
async def open_proxy_session(*urls, **options):
    async with (
        AsyncClient(urls, **options) as client,
        proxy.serve_proxy(client, "127.0.0.1:0") as listener,
        create_session(f"http://127.0.0.1:{listener.port}") as session,
    ):
        yield session


def create_cluster(pipeline_count=1, **options):
    return LocalCluster(CONFIG, pipeline_count=pipeline_count, api_keys=[API_KEY, OTHER_API_KEY], **options)


@contextlib.contextmanager
def run_proxy(entry_urls):
    """Run `stagewire proxy`, and yield its URL."""
    with run_proxy_process(entry_urls) as (_, url):
        yield url


@contextlib.contextmanager
def run_proxy_process(entry_urls):
    command = [sys.executable, "-m", "stagewire", "proxy", "--entries", ",".join(entry_urls), "--http", "127.0.0.1:0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process, process.stdout.readline().split()[1].removesuffix("/v1")
        finally:
            process.terminate()
    assert process.returncode == 0
