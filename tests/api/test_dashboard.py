"""The dashboard in Chromium, against a cluster of real processes."""

import shutil

import pytest

from tests.support.http_api import API_KEY, compute_reference_text, create_cluster

pytestmark = pytest.mark.extended

MARKUP = '"><img src=x>'


def test_dashboard():
    from playwright.sync_api import expect, sync_playwright

    expect.set_options(timeout=30_000)
    with create_cluster(pipeline_count=2, sites=[MARKUP]) as cluster, sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        errors, urls = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        entry = cluster.entries[0]
        page.goto(entry.url)

        expect(page.locator("#health")).to_have_text("API key required")
        for api_key, expected_status in [("invalid", "Invalid API key"), (API_KEY, "Healthy")]:
            expect(page.locator("#content")).to_be_hidden()
            page.fill("#api-key", api_key)
            page.press("#api-key", "Enter")
            expect(page.locator("#health")).to_have_text(expected_status)
        expect(page.locator("tr.ready .stage.alive")).to_have_count(4)
        assert MARKUP in page.locator("tr.ready .stage").first.get_attribute("title")

        page.fill("#prompt", MARKUP)
        page.press("#prompt", "Enter")
        expect(page.locator("#answer-status")).to_contain_text("Completed")
        assert page.text_content("#answer") == compute_reference_text(input=MARKUP)
        expect(page.locator("#inter-token-chart path").first).not_to_have_attribute("d", "")

        stage = cluster.find_stage(0, 1)
        stage.kill()
        expect(page.locator("tr.not-ready .stage.vacant")).to_have_count(1)
        expect(page.locator("#events")).to_contain_text(f"pipeline/0/stage/1 at {stage.spec.address} was declared dead")
        expect(page.locator("#problems")).to_contain_text("vacant")
        cluster.restart_node(stage)
        expect(page.locator("tr.ready")).to_have_count(2)
        epoch = cluster.fetch_json(entry, "/v1/cluster")["pipelines"][0]["epoch"]
        expect(page.locator("#events")).to_contain_text(f"Pipeline 0 committed epoch {epoch >> 24}")

        entry.kill()
        expect(page.locator("#health")).to_contain_text("No data from this entry node")
        assert page.locator("img").count() == 0
        assert errors == []
        assert all(url.startswith(entry.url) for url in urls)
