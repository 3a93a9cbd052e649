"""The dashboard in Chromium, against clusters of real processes."""

import contextlib
import re
import shutil
import signal
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from stagewire import __version__
from stagewire.api.api_keys import generate_api_key
from stagewire.client import Client
from stagewire.config import ComputeConfig, EntryConfig
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.backend_faults import BackendFaults
from tests.support.certificates import write_certificate
from tests.support.commands import assert_error_line, build_command, run_command
from tests.support.http_api import API_KEY, CONFIG, OTHER_API_KEY, compute_reference_text, create_cluster

pytestmark = pytest.mark.extended

MARKUP = '"><img src=x>'
PHONE_VIEWPORT = {"width": 390, "height": 700}


def expect(locator):
    from playwright import sync_api

    sync_api.expect.set_options(timeout=30_000)
    return sync_api.expect(locator)


@pytest.fixture
def page():
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(has_touch=True, ignore_https_errors=True)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def submit_api_key(page, api_key):
    page.fill("#api-key", api_key)
    page.press("#api-key", "Enter")


def open_dashboard(page, cluster):
    page.goto(cluster.entries[0].url)
    submit_api_key(page, cluster.api_key)
    expect(page.locator("#health")).to_have_text("Healthy")


def get_total(page, name):
    return page.locator("#totals dl > div", has_text=name).locator("dd")


def expect_problem(page, cluster, *texts):
    """Wait until the dashboard shows each text, and check that `status` does too."""
    for text in texts:
        expect(page.locator("#problems")).to_contain_text(text)
    output = run_command("status", "--entries", cluster.entries[0].url, STAGEWIRE_API_KEY=cluster.api_key).stdout
    assert [text for text in texts if text not in output] == []


def start_streams(entry, count):
    """Start `count` streams under the second API key, and return a context that keeps their clients connected."""
    clients = contextlib.ExitStack()
    client = clients.enter_context(Client(entry.url, OTHER_API_KEY))
    for index in range(count):
        clients.enter_context(client.stream_completion(f"secret {index}", ignore_eos=True))
    return clients


def create_slow_cluster(pipeline_count=1, stall_timeout_s=60.0):
    """Return a cluster in which an answer of 512 tokens takes at least 40 s."""
    config = replace(CONFIG, compute=ComputeConfig(batch_delay_ms=40), entry=EntryConfig(stall_timeout_s))
    return LocalCluster(config, pipeline_count=pipeline_count, api_keys=[API_KEY, OTHER_API_KEY])


def start_other_stage(cluster, stage_index=None, **model_changes):
    """Start a stage node whose [model] table differs from the cluster's."""
    config = replace(CONFIG, model=replace(CONFIG.model, **model_changes))
    return cluster.start_node(cluster.create_stage_spec(stage_index), config=config)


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


def test_vacancies_and_a_lost_pipeline_at_phone_width(page):
    page.set_viewport_size(PHONE_VIEWPORT)
    with create_cluster(pipeline_count=4) as cluster:
        open_dashboard(page, cluster)
        pipelines = cluster.get_ready_pipelines()
        stages = [pipelines[0][1], pipelines[1][1], *pipelines[3]]
        for stage in stages:
            stage.kill()
        texts = "Missing entirely: 1 of 4 pipelines", "2 vacant stages in 2 pipelines", "Start 4 stage nodes"
        expect_problem(page, cluster, *texts)
        expect(page.locator("#health")).to_have_text("Degraded")
        expect(get_total(page, "Ready pipelines")).to_have_text("1 / 4")
        expect(page.locator("#problems")).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_VIEWPORT["width"]
        for stage in stages:
            cluster.restart_node(stage)
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(get_total(page, "Ready pipelines")).to_have_text("4 / 4")


