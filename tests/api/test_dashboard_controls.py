"""The dashboard's forms, links and labels in Chromium. Replaced responses give what the synthetic model cannot."""

import json

import pytest

from tests.api.test_dashboard import expect, open_dashboard, page, submit_api_key  # noqa: F401
from tests.support.http_api import OTHER_API_KEY, create_cluster

pytestmark = pytest.mark.extended

HTML = '<img src=x onerror="window.hasRun = true"><script>window.hasRun = true</script></pre><b>&amp;'


@pytest.fixture(scope="module")
def cluster():
    with create_cluster() as cluster:
        yield cluster


@pytest.fixture
def dashboard(page, cluster):  # noqa: F811
    open_dashboard(page, cluster)
    return page


def send_prompt(dashboard):
    dashboard.fill("#prompt", "Hello")
    dashboard.press("#prompt", "Enter")


def edit_responses(dashboard, path, edit_body):
    def handle_route(route):
        edit_body(body := route.fetch().json())
        route.fulfill(json=body)

    dashboard.route(f"**/{path}", handle_route)


def test_html_in_an_answer_and_in_its_error_stays_text_beside_the_id(dashboard):
    chunks = [{"choices": [{"delta": {"content": text}}]} for text in (HTML[:9], HTML[9:])]
    body = "".join(f"data: {json.dumps(chunk)}\n\n" for chunk in [*chunks, {"error": {"message": HTML}}])
    dashboard.route("**/v1/chat/completions", lambda route: route.fulfill(body=body, headers={"X-Request-Id": "id-1"}))
    send_prompt(dashboard)
    expect(dashboard.locator("#answer-status")).to_have_text(f"Error in id-1: {HTML}")
    assert dashboard.text_content("#answer") == HTML
    assert dashboard.locator("#answer *, img").count() == 0 and not dashboard.evaluate("window.hasRun")


def test_wait_for_a_silent_node_is_shown_and_can_be_cancelled(dashboard):
    dashboard.route("**/v1/chat/completions", lambda route: None)
    send_prompt(dashboard)
    expect(dashboard.locator("#answer-status")).to_contain_text("Waiting")
    dashboard.click("#cancel")
    expect(dashboard.locator("#answer-status")).to_contain_text("Cancelled")
    expect(dashboard.locator("#send")).to_be_enabled()


def test_timeline_follows_a_changed_key_and_a_repeated_click(dashboard, cluster):
    send_prompt(dashboard)
    expect(dashboard.locator("#answer-status")).to_contain_text("Completed")
    dashboard.route("**/v1/requests/*", lambda route: route.fulfill(status=404), times=1)
    for expected_text in ("HTTP status 404", "Status: completed"):
        dashboard.click("#answer-status a")
        expect(dashboard.locator("#request-result")).to_contain_text(expected_text)
    for api_key, expected_text in [(OTHER_API_KEY, "Only the API key"), (cluster.api_key, "Status: completed")]:
        dashboard.click("#change-key")
        submit_api_key(dashboard, api_key)
        expect(dashboard.locator("#request-result")).to_contain_text(expected_text)


def test_selected_stage_matches_no_longer_name(dashboard):
    def add_member(view):
        view["members"].append(view["members"][0] | {"name": "pipeline/0/stage/10", "node_id": "other"})

    edit_responses(dashboard, "v1/cluster", add_member)
    expect(dashboard.locator("#nodes")).to_contain_text("pipeline/0/stage/10")
    dashboard.locator("#pipelines .stage").nth(1).click()
    expect(dashboard.locator("#nodes tr")).to_have_count(1)
    dashboard.unroute_all(behavior="ignoreErrors")


def test_large_axis_labels_are_whole(dashboard):
    def raise_throughput(body):
        for sample in body["history"]:
            sample["tokens_per_s"] = 590_000

    edit_responses(dashboard, "v1/cluster/activity", raise_throughput)
    expect(dashboard.locator("#throughput-chart svg")).to_contain_text("600")
    assert dashboard.evaluate("[...document.querySelectorAll('svg text')].every((text) => text.getBBox().x >= 0)")
    dashboard.unroute_all(behavior="ignoreErrors")
