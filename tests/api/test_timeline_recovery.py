"""The dashboard's timeline of a running request, in Chromium, after a poll has failed."""

import pytest

from tests.api.test_dashboard import expect, page, submit_api_key  # noqa: F401
from tests.support.http_api import create_cluster

pytestmark = pytest.mark.extended


def test_timeline_is_polled_again_after_a_connection_error(page):  # noqa: F811
    with create_cluster() as cluster:
        page.clock.install()
        page.goto(cluster.entries[0].url)
        submit_api_key(page, cluster.api_key)
        page.evaluate("""() => {
            const fetchResponse = window.fetch;
            window.lookupCount = 0;
            window.fetch = (path, options) => {
                if (!path.startsWith("v1/requests/")) return fetchResponse(path, options);
                window.lookupCount++;
                return Promise.reject(new TypeError("Failed to fetch"));
            };
        }""")
        page.fill("#request-id", "request")
        page.press("#request-id", "Enter")
        expect(page.locator("#request-result")).to_contain_text("Failed to fetch")
        page.clock.run_for(30_000)
        lookup_count = page.evaluate("window.lookupCount")
    assert lookup_count > 0
    assert lookup_count > 1