def test_traffic_of_other_entry_nodes_and_one_line_for_a_kill(page):
    with create_slow_cluster(pipeline_count=2) as cluster:
        open_dashboard(page, cluster)
        with start_streams(cluster.entries[1], 4), start_streams(cluster.entries[2], 4):
            expect(get_total(page, "Running requests")).to_have_text("8")
            expect(page.locator("#throughput-chart .chart-values")).to_have_text(re.compile(r"current [1-9]\d"))
            expect(page.locator("#inter-token-chart .chart-values")).to_have_text(re.compile(r"median [1-9]"))
            busiest = max(cluster.fetch_json(cluster.entries[0], "/v1/cluster")["pipelines"], key=get_stream_count)
            cluster.find_stage(busiest["pipeline"], 1).kill()
            expected_line = f"{get_stream_count(busiest)} streams moved from pipeline {busiest['pipeline']} because"
            expect(page.locator("#events li", has_text=expected_line)).to_have_count(1)
            expect(page.locator("#events li", has_text="interrupted")).to_have_count(1)
            expect(get_total(page, "Failovers")).not_to_have_text("0")
            expect(get_total(page, "KV memory, GB")).to_have_text(re.compile(r"^0.0 / [1-9]|^0.0 / 0.[1-9]"))
        assert "_" not in page.text_content("#events")
        assert "secret" not in str(cluster.fetch_json(cluster.entries[0], "/v1/cluster"))


