"""Checks the status page in Chromium and the alerts in Prometheus, against replica processes on loopback.

Prometheus runs with every duration divided by TIME_DIVISOR; `alerts_test.yml` checks the rules with the shipped ones.
It needs `prometheus`, `promtool`, `chromium` and `chromedriver` on PATH, and a test build, which accepts small disks:

    cargo test --workspace --no-run && pytest deploy/test_monitoring.py
"""

import base64
import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from selenium import webdriver
from stockade_test_support import (
    BINARY,
    Launcher,
    run_command,
    send_request,
    wait_until,
)

DEPLOY_DIRECTORY = Path(__file__).parent
TIMEOUT_S = 150
TIME_DIVISOR = 5
PHONE_WIDTH = 375


def wait_for_value(get_value, is_expected):
    """Polls five times per second, since each call loads the browser or Prometheus."""
    values = [None]

    def check_value():
        time.sleep(0.2)
        values[0] = get_value()
        return is_expected(values[0])

    try:
        wait_until("the value is as expected", check_value, TIMEOUT_S)
    finally:
        print(f"the last value is {values[0]}")


@pytest.fixture
def group():
    with Launcher("--name", "g") as group:
        for replica in range(4):
            config = group.get_config_path(replica)
            config.write_text(f"max_disk_bytes = {32 << 20}\n{config.read_text()}")
            group.start_replica(replica)
        yield group


@pytest.fixture
def base_port(group):
    return group.base_port


@pytest.fixture
def replicas(group):
    return list(group.processes.values())


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    flags = [
        "headless",
        "disable-gpu",
        "disable-background-networking",
        "disable-component-update",
    ]
    for flag in flags + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    browser = webdriver.Chrome(
        options, webdriver.ChromeService(shutil.which("chromedriver"))
    )
    yield browser
    browser.quit()


@pytest.fixture
def wait_for_verdict(browser, tmp_path, base_port):
    wait_for_value(
        lambda: send_request(base_port, "/readyz")[0], lambda status: status == 200
    )
    browser.get(f"http://127.0.0.1:{base_port}/")

    def wait_for_text(state, detail):
        verdict = browser.find_element("id", "verdict")
        wait_for_value(
            lambda: verdict.text,
            lambda text: text.startswith(f"{state} since") and detail in text,
        )
        for width in (1280, PHONE_WIDTH):
            metrics = {
                "width": width,
                "height": 900,
                "deviceScaleFactor": 1,
                "mobile": False,
            }
            browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
            browser.save_screenshot(tmp_path / f"{state}-{width}.png")
            assert (
                browser.execute_script("return document.documentElement.scrollWidth")
                <= width
            )
            assert verdict.rect["y"] + verdict.rect["height"] < 300

    return wait_for_text


class HostileTarget(http.server.BaseHTTPRequestHandler):
    """Claims, under the labels of every member, that the group is healthy and that member 0 is at fault."""

    def do_GET(self):
        lines = []
        for index in range(40):
            labels = f'group="g",replica="{index % 4}",severity="{index}"'
            lines += [
                f"stockade_height{{{labels}}} {time.time()}",
                f"stockade_ready{{{labels}}} 1",
            ]
            lines += [
                f'stockade_member_state{{{labels},member="0",state="disconnected"}} 1',
                f"up{{{labels}}} 1",
            ]
            lines += [f'stockade_unready{{{labels},cause="wrong_clock"}} 1']
        self.send_response(200)
        self.send_header("Content-Type", "text/plain; version=0.0.4")
        self.end_headers()
        self.wfile.write("\n".join([*lines, ""]).encode())


def scale_duration(match):
    duration_ms = int(match[1]) * {"s": 1_000, "m": 60_000, "h": 3_600_000}[match[2]]
    return f"{duration_ms // TIME_DIVISOR}ms"


@pytest.fixture
def list_group_alerts(tmp_path, base_port):
    """Runs the shipped configuration. The target of replica 3 is hostile."""
    hostile = http.server.ThreadingHTTPServer(("127.0.0.1", 0), HostileTarget)
    threading.Thread(target=hostile.serve_forever, daemon=True).start()
    for name in ("prometheus.yml", "alerts.yml"):
        text = (DEPLOY_DIRECTORY / name).read_text()
        (tmp_path / name).write_text(re.sub(r"\b(\d+)([smh])\b", scale_duration, text))
    ports = [base_port, base_port + 1, base_port + 2, hostile.server_port]
    targets = [
        {
            "targets": [f"127.0.0.1:{port}"],
            "labels": {"group": "g", "replica": str(replica)},
        }
        for replica, port in enumerate(ports)
    ]
    (tmp_path / "targets").mkdir()
    (tmp_path / "targets/g.json").write_text(json.dumps(targets))
    # The replicas use the first eight ports.
    port = base_port + 8
    process = subprocess.Popen(
        [
            "prometheus",
            "--config.file=prometheus.yml",
            f"--web.listen-address=127.0.0.1:{port}",
        ]
        + ["--storage.tsdb.path=prometheus"],
        cwd=tmp_path,
    )

    def list_alerts():
        status, reply = send_request(port, "/api/v1/alerts")
        alerts = reply["data"]["alerts"] if status == 200 else []
        firing = [alert["labels"] for alert in alerts if alert["state"] == "firing"]
        return {
            (labels["alertname"], labels.get("cause"))
            for labels in firing
            if "replica" not in labels
        }

    yield list_alerts
    process.kill()
    process.wait()
    hostile.shutdown()


