import pytest
import uvloop

from tests.support.http_api import serve_scripted_api


def pytest_asyncio_loop_factories(config, item):
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
async def api():
    async with serve_scripted_api() as api:
        yield api