def get_stream_count(pipeline):
    return pipeline["sequence_count"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_silent_stage_is_named(page, fault):
    with create_cluster(pipeline_count=2) as cluster:
        open_dashboard(page, cluster)
        stage = cluster.find_stage(0, 1)
        page.evaluate("window.texts = new Set(); setInterval(() => texts.add(problems.textContent), 50)")
        getattr(stage, fault)()
        if fault == "pause":  # A killed stage can be declared dead between two polls.
            expect(page.locator("#problems")).to_contain_text(f"answering: pipeline/0/stage/1 at {stage.spec.address}")
            expect(page.locator("#pipelines .unresponsive")).to_have_attribute("data-name", "pipeline/0/stage/1")
        expect_problem(page, cluster, "1 vacant stage in 1 pipeline: pipeline/0/stage/1", "Start 1 stage node")
        expect(page.locator("#pipelines .serving")).to_have_count(3)
        expect(page.locator("#events")).to_contain_text(f"pipeline/0/stage/1 at {stage.spec.address} was declared dead")
        texts = page.evaluate("[...texts].join()")
        assert "vacant" in texts and not re.search("blocked|wired", texts)


def test_an_outage_shows_the_waiting_requests(page):
    with create_slow_cluster(stall_timeout_s=15) as cluster:
        open_dashboard(page, cluster)
        with start_streams(cluster.entries[1], 16):
            cluster.find_stage(0, 1).kill()
            expect_problem(page, cluster, "No pipeline is ready. Waiting: 16 requests.", "once it has waited 15 s")
            expect(page.locator("#health")).to_have_text("Down")
            expect(get_total(page, "Waiting requests")).to_have_text("16")
            expect(page.locator("#events")).to_contain_text("16 requests failed")


def test_foreign_and_loading_nodes_are_not_spares(page):
    with create_cluster(pipeline_count=2) as cluster:
        open_dashboard(page, cluster)
        cluster.find_stage(0, 1).kill()
        for _ in range(2):
            start_other_stage(cluster, activation_bytes=2048)
        expect_problem(page, cluster, "2 nodes with another model fingerprint", "cannot fill a vacancy")
        start_other_stage(cluster, 1, backend="stagewire.testing.faulty_backend:HangingLoadBackend")
        expect_problem(page, cluster, "1 node still loading", "Wait: enough spares")
        for name, count in [("Spares", "0"), ("Loading", "1"), ("Unusable stages", "2")]:
            expect(get_total(page, name)).to_have_text(count)


@pytest.mark.parametrize("fault", ["fail_forward", "hang_forward"])
def test_a_stage_that_answers_but_cannot_work(page, tmp_path, fault):
    cluster = create_cluster(directory=tmp_path)
    faults = BackendFaults(cluster)
    with cluster:
        open_dashboard(page, cluster)
        stage = cluster.find_stage(0, 1)
        getattr(faults, fault)(stage)
        with start_streams(cluster.entries[0], 2):
            expected_message = f"1 node unable to work: pipeline/0/stage/1 at {stage.spec.address} ("
            expect_problem(page, cluster, expected_message, "No spare exists", "No pipeline is ready")
            expect(page.locator("#pipelines .failed")).to_have_attribute("data-name", "pipeline/0/stage/1")
            health = page.request.get(f"{cluster.entries[0].url}/health")
            assert health.status == 503 and "Pipeline 0: stage 1 cannot work: " in health.json()["detail"]


def test_nodes_by_keyboard_touch_and_search(page):
    with create_cluster(spare_count=1) as cluster:
        open_dashboard(page, cluster)
        rows, stages = page.locator("#nodes tr"), cluster.get_ready_pipelines()[0]
        expect(rows).to_have_count(6)
        for query, count in [("spare", 1), ("entry", 3), (__version__, 6), (stages[0].node_id, 1)]:
            page.fill("#node-search", query)
            expect(rows).to_have_count(count)
        page.locator("#pipelines .stage").nth(1).tap()
        expect(rows).to_contain_text([stages[1].spec.address])
        page.keyboard.press("Shift+Tab")
        page.keyboard.press("Enter")
        expect(rows).to_contain_text([stages[0].spec.address])

        page.fill("#node-search", "")
        page.locator("#nodes td", has_text=stages[0].spec.address).select_text()
        cluster.start_node(cluster.create_stage_spec())  # Forms a pipeline with the spare, whose row moves down.
        expect(rows.last).to_contain_text("pipeline/1/stage/1")
        assert page.evaluate("getSelection().toString()") == stages[0].spec.address


def test_the_answer_resumes_after_a_restart_and_keeps_its_scroll_position(page):
    page.set_viewport_size(PHONE_VIEWPORT)
    config = replace(CONFIG, compute=ComputeConfig(delay_ms=20), model=replace(CONFIG.model, max_output_tokens=250))
    prompt = next(text for text in map(str, range(1000)) if len(compute_reference_text(input=text).split()) > 250)
    with LocalCluster(config, pipeline_count=1, api_keys=[API_KEY]) as cluster:
        open_dashboard(page, cluster)
        page.fill("#prompt", prompt)
        page.press("#prompt", "Enter")
        answer = page.locator("#answer")
        expect(answer).not_to_have_js_property("scrollTop", 0)
        answer.evaluate("element => element.scrollTop = 0")
        entry = cluster.entries[0]
        entry.kill()
        expect(page.locator("#health")).to_have_text("No data from this entry node")
        expect(page.locator("#answer-status")).to_contain_text("Reconnecting")
        cluster.restart_node(entry)
        expect(page.locator("#answer-status")).to_contain_text("Completed")
        assert answer.text_content() == compute_reference_text(input=prompt, max_output_tokens=250)
        expect(answer).to_have_js_property("scrollTop", 0)


def test_charts_have_a_gap_for_an_outage(page):
    with create_cluster() as cluster:
        open_dashboard(page, cluster)
        line = page.locator("#throughput-chart path")
        expect(line).to_have_attribute("d", re.compile("L"))
        cluster.entries[0].pause()
        expect(page.locator("#problems")).to_contain_text("Open the dashboard of another entry node")
        cluster.entries[0].resume()
        expect(line).to_have_attribute("d", re.compile("L.*M.*L"))


def submit_background_requests(page, entry, api_key, count):
    """Submit `count` requests that run without a client, and return their HTTP statuses."""
    headers, body = {"Authorization": f"Bearer {api_key}"}, {"input": "Hello", "background": True, "ignore_eos": True}
    return [page.request.post(f"{entry.url}/v1/responses", headers=headers, data=body).status for _ in range(count)]


def test_overload_is_not_healthy(page):
    config = replace(CONFIG, compute=ComputeConfig(batch_delay_ms=40), entry=EntryConfig(max_streams_per_pipeline=1))
    with LocalCluster(config, pipeline_count=1, api_keys=[API_KEY, OTHER_API_KEY]) as cluster:
        open_dashboard(page, cluster)
        with start_streams(cluster.entries[1], 1):
            assert submit_background_requests(page, cluster.entries[1], API_KEY, 49) == [429] * 49
            expect_problem(page, cluster, "98% of prompts got 429", "(49 of 50 prompts)", "Add pipelines")
            expect(page.locator("#health")).to_have_text("Degraded")
            expect(get_total(page, "429s")).to_have_text("49")
            expect(get_total(page, "Utilization")).to_have_text(re.compile(r"^[1-9]\d\d+%"))


def create_team_cluster(keys_path):
    """Return a slow cluster whose second key, of the team `payments`, may have one stream."""
    api_keys = [generate_api_key(), generate_api_key()]
    keys_path.write_text(
        f'[keys.admin]\nkey = "{api_keys[0]}"\n[keys.payments]\nkey = "{api_keys[1]}"\nmax_streams = 1'
    )
    config = replace(CONFIG, compute=ComputeConfig(batch_delay_ms=40))
    return LocalCluster(config, pipeline_count=1, api_keys=api_keys, api_keys_path=keys_path)


def test_refusals_by_the_limit_of_a_team(page, tmp_path):
    with create_team_cluster(tmp_path / "keys.toml") as cluster:
        open_dashboard(page, cluster)
        assert submit_background_requests(page, cluster.entries[1], cluster.api_keys[1], 10) == [200] + [429] * 9
        expect_problem(page, cluster, "(9 of 10 prompts) because an API key is at its own limit", "max_streams")
        expect(page.locator("#events")).to_contain_text("9 requests got 429 (at the limit of an API key)")
        assert "Overloaded" not in page.text_content("#problems") and "payments" not in page.content()


def test_a_refused_key_file_is_critical_until_it_is_corrected(page, tmp_path):
    with create_team_cluster(keys_path := tmp_path / "keys.toml") as cluster:
        open_dashboard(page, cluster)
        entry, valid_text = cluster.entries[1], keys_path.read_text().partition("[keys.payments]")[0]
        keys_path.write_text(valid_text + "max_straems = 5")
        entry.process.send_signal(signal.SIGHUP)
        expect_problem(page, cluster, "the old keys still apply", entry.spec.address, "api_keys_reload_failed")
        expect(page.locator("#problems .critical")).to_have_count(1)
        expect(page.locator("#health")).to_have_text("Degraded")
        assert submit_background_requests(page, entry, cluster.api_keys[1], 1) == [200]
        keys_path.write_text(valid_text)
        entry.process.send_signal(signal.SIGHUP)
        expect(page.locator("#health")).to_have_text("Healthy")
        assert submit_background_requests(page, entry, cluster.api_keys[1], 1) == [401]


def test_a_certificate_that_expires_is_refused_and_is_renewed(page, tmp_path):
    with create_cluster() as cluster:
        write_certificate(pem_path := tmp_path / "server.pem", lifetime_s=3600)
        cluster.node_command = (
            "sh",
            "-c",
            f'exec "$@" --tls-cert {pem_path} --tls-key {pem_path}',
            "sh",
            *cluster.node_command,
        )
        entry = cluster.start_node(cluster.create_entry_spec())
        url = entry.url.replace("http://127.0.0.1", "https://localhost")
        open_dashboard(page, cluster)
        expect_problem(page, cluster, "The TLS certificate expires at", entry.spec.address)

        write_certificate(pem_path, lifetime_s=2)
        entry.process.send_signal(signal.SIGHUP)
        expect_problem(page, cluster, "The TLS certificate expired at", entry.spec.address, "Replace the files")
        expect(page.locator("#health")).to_have_text("Degraded")
        result = run_command("status", "--entries", url, STAGEWIRE_API_KEY=API_KEY, SSL_CERT_FILE=str(pem_path))
        assert_error_line(result, "(certificate has expired): give the node a current certificate", exit_code=1)
        page.goto(url)
        submit_api_key(page, API_KEY)
        expect(page.locator("#health")).to_have_text("Down")

        pem_path.write_text("")
        entry.process.send_signal(signal.SIGHUP)
        expect_problem(page, cluster, "the old certificate is still served", "tls_certificate_reload_failed")
        write_certificate(pem_path)
        entry.process.send_signal(signal.SIGHUP)
        expect(page.locator("#problems li")).to_have_count(0)


def test_a_model_change_names_the_model_that_serves(page):
    new_config = replace(CONFIG, model=replace(CONFIG.model, name="new", activation_bytes=2048))
    new_config = replace(new_config, previous_model=CONFIG.model)
    with create_cluster(get_node_config=lambda spec: new_config if spec.role == "entry" else CONFIG) as cluster:
        page.goto(cluster.entries[0].url)
        submit_api_key(page, API_KEY)
        texts = "new model new has 0 ready pipelines and 0 stage nodes", "previous model synthetic has 1 ready pipeline"
        expect_problem(page, cluster, *texts, "Only the previous model answers", "Drain each stage node")
        expect(page.locator("#health")).to_have_text("Degraded")
        expect(page.locator("#identity")).to_have_text(re.compile("from model synthetic .* to new"))
        for stage in cluster.stages:
            stage.drain()
            cluster.start_node(cluster.create_stage_spec(), config=new_config)
        expect_problem(page, cluster, "new model new has 1 ready pipeline", "remove [previous_model]")
        expect(page.locator("#health")).to_have_text("Healthy")


def test_the_cause_of_a_slow_request_is_found_from_its_id(page):
    page.set_viewport_size(PHONE_VIEWPORT)
    with create_slow_cluster() as cluster, Client(cluster.entries[1].url, API_KEY) as client:
        stage = cluster.find_stage(0, 1)
        with client.stream_completion("secret", max_tokens=40, ignore_eos=True) as stream:
            for index, _ in enumerate(stream):
                if index == 10:
                    stage.pause()
                    time.sleep(1.5)
                    stage.resume()
        open_dashboard(page, cluster)
        page.fill("#request-id", f" {stream.request_id} ")
        page.press("#request-id", "Enter")
        cause = f"pipeline/0/stage/1 at {stage.spec.address} (node {stage.node_id}) was paused"
        expect(page.locator("#request-summary")).to_contain_text(cause)
        expect(page.locator("#request-result")).to_contain_text("40 tokens, cut off at its token limit")
        gap, decode = (
            page.locator(f"#spans .{name}", has_text=text) for name, text in [("gap", cause), ("decode", "")]
        )
        assert 0.1 < gap.locator(".bar").bounding_box()["width"] / decode.locator(".bar").bounding_box()["width"] < 1
        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_VIEWPORT["width"]
        epoch = page.locator("#pipelines tr.ready td").nth(2).text_content()
        output = run_command("status", "--entries", cluster.entries[0].url, STAGEWIRE_API_KEY=API_KEY).stdout
        assert epoch in output.split() and "Utilization: " in output
        page.goto(page.url.replace(cluster.entries[0].url, cluster.entries[2].url))
        submit_api_key(page, OTHER_API_KEY)
        expect(page.locator("#request-result")).to_contain_text("Only the API key that sent a request can read it")


def test_a_stuttering_entry_node_is_marked(page):
    with create_cluster() as cluster:
        open_dashboard(page, cluster)
        entry, row, deadline = cluster.entries[1], page.locator("#nodes tr.slow"), time.monotonic() + 60
        while entry.spec.address not in "".join(row.all_text_contents()) and time.monotonic() < deadline:
            entry.pause()
            time.sleep(0.4)
            entry.resume()
            time.sleep(0.1)
        expect(page.locator("#problems")).to_contain_text(f"entry node at {entry.spec.address} (it is paused")
        expect(page.locator("#events")).to_contain_text(f"The entry node at {entry.spec.address} is slow")


def test_requests_without_a_client_count_in_the_throughput(page):
    with create_slow_cluster() as cluster:
        open_dashboard(page, cluster)
        assert submit_background_requests(page, cluster.entries[1], API_KEY, 2) == [200, 200]
        expect(page.locator("#throughput-chart .chart-values")).to_have_text(re.compile(r"current [1-9]\d"))


def test_past_counts_outlast_an_entry_node(page):
    with create_slow_cluster(pipeline_count=2) as cluster:
        open_dashboard(page, cluster)
        with start_streams(cluster.entries[1], 4):
            cluster.find_stage(0, 1).kill()
            expect_problem(page, cluster, "1 vacant stage")
            line, failovers = page.locator("#events li", has_text="interrupted"), get_total(page, "Failovers")
            expect(failovers).not_to_have_text("0")
            line_text, failover_count = line.text_content(), int(failovers.text_content())
            cluster.entries[1].kill()
            expect_problem(page, cluster, "Missing: 1 of 3 entry nodes")
            page.wait_for_timeout(5000)  # The lost node's last report expires after 3 s.
            assert line_text in line.all_text_contents() and int(failovers.text_content()) >= failover_count


def test_a_lost_entry_node_links_to_the_others(page):
    with create_cluster() as cluster:
        open_dashboard(page, cluster)
        expect(page.locator("#nodes a")).to_have_count(3)
        output = run_command("status", "--entries", cluster.entries[0].url, STAGEWIRE_API_KEY=API_KEY).stdout
        assert f"Entry URLs: {','.join(cluster.entry_urls)}" in output
        cluster.entries[0].kill()
        expect(page.locator("#problems a")).to_have_text(cluster.entry_urls)
        page.locator("#problems a").first.click()
        submit_api_key(page, API_KEY)
        expect(page.locator("#problems")).to_contain_text("Missing: 1 of 3 entry nodes")


@pytest.mark.parametrize("role", ["stage", "entry"])
def test_the_shown_command_replaces_a_lost_node(page, tmp_path, role):
    with create_cluster() as cluster:
        open_dashboard(page, cluster)
        (cluster.find_stage(0, 1) if role == "stage" else cluster.entries[1]).kill()
        expect_problem(page, cluster, f"Start 1 {role} node", f"stagewire {role} ")
        (tmp_path / "KEY_FILE").write_text(cluster.cluster_key)
        (tmp_path / "API_KEY_FILE").write_text(generate_api_key())
        command = re.sub(r"HOST:\w*PORT", "127.0.0.1:0", page.text_content("#problems code"))
        command = command.replace(" stagewire ", f" {sys.executable} -m stagewire ")
        options = {"cwd": tmp_path, "env": build_command()["env"], "stderr": subprocess.DEVNULL}
        cluster.process_group.start_process(["sh", "-c", f"exec env {command}"], **options)
        expect(page.locator("#health")).to_have_text("Healthy")


def test_the_last_spare_takes_over(page):
    with create_cluster(spare_count=1) as cluster:
        open_dashboard(page, cluster)
        expect(get_total(page, "Spares")).to_have_text("1")
        holders = cluster.get_ready_pipelines()[0]
        (spare,) = [stage for stage in cluster.stages if stage not in holders]
        holders[1].kill()
        expected_line = f"The spare at {spare.spec.address} took over pipeline/0/stage/1. It was the last spare"
        expect(page.locator("#events")).to_contain_text(expected_line)


def test_eight_stages_can_be_tapped_at_phone_width(page):
    page.set_viewport_size(PHONE_VIEWPORT)
    config = replace(CONFIG, model=replace(CONFIG.model, stage_count=8))
    with LocalCluster(config, pipeline_count=1, api_keys=[API_KEY]) as cluster:
        open_dashboard(page, cluster)
        boxes = [cell.bounding_box() for cell in page.locator("#pipelines .stage").all()]
        assert len(boxes) == 8 and len({box["y"] for box in boxes}) == 1
        assert min(min(box["width"], box["height"]) for box in boxes) >= 24  # WCAG's minimum target size.
        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_VIEWPORT["width"]
