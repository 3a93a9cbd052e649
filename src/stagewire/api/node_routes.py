"""The routes that describe the node and the cluster: models, health, the cluster view, metrics and the dashboard."""

import functools
import mimetypes
from importlib import resources

import msgspec
from aiohttp import web

from stagewire.api.authentication import Authenticator
from stagewire.api.cluster_view.reporter import ClusterReporter
from stagewire.api.cluster_view.size_file import SizeFile
from stagewire.api.context import ApiContext
from stagewire.api.errors import RETRY_HEADERS, ApiError
from stagewire.api.health import URL_TAG, build_health_body
from stagewire.api.latency import LatencyMetrics
from stagewire.api.metrics import METRICS_CONTENT_TYPE, render_metrics
from stagewire.api.parsing import check_model_id
from stagewire.pipeline.names import ENTRY_ROLE

_DASHBOARD_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


class NodeRoutes:
    def __init__(self, context: ApiContext, authenticator: Authenticator, latency: LatencyMetrics) -> None:
        self._context = context
        self._authenticator = authenticator
        size_file = SizeFile(context.data_directory) if context.data_directory else None
        self.reporter = ClusterReporter(context, latency, size_file)
        self._started_at = int(context.membership.environment.clock.get_unix_time())
        asset_directory = resources.files("stagewire.api") / "dashboard"
        self._assets = {path.name: path.read_bytes() for path in asset_directory.iterdir()}

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/models", self._list_models),
            web.get("/v1/models/{id:.+}", self._get_model),
            web.get("/v1/cluster", self._get_cluster),
            web.get("/v1/cluster/activity", self._get_activity),
            web.get("/v1/entries", self._list_entries),
            web.get("/metrics", self._get_metrics),
            web.get("/health", self._check_health),
            web.get("/live", self._check_liveness),
            web.get("/", self._get_dashboard),
            *(web.get(f"/dashboard/{name}", functools.partial(self._get_asset, name)) for name in self._assets),
        ]

    async def _list_models(self, request: web.Request) -> web.Response:
        self._authenticator.identify_caller(request)
        model_ids = dict.fromkeys(model_id for model in self._context.models for model_id in model.ids)
        return _create_response({"object": "list", "data": [self._describe_model(model_id) for model_id in model_ids]})

    async def _get_model(self, request: web.Request) -> web.Response:
        self._authenticator.identify_caller(request)
        models = self._context.models
        check_model_id(request.match_info["id"], models[0].backend, sum((model.ids for model in models), ()))
        return _create_response(self._describe_model(request.match_info["id"]))

    async def _get_cluster(self, request: web.Request) -> web.Response:
        self._authenticator.identify_caller(request)
        return _create_response(self.reporter.describe_cluster())

    async def _get_activity(self, request: web.Request) -> web.Response:
        self._authenticator.identify_caller(request)
        return _create_response({"history": list(self.reporter.history)})

    async def _list_entries(self, request: web.Request) -> web.Response:
        self._authenticator.identify_caller(request)
        members = self._context.membership.get_members(ENTRY_ROLE)
        urls = {url for member in members if member.is_live and (url := member.tags.get(URL_TAG))}
        return _create_response({"urls": sorted(urls)})

    async def _get_metrics(self, request: web.Request) -> web.Response:
        caller = self._authenticator.identify_caller(request)
        body = render_metrics(self._context.get_statistics(), caller.name)
        return web.Response(body=body, headers={"Content-Type": METRICS_CONTENT_TYPE})

    async def _check_health(self, request: web.Request) -> web.Response:
        reason = self._context.check_health()
        body = build_health_body(reason, self._context.dispatcher.describe_pipelines)
        return web.json_response(body, status=503, headers=RETRY_HEADERS) if reason else _create_response(body)

    async def _check_liveness(self, request: web.Request) -> web.Response:
        return _create_response({"status": "ok"})

    async def _get_dashboard(self, request: web.Request) -> web.Response:
        """The page holds no data. It is also the body of the 401, where it prompts for the API key."""
        response = await self._get_asset("index.html", request)
        try:
            self._authenticator.identify_caller(request)
        except ApiError as error:
            response.set_status(error.status)
            response.headers.update(error.headers)
        return response

    async def _get_asset(self, name: str, request: web.Request) -> web.Response:
        content_type = mimetypes.guess_type(name)[0]
        body = self._assets[name]
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_DASHBOARD_HEADERS)

    def _describe_model(self, model_id: str) -> dict[str, object]:
        model = next(model for model in self._context.models if model_id in model.ids)
        return {
            "id": model_id,
            "object": "model",
            "created": self._started_at,
            "owned_by": "stagewire",
            "max_model_len": model.backend.max_context_tokens,
            "max_output_tokens": model.config.model.get_output_limit(model.backend.max_context_tokens),
        }


def _create_response(payload: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(payload))