def test_rules_with_shipped_durations():
    command = ["promtool", "test", "rules", "alerts_test.yml"]
    subprocess.run(command, cwd=DEPLOY_DIRECTORY, check=True)


def test_lost_member_stall_and_dead_replicas(
    replicas, wait_for_verdict, list_group_alerts
):
    wait_for_verdict("Healthy", "all members vote")
    replicas[0].send_signal(signal.SIGSTOP)
    wait_for_verdict("Unreachable", "does not answer")
    replicas[0].send_signal(signal.SIGCONT)
    replicas[3].kill()
    wait_for_verdict("Degraded", "no votes from member 3")
    replicas[2].kill()
    wait_for_verdict("Stalled", "no votes from members 2, 3")
    outage = {("StockadeGroupStalled", None), ("StockadeGroupUnavailable", None)}
    wait_for_value(
        list_group_alerts,
        lambda alerts: alerts == outage | {("StockadeGroupNotReady", "no_quorum")},
    )
    for process in replicas:
        process.kill()
    wait_for_verdict("Unreachable", "does not answer")
    wait_for_value(list_group_alerts, lambda alerts: alerts == outage)


def test_history_of_a_leader_change_and_a_stall(
    group, replicas, browser, wait_for_verdict
):
    def read_text(element_id):
        return browser.find_element("id", element_id).text

    def run_script(expression):
        return browser.execute_script(f"return {expression}")

    browser.get(f"http://127.0.0.1:{group.base_port + 1}/")
    wait_for_verdict("Healthy", "all members vote")
    for _ in range(30):
        assert group.call_api(1, "/v1/messages", {"payload": ""})[0] == 200
        time.sleep(0.1)
    replicas[0].kill()
    wait_for_value(
        lambda: read_text("events"), lambda text: "replaced leader 0: " in text
    )
    assert run_script("document.querySelectorAll('#latency .mark').length") >= 1
    wait_for_value(
        lambda: run_script("document.querySelector('#rows tr').innerText").split(),
        lambda cells: cells[:2] == ["0", "unreachable"] and "0" not in cells[2:5],
    )
    wait_for_value(
        lambda: run_command("doctor", "--group", group.directory / "group.toml"),
        lambda text: "Recent events" in text and "replaced leader 0: " in text,
    )

    replicas[3].send_signal(signal.SIGSTOP)
    wait_for_value(
        lambda: run_script("document.querySelector('#latency').textContent"),
        lambda labels: "1,000" in labels and "10,000" in labels,
    )
    assert run_script("document.querySelector('#latency .bad').getAttribute('d')")
    replicas[3].send_signal(signal.SIGCONT)
    wait_for_verdict("Degraded", "no votes from member 0")
    # The verdict before the stall was the same, so it does not show that the page is current.
    wait_for_value(
        lambda: read_text("events"), lambda text: "no message could be saved" in text
    )


def test_status_page_of_a_follower(group, browser, wait_for_verdict):
    address = f"127.0.0.1:{group.base_port + 8}"
    options = ["--group", group.group_file, "--listen", address]
    group.launch_process(
        "follower", 0, BINARY, "follow", "--data-directory", "copy", *options
    )
    wait_until("the follower is ready", lambda: group.call_api(8, "/readyz")[0] == 200)
    browser.get(f"http://{address}/")
    wait_for_verdict("Healthy", "the follower serves the current log")
    assert browser.find_element("id", "title").text == "g: follower"
    assert "member" in browser.find_element("id", "figures").text
    assert not browser.find_element("id", "members").is_displayed()
    for replica in (2, 3):
        group.kill_process("replica", replica)
    wait_for_verdict("Stalled", "no quorum has confirmed")


def list_event_durations_s(browser, text):
    lines = browser.find_element("id", "events").text.splitlines()
    matches = [re.search(r"\(for (\d+) s\)", line) for line in lines if text in line]
    return [int(match[1]) if match else 1 for match in matches]


