"""A pytest plugin that starts the slow tests first, so that parallel processes finish together.

`pytest --record-durations` updates slow_tests.json, which has the seconds of each slow test function's longest case.
A missing or outdated entry only costs time.
"""

import collections
import json
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).with_name("slow_tests.json")
MIN_SLOW_DURATION_S = 5


def get_function_id(node_id: str) -> str:
    return node_id.partition("[")[0]


def sort_by_duration(items: list[pytest.Item], durations_s: dict[str, int]) -> None:
    """Staggers the cases of a function, which would otherwise all load the same resource at the same time."""
    case_counts: collections.Counter[str] = collections.Counter()
    priorities = {}
    for item in items:
        function_id = get_function_id(item.nodeid)
        case_counts[function_id] += 1
        priorities[item] = durations_s.get(function_id, 0) / case_counts[function_id]
    items.sort(key=lambda item: -priorities[item])


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"update {DURATIONS_PATH.name}")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    durations_s = json.loads(DURATIONS_PATH.read_text())
    for item in items:
        if get_function_id(item.nodeid) in durations_s:
            item.add_marker(pytest.mark.slow)
    if hasattr(config, "workerinput"):
        sort_by_duration(items, durations_s)


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config: pytest.Config, log: object) -> object:
    from xdist.scheduler import LoadScheduling

    class OrderedScheduling(LoadScheduling):
        """Hands out single tests in order. The base class gives one process a long run of consecutive tests."""

        def schedule(self) -> None:
            super().schedule()
            for node in reversed(self.nodes):
                self.check_schedule(node)

        def _send_tests(self, node: object, count: int) -> None:
            # A process starts a test only when it knows the next one.
            if len(self.node2pending[node]) < 2:
                super()._send_tests(node, 1)

    return OrderedScheduling(config, log)


def pytest_terminal_summary(terminalreporter: "pytest.TerminalReporter", config: pytest.Config) -> None:
    if not config.getoption("record_durations"):
        return
    reports = [report for outcome in ("passed", "xfailed") for report in terminalreporter.getreports(outcome)]
    durations_s = json.loads(DURATIONS_PATH.read_text())
    # The longest case of a function is written last.
    durations_s.update((get_function_id(report.nodeid), round(report.duration))
                       for report in sorted(reports, key=lambda report: report.duration))
    slow_durations_s = {name: seconds for name, seconds in durations_s.items() if seconds >= MIN_SLOW_DURATION_S}
    DURATIONS_PATH.write_text(json.dumps(slow_durations_s, indent=0, sort_keys=True) + "\n")
