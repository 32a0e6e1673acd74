"""The dashboard in headless Chromium: served from a running cluster, and saved as a report."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.common.utils import is_connectable
from selenium.webdriver.support.select import Select

from cluster_harness import EXIT_RESUMABLE, SMALL_WORKLOAD, LocalCluster, ProcessGroup, run_nudge, wait_until

MARKUP_NAME = "</script><img src=x>"
COUNT_COLORS_SCRIPT = """
    const canvas = document.getElementById("heat-map");
    const {data} = canvas.getContext("2d").getImageData(120, 10, canvas.width - 150, canvas.height - 40);
    return new Set(new Uint32Array(data.buffer)).size;"""


class LoopbackService(Service):
    """Selenium connects to "localhost", which a minimal root without /etc/hosts cannot resolve."""

    @property
    def service_url(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    def is_connectable(self) -> bool:
        return is_connectable(self.port, "127.0.0.1")


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[webdriver.Chrome]:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
                 "disable-component-update", "disable-sync", "remote-debugging-pipe", "window-size=1280,1200",
                 f"user-data-dir={tmp_path / 'profile'}", *(["no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(f"--{flag}")
    options.add_experimental_option("prefs", {"download.default_directory": str(tmp_path)})
    with webdriver.Chrome(service=LoopbackService(shutil.which("chromedriver")), options=options) as driver:
        yield driver
        assert [entry for entry in driver.get_log("browser") if entry["source"] != "network"] == []


def get_text(browser: webdriver.Chrome, element_id: str) -> str:
    return browser.find_element(By.ID, element_id).text


def get_summary(browser: webdriver.Chrome, label_prefix: str) -> str:
    lines = get_text(browser, "summary").splitlines()
    return next(value for label, value in zip(lines[::2], lines[1::2]) if label.startswith(label_prefix))


def start_dashboard_at(processes: ProcessGroup, *location: object) -> str:
    """Returns the URL."""
    dashboard = processes.start_nudge("dashboard", *location)
    dashboard.wait_for_stderr("/\n")
    return re.search(r"http://127\.0\.0\.1:\d+/\w+/", dashboard.read_stderr())[0]


def start_dashboard(processes: ProcessGroup, directory: Path) -> str:
    return start_dashboard_at(processes, "--data-dir", directory)


def test_live_page_follows_a_pause_and_shows_names_as_text(
        start_cluster: Callable[..., LocalCluster], processes: ProcessGroup, browser: webdriver.Chrome,
        tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 2)
    cluster.run.wait_for_lines(1)
    added_node = processes.start_nudge(
        "node", SMALL_WORKLOAD, "--listen", processes.reserve_address(), "--join", cluster.nodes[0]["address"],
        "--data-dir", tmp_path / "added", "--secret-file", cluster.directory / "secret", "--name", MARKUP_NAME)
    cluster.wait_for_status(state="running", node_count=4)
    browser.get(start_dashboard(processes, cluster.directory))
    first_step = get_summary(browser, "Committed step")
    wait_until(lambda: get_summary(browser, "Committed step") != first_step, "the page shows a later step")
    wait_until(lambda: MARKUP_NAME in get_text(browser, "worst-nodes"), "the table lists the added node")
    wait_until(lambda: get_summary(browser, "Fewest copies") == "3", "the page shows 3 copies")

    added_node.process.kill()
    cluster.kill_nodes(2)
    wait_until(lambda: get_text(browser, "state") == "paused" and get_text(browser, "reason"), "the page shows a pause")
    assert get_summary(browser, "Fewest copies") == "unknown"
    assert (get_summary(browser, "Steps per hour"), get_summary(browser, "Expected end")) == ("0", "unknown")
    wait_until(lambda: float(re.search(r"recovery ([\d.]+)%", get_text(browser, "cause-legend"))[1]) > 5,
               "the pause counts as recovery")
    browser.find_element(By.ID, "save").click()
    browser.get(wait_until(lambda: next(tmp_path.glob("nudge-step-*.html"), None), "the report is saved").as_uri())
    assert get_text(browser, "state") == "paused"
    assert MARKUP_NAME in get_text(browser, "worst-nodes")
    assert not browser.find_elements(By.TAG_NAME, "img")
    assert not browser.find_element(By.ID, "save").is_displayed()


def read_table(browser: webdriver.Chrome, element_id: str) -> list[list[str]]:
    return browser.execute_script(
        "return [...document.getElementById(arguments[0]).rows]"
        ".map(row => [...row.cells].map(cell => cell.textContent))",
        element_id)


def open_snapshot(browser: webdriver.Chrome, directory: Path) -> None:
    run_nudge("dashboard", "--data-dir", directory, "--output", directory.parent / "snapshot.html")
    browser.get((directory.parent / "snapshot.html").as_uri())


def check_causes_add_up(browser: webdriver.Chrome) -> dict[str, float]:
    rows = read_table(browser, "causes")[1:]
    assert all(meaning and action for _, _, meaning, action in rows)
    percentages = {cause: float(share[:-1]) for cause, share, *_ in rows}
    assert sum(percentages.values()) == pytest.approx(float(get_summary(browser, "Lost time")[:-1]), abs=0.6)
    return percentages


def test_lost_nodes_are_named_and_counted_by_a_page_that_opens_later(start_cluster: Callable[..., LocalCluster],
                                                                     browser: webdriver.Chrome) -> None:
    cluster = start_cluster(5, "--keep-last", 2)
    cluster.run.wait_for_lines(30)
    cluster.kill_nodes(0, 3)
    status = cluster.wait_for_status(state="running", node_count=3, min_copies=3)
    # The two are then absent for more than half of the time.
    wait_until(lambda: cluster.get_status()["report"]["wall_s"] > 2 * status["report"]["wall_s"] + 3, "time has passed")
    open_snapshot(browser, cluster.directory)
    assert (get_text(browser, "state"), get_summary(browser, "Nodes")) == ("degraded", "3 of 5")
    assert "Lost nodes: n00, n03" in get_text(browser, "reason")
    assert "copies share a host" in get_text(browser, "warnings")
    assert re.fullmatch(r"Snapshot of \d+ \w+ \d{4}, .*", get_text(browser, "date"))
    assert re.search(r"\d{4}", get_summary(browser, "Expected end"))
    assert 20 <= check_causes_add_up(browser)["absent"] <= 40

    cluster.restart_node(0)
    cluster.restart_node(3)
    cluster.wait_for_status(state="running", node_count=5)
    run_nudge("drain", "n01", "--data-dir", cluster.directory)
    cluster.stop_run()
    open_snapshot(browser, cluster.directory)
    assert (get_text(browser, "state"), get_summary(browser, "Nodes")) == ("stopped", "4")
    assert re.search(r"drained n01.*joined.*lost", get_text(browser, "events"), re.DOTALL)
    assert re.search(r"\d{4}", get_summary(browser, "Ended"))
    check_causes_add_up(browser)


def test_a_frozen_node_keeps_its_history_and_its_gap(start_cluster: Callable[..., LocalCluster],
                                                     browser: webdriver.Chrome) -> None:
    cluster = start_cluster(4, "--keep-last", 2)
    cluster.run.wait_for_lines(1)
    time.sleep(3)
    cluster.signal_node(1, signal.SIGSTOP)
    cluster.wait_for_status(state="running", node_count=3)
    time.sleep(5)
    cluster.signal_node(1, signal.SIGCONT)
    cluster.wait_for_status(state="running", node_count=4)
    cluster.run.wait_for_more_lines()
    cluster.stop_run()
    open_snapshot(browser, cluster.directory)
    assert re.search(r"\d\d:\d\d:\d\d.*, at [\d.]+ s: lost n01", get_text(browser, "events"))
    header, *rows = read_table(browser, "worst-nodes")
    assert [row[0] for row in rows if row[header.index("absent")] != "0.0%"] == ["n01"]

    heat_map = browser.find_element(By.ID, "heat-map")
    heat_map.send_keys(Keys.DOWN)
    assert re.search(r"^n01$.*^absent 0.0%", get_text(browser, "tooltip"), re.MULTILINE | re.DOTALL)
    wait_until(lambda: heat_map.send_keys(Keys.RIGHT) or "absent 100.0%" in get_text(browser, "tooltip"),
               "the selected cell is in the gap")


def test_stop_of_a_paused_run_saves_the_timelines_and_the_pause(start_cluster: Callable[..., LocalCluster],
                                                                browser: webdriver.Chrome) -> None:
    cluster = start_cluster(3, "--keep-last", 2)
    cluster.run.wait_for_lines(5)
    cluster.kill_nodes(2)
    wait_until(lambda: "Unreachable: n02" in cluster.get_status()["reason"], "the pause names the killed node")
    run_nudge("stop", "--data-dir", cluster.directory)
    cluster.run.wait_for_exit(EXIT_RESUMABLE)
    open_snapshot(browser, cluster.directory)
    assert {row[0] for row in read_table(browser, "worst-nodes")[1:]} == {"n00", "n01"}
    assert re.search(r"paused: .*Unreachable: n02", get_text(browser, "events"))


def test_connected_page_needs_no_action_for_an_added_node_and_shows_the_end(
        start_cluster: Callable[..., LocalCluster], processes: ProcessGroup, browser: webdriver.Chrome,
        tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 2)
    cluster.run.wait_for_lines(5)
    processes.start_nudge(
        "node", SMALL_WORKLOAD, "--listen", processes.reserve_address(), "--join", cluster.nodes[0]["address"],
        "--data-dir", tmp_path / "added", "--secret-file", cluster.directory / "secret")
    cluster.wait_for_status(state="running", node_count=4)
    url = start_dashboard_at(processes, *cluster.get_connect_arguments())
    cluster.run.wait_for_more_lines()
    cluster.stop_run()
    browser.get(url)
    # Longer than the refresh interval.
    time.sleep(3)
    assert (get_text(browser, "state"), get_summary(browser, "Nodes")) == ("stopped", "4")
    assert int(get_summary(browser, "Committed step").replace(",", "")) == cluster.get_status()["committed_step"]
    assert next(row[3] for row in read_table(browser, "causes") if row[0] == "absent").startswith("None")


def test_old_figures_are_refreshed_or_marked(processes: ProcessGroup, browser: webdriver.Chrome,
                                             data_directory: Path) -> None:
    command = ["run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory, "--steps"]
    run_nudge(*command, 5)
    url = start_dashboard(processes, data_directory)
    run_nudge(*command, 12)
    browser.get(url)
    wait_until(lambda: get_summary(browser, "Committed step") == "12", "the page shows the second invocation")
    server = processes.processes[-1].process
    server.send_signal(signal.SIGSTOP)
    wait_until(lambda: get_text(browser, "date").startswith("Old figures"), "the figures are marked as old")
    assert get_text(browser, "state") == "unreachable"
    server.send_signal(signal.SIGCONT)
    wait_until(lambda: get_text(browser, "date").startswith("Updated"), "the figures are current again")


def test_report_of_run_agrees_with_the_json_report(browser: webdriver.Chrome, data_directory: Path,
                                                   tmp_path: Path) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 40, "--data-dir", data_directory,
              "--dashboard", tmp_path / "run.html", "--report", tmp_path / "report.json")
    run_nudge("dashboard", "--data-dir", data_directory, "--output", tmp_path / "stopped.html")
    report = json.loads((tmp_path / "report.json").read_text())
    for name in ("run.html", "stopped.html"):
        browser.get((tmp_path / name).as_uri())
        assert get_text(browser, "state") == "finished"
        assert [get_summary(browser, label) for label in ("Committed", "Fewest copies", "Nodes")] == ["40", "3", "3"]
        assert get_summary(browser, "Steals") == f"{report['migrations']:,}"
        assert get_summary(browser, "Steals: tasks lent") == f"{report['tasks_lent']:,}"
        assert len(get_text(browser, "worst-nodes").splitlines()) == 1 + 3


def test_simulated_report_groups_nodes_and_zooms(browser: webdriver.Chrome, tmp_path: Path) -> None:
    run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 120, "--steps", 6, "--cost-scale", 100, "--policy", "barrier",
              "--threads", 1, "--dashboard", tmp_path / "page.html", "--report", tmp_path / "report.json")
    browser.get((tmp_path / "page.html").as_uri())
    assert get_text(browser, "simulated") == "simulated"
    causes = dict(re.findall(r"([a-z ]+) ([\d.]+)%", get_text(browser, "cause-legend")))
    assert list(causes) == ["halo wait", "reduction wait", "no work", "storage", "recovery", "absent", "overhead"]
    lost_fraction = json.loads((tmp_path / "report.json").read_text())["lost_fraction"]
    assert sum(map(float, causes.values())) == pytest.approx(100 * lost_fraction, abs=1)
    assert browser.execute_script(COUNT_COLORS_SCRIPT) > 10

    images = set()
    for statistic in ("most lost", "least lost", "mean"):
        Select(browser.find_element(By.ID, "statistic")).select_by_visible_text(statistic)
        images.add(browser.execute_script("return document.getElementById('heat-map').toDataURL()"))
    assert len(images) == 3

    heat_map = browser.find_element(By.ID, "heat-map")
    ActionChains(browser).move_to_element(heat_map).perform()
    assert re.search(r"n\d+ to n\d+", get_text(browser, "tooltip"))
    ActionChains(browser).click().move_by_offset(1, 1).perform()
    assert re.search(r"^n\d+$", get_text(browser, "tooltip"), re.MULTILINE)


def test_server_needs_its_secret_path_and_a_free_port(start_cluster: Callable[..., LocalCluster],
                                                      processes: ProcessGroup) -> None:
    cluster = start_cluster(3, "--keep-last", 2)
    cluster.run.wait_for_lines(1)
    url, other_url = (urlsplit(start_dashboard(processes, cluster.directory)) for _ in range(2))

    def request_page(path: str, **headers: str) -> tuple[int, bool]:
        with contextlib.closing(http.client.HTTPConnection(url.netloc)) as connection:
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            return response.status, b"committed_step" in response.read()

    for name in ("", "data"):
        assert request_page(url.path + name) == (200, True)
        assert request_page(other_url.path + name) == request_page("/" + name) == (404, False)
    assert request_page(url.path, Range="bytes=0-99999999") == (416, False)
    error = run_nudge("dashboard", "--data-dir", cluster.directory, "--port", url.port, expected_code=1).stderr
    assert "in use" in error
