"""The dashboard in Chromium, against clusters of real processes."""

import contextlib
import dataclasses
import re
import shutil
import sys
import threading

import msgspec
import pytest

from stagewire import __version__
from stagewire.client import Client
from stagewire.config import EntryConfig, format_config
from stagewire.launcher.local_cluster import LocalCluster
from tests.support.commands import run_command
from tests.support.http_api import API_KEY, CONFIG, OTHER_API_KEY, compute_reference_text, create_cluster

pytestmark = pytest.mark.extended

MARKUP = '"><img src=x>'
PHONE_VIEWPORT = {"width": 390, "height": 700}


def expect(locator):
    from playwright import sync_api

    sync_api.expect.set_options(timeout=45_000)
    return sync_api.expect(locator)


@pytest.fixture
def page():
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page(has_touch=True)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def submit_api_key(page, api_key):
    page.fill("#api-key", api_key)
    page.press("#api-key", "Enter")


def open_dashboard(page, cluster):
    page.goto(cluster.entries[0].url)
    submit_api_key(page, API_KEY)
    expect(page.locator("#health")).to_have_text("Healthy")


def get_total(page, name):
    return page.locator("#totals > div", has_text=name).locator("dd")


def expect_problem(page, cluster, *texts):
    """Wait until the dashboard shows each text, and check that `status` does too."""
    for text in texts:
        expect(page.locator("#problems")).to_contain_text(text)
    output = run_command("status", "--entries", cluster.entries[0].url, STAGEWIRE_API_KEY=API_KEY).stdout
    assert [text for text in texts if text not in output] == []


def submit_requests(entry, count, **options):
    """Submit `count` requests under the second API key. They continue after their clients disconnect."""
    with Client(entry.url, OTHER_API_KEY) as client:
        for index in range(count):
            body = {"prompt": f"secret {index}", "ignore_eos": True, "stream": True, **options}
            client.submit(body)


def test_api_key_markup_and_prompt(page):
    with create_cluster(sites=[MARKUP]) as cluster:
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        page.goto(cluster.entries[0].url)
        expect(page.locator("#health")).to_have_text("API key required")
        for api_key, expected_status in [("invalid", "Invalid API key"), (API_KEY, "Healthy")]:
            expect(page.locator("#content")).to_be_hidden()
            submit_api_key(page, api_key)
            expect(page.locator("#health")).to_have_text(expected_status)
        expect(page.locator("#nodes")).to_contain_text(MARKUP)
        page.fill("#prompt", MARKUP)
        page.press("#prompt", "Enter")
        expect(page.locator("#answer-status")).to_contain_text("Completed")
        assert page.text_content("#answer") == compute_reference_text(input=MARKUP)
        assert page.locator("img").count() == 0
        assert all(url.startswith(cluster.entries[0].url) for url in urls)
