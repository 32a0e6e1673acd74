"""Reads what time_breakdown.py needs of each node: its part of a trace, its log, and the output of sample_host.py."""

import bisect
import json
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple


class Span(NamedTuple):
    """A job or a request, in milliseconds."""

    step: int
    start: float
    end: float
    task_cpu: float = 0  # Zero unless it is the first execution of a compute task.


@dataclass
class NodeTrace:
    name: str = ""
    worker_count: int = 0
    jobs: list[Span] = field(default_factory=list)
    requests: defaultdict[str, list[Span]] = field(default_factory=lambda: defaultdict(list))


def read_trace(path: Path) -> list[NodeTrace]:
    nodes: defaultdict[int, NodeTrace] = defaultdict(NodeTrace)
    begin_events = {}
    for event in json.loads(path.read_text())["traceEvents"]:
        node = nodes[event["pid"]]
        if event["ph"] == "X":
            cpu = event["tdur"] if event["cat"] == "compute" else 0
            node.jobs.append(Span(event["args"]["step"], event["ts"] / 1e3, (event["ts"] + event["dur"]) / 1e3,
                                  cpu / 1e3))
        elif event["ph"] == "b":
            begin_events[event["id"]] = event
        elif event["ph"] == "e":
            begin = begin_events.pop(event["id"])
            node.requests[event["name"]].append(Span(begin["args"]["step"], begin["ts"] / 1e3, event["ts"] / 1e3))
        elif event["name"] == "process_name":
            node.name = event["args"]["name"]
        elif event["name"] == "thread_name":
            node.worker_count += event["args"]["name"].startswith("worker")
    return list(nodes.values())


@dataclass
class Machine:
    """Its times are seconds of the wall clock."""

    host: dict[str, Any]
    log: list[tuple[float, str]]

    def find_time(self, prefix: str, earliest_time: float = 0) -> float | None:
        """Of the first log message that starts with `prefix`."""
        return next((time for time, message in self.log if time >= earliest_time and message.startswith(prefix)), None)

    def interpolate_counter(self, name: str, time: float) -> float:
        samples: list[dict[str, float]] = self.host["samples"]
        index = min(max(bisect.bisect([sample["time"] for sample in samples], time), 1), len(samples) - 1)
        before, after = samples[index - 1], samples[index]
        return before[name] + (after[name] - before[name]) * (time - before["time"]) / (after["time"] - before["time"])


def read_machines(directory: Path) -> dict[str, Machine]:
    """By node name. Skips a node without `host.json`, whose machine has failed."""
    machines = {}
    for path in sorted(directory.glob("*/host.json")):
        entries = map(json.loads, path.with_name("node.log").read_text().splitlines())
        log = [(datetime.fromisoformat(entry["time"].replace("Z", "+00:00")).timestamp(), entry["message"])
               for entry in entries]
        machines[path.parent.name] = Machine(json.loads(path.read_text()), log)
    return machines