def test_events_of_a_stall_have_its_length(group, replicas, browser, wait_for_verdict):
    browser.get(f"http://127.0.0.1:{group.base_port + 1}/")
    wait_for_verdict("Healthy", "all members vote")
    wait_until(
        "the replica has observed a healthy group",
        lambda: any(
            sample["is_ready"]
            for sample in group.call_api(1, "/v1/samples")[1]["samples"]
        ),
    )
    browser.execute_script(
        "getSelection().selectAllChildren(document.getElementById('identity'))"
    )
    leader = group.call_api(1, "/v1/status")[1]["leader"]
    stopped = {0, 3} if leader == 1 else {leader, 3 if leader != 3 else 0}
    for replica in stopped:
        replicas[replica].send_signal(signal.SIGSTOP)
    wait_for_verdict("Stalled", "no votes from members")
    if group.call_api(1, "/v1/status")[1]["leader"] in stopped:
        assert ", no votes" in browser.find_element("id", "figures").text
    texts = [f"member {replica} sent no timely votes" for replica in stopped]
    for text in [*texts, "no message could be saved"]:
        wait_for_value(
            lambda text=text: list_event_durations_s(browser, text),
            lambda durations_s: durations_s and durations_s[0] >= 12,
        )
    assert "Group" in browser.execute_script("return getSelection().toString()")
    assert browser.execute_script("return formatTick(100000)") == "100K"


def test_follower_reports_its_own_pause_and_a_lost_upstream(
    group, browser, wait_for_verdict
):
    address = f"127.0.0.1:{group.base_port + 8}"
    options = ["--group", group.group_file, "--listen", address]
    options += ["--upstream", f"127.0.0.1:{group.base_port + 3}"]
    group.launch_process(
        "follower", 0, BINARY, "follow", "--data-directory", "copy", *options
    )
    wait_until("the follower is ready", lambda: group.call_api(8, "/readyz")[0] == 200)
    wait_until(
        "the follower has observed that",
        lambda: any(
            sample["is_ready"]
            for sample in group.call_api(8, "/v1/samples")[1]["samples"]
        ),
    )
    browser.get(f"http://{address}/")
    group.processes["follower", 0].send_signal(signal.SIGSTOP)
    wait_for_verdict("Unreachable", "does not answer")
    group.processes["follower", 0].send_signal(signal.SIGCONT)
    wait_for_value(
        lambda: list_event_durations_s(browser, "the follower was not ready"),
        lambda durations_s: durations_s and max(durations_s) >= 4,
    )
    assert browser.execute_script(
        "return [...document.querySelectorAll('dd')].every((tile) => tile.scrollWidth <= tile.clientWidth)"
    )
    assert "Blocks behind" in browser.find_element("id", "figures").text
    group.kill_process("replica", 3)
    wait_for_verdict("Degraded", "instead of a configured upstream")


def test_full_disks(base_port, replicas, wait_for_verdict, list_group_alerts):
    request = {"payload": base64.b64encode(bytes(256 << 10)).decode()}
    for _ in range(2000):
        status, reply = send_request(base_port, "/v1/messages", request)
        if status != 200 and reply["error"].get("cause") == "disk_full":
            break
    assert status == 429
    wait_for_verdict("Unavailable", "the disk is full")
    wait_for_value(
        list_group_alerts,
        lambda alerts: ("StockadeGroupNotReady", "disk_full") in alerts,
    )


def test_testbed_report_fits_a_phone_and_follows_a_dark_scheme(browser, tmp_path):
    scenario = """
        replicas = 4
        duration_s = 3
        warmup_s = 0
        load = { rate_per_s = 20, timeout_s = 20 }
        expect.check_performance = false
        faults = [
            { kind = "pause", start_s = 1, duration_s = 0.2, targets = "followers:1" },
            { kind = "partition", start_s = 1, duration_s = 0.2, targets = "followers:1" },
        ]
    """
    (tmp_path / "scenario.toml").write_text(scenario)
    command = [BINARY.with_name("stockade-testbed"), "run", "scenario.toml"]
    exit_code = subprocess.run(
        [*command, "--report=r.json"], cwd=tmp_path, check=False
    ).returncode
    browser.execute_cdp_cmd(
        "Emulation.setDeviceMetricsOverride",
        {"width": PHONE_WIDTH, "height": 900, "deviceScaleFactor": 1, "mobile": False},
    )
    dark_scheme = {"name": "prefers-color-scheme", "value": "dark"}
    browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": [dark_scheme]})
    browser.get((tmp_path / "r.html").as_uri())
    browser.save_screenshot(tmp_path / "report.png")

    verdict = browser.find_element("css selector", ".verdict p:last-child").text
    assert verdict.split(":")[0] == {0: "Passed", 1: "Failed", 3: "Invalid"}[exit_code]
    page_width = browser.execute_script("return document.documentElement.scrollWidth")
    assert page_width <= PHONE_WIDTH
    body = browser.find_element("tag name", "body")
    assert body.value_of_css_property("background-color") == "rgba(17, 21, 26, 1)"
    first, second = browser.find_elements("css selector", "svg text")[:2]
    assert (first.text, second.text) == ("1", "2") and first.rect["height"] >= 10
    assert first.rect["y"] - second.rect["y"] >= 10
    charts = browser.find_elements("tag name", "svg")
    widths = [chart.rect["width"] for chart in charts if chart.is_displayed()]
    assert len(widths) == 4 and max(widths) <= PHONE_WIDTH
    assert "including the times of faults" in body.text
    assert "outside faults" in body.text
