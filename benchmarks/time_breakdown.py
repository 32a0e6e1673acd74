#!/usr/bin/python3
"""Prints where the time of a run went, as Markdown tables: phases and their tails, requests, and shares of the cores.

A step has no barrier, so its times count from the moment at which the last node finished the jobs of the step before.
The first traced step only provides that moment. docs/reference/benchmarks.md shows how to record the inputs.
"""

import argparse
import json
import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from nudge_program import print_header, print_row
from time_breakdown_inputs import Machine, NodeTrace, Span, read_machines, read_trace

TAIL_START = 0.9
TASKS, RUNTIME = "CPU time of application tasks", "in jobs, but in the runtime or off the CPU"
WAITS = {"reduction": "no job, and a reduction is open", "loan": "no job, and a loan is open"}
OTHER_WAIT = "no job otherwise: halos, the event loop, storage, too few patches"


def find_quantile(values: Iterable[float], fraction: float) -> float:
    """Returns the least value that `fraction` of `values` do not exceed."""
    ordered = sorted(values)
    return ordered[max(math.ceil(fraction * len(ordered)), 1) - 1]


def summarize_phase(times: Sequence[float]) -> list[float]:
    """Returns when 50%, 90% and all had finished, and the long tail."""
    half, most, last = (find_quantile(times, fraction) for fraction in (0.5, TAIL_START, 1))
    return [half, most, last, last - most]


def find_last_end(spans: Iterable[Span], step: int) -> float | None:
    return max((span.end for span in spans if span.step == step), default=None)


def divide_worker_time(node: NodeTrace, start: float, end: float) -> dict[str, float]:
    """Divides the time from `start` to `end` of the mean worker of `node`. An open reduction precedes an open loan."""
    times = dict.fromkeys([TASKS, RUNTIME, *WAITS.values(), OTHER_WAIT], 0.0)
    changes = [(end, "job", 0)]
    for kind, spans in {"job": node.jobs, **{kind: node.requests[kind] for kind in WAITS}}.items():
        for span in spans:
            first, last = max(span.start, start), min(span.end, end)
            if first >= last:
                continue
            changes += [(first, kind, 1), (last, kind, -1)]
            if kind == "job":
                task_time = (last - first) * min(span.task_cpu / (span.end - span.start), 1)
                times[TASKS] += task_time
                times[RUNTIME] += last - first - task_time
    open_counts: Counter[str] = Counter()
    for time, kind, change in sorted(changes):
        cause = next((name for wait, name in WAITS.items() if open_counts[wait] > 0), OTHER_WAIT)
        times[cause] += (time - start) * (node.worker_count - open_counts["job"])
        open_counts[kind] += change
        start = time
    return {name: time / node.worker_count for name, time in times.items()}


@dataclass
class TracedStep:
    number: int
    origin: float
    job_ends: list[tuple[float, NodeTrace]]  # In ascending order, of the nodes that had jobs.

    def get_tail_start(self) -> float:
        return find_quantile((end for end, _ in self.job_ends), TAIL_START)


def list_steps(nodes: Sequence[NodeTrace]) -> list[TracedStep]:
    steps: list[TracedStep] = []
    origin = None
    for number in sorted({job.step for node in nodes for job in node.jobs}):
        ends = [(end, node) for node in nodes if (end := find_last_end(node.jobs, number)) is not None]
        ends.sort(key=lambda entry: entry[0])
        if origin is not None:
            steps.append(TracedStep(number, origin, ends))
        origin = ends[-1][0]
    if not steps:
        raise SystemExit("the trace has fewer than 2 steps")
    return steps


def measure_step_phases(nodes: Sequence[NodeTrace], steps: Sequence[TracedStep]) -> dict[str, list[float]]:
    """Returns the mean of summarize_phase over `steps`, for each phase."""
    summaries = defaultdict(list)
    for step in steps:
        phases: dict[str, list[float | None]] = {
            "step: first task begun": [min((job.start for job in node.jobs if job.step == step.number and job.task_cpu),
                                           default=None) for node in nodes],
            "step: jobs finished": [end for end, _ in step.job_ends]}
        for name, kind in {"step: last reduction known": "reduction", "step: own records on 3 disks": "copy",
                           "step: commit known": "commit"}.items():
            phases[name] = [find_last_end(node.requests[kind], step.number) for node in nodes]
        for name, times in phases.items():
            if offsets := [time - step.origin for time in times if time is not None]:
                summaries[name].append(summarize_phase(offsets))
    return {name: [statistics.mean(column) for column in zip(*rows)] for name, rows in summaries.items()}


def measure_run_phases(machines: Sequence[Machine]) -> dict[str, list[float]]:
    """Returns summarize_phase of the start, of each later epoch and of the exit, in milliseconds."""
    phases = {}

    def add_phase(name: str, origin: float, times: Iterable[float | None]) -> None:
        if offsets := [1e3 * (time - origin) for time in times if time is not None]:
            phases[name] = summarize_phase(offsets)

    start_time = min(machine.host["start_time"] for machine in machines)
    add_phase("start: process started", start_time, (machine.host["start_time"] for machine in machines))
    for name, prefix in {"cluster formed": "epoch ", "state is running": "running", "first commit": "step "}.items():
        add_phase(f"start: {name}", start_time, (machine.find_time(prefix) for machine in machines))
    first_times: dict[str, float] = {}
    for time, message in sorted(entry for machine in machines for entry in machine.log):
        if re.fullmatch(r"epoch \d+ begins|step \d+ is committed", message):
            first_times.setdefault(message, time)
    commit_times = {message: time for message, time in first_times.items() if message.startswith("step")}
    end_time = max(commit_times.values())
    for message in [message for message, time in first_times.items() if "epoch" in message and time < end_time][1:]:
        origin = max((time for time in commit_times.values() if time < first_times[message]), default=start_time)
        view_times = [(machine, start) for machine in machines if (start := machine.find_time(message)) is not None]
        for name, prefix in {"begun": message, "recovered": "running", "next commit": "step "}.items():
            add_phase(f"{message.removesuffix(' begins')}, from the commit before: {name}", origin,
                      (machine.find_time(prefix, time) for machine, time in view_times))
    add_phase("exit, from the last commit", end_time, (machine.host["exit_time"] for machine in machines))
    return phases


def measure_core_shares(machine: Machine, first_step: int, last_step: int) -> dict[str, float] | None:
    """From the commit of `first_step` to that of `last_step`. Nothing if the node has missed one of them."""
    start, end = (machine.find_time(f"step {step} is committed") for step in (first_step, last_step))
    if start is None or end is None:
        return None
    changes = {name: machine.interpolate_counter(name, end) - machine.interpolate_counter(name, start)
               for name in ("workers", "messages", "disk", "stolen", "idle", "sent_bytes")}
    sent_mb = changes.pop("sent_bytes") / 1e6
    shares = {name: 100 * seconds / (end - start) / machine.host["core_count"] for name, seconds in changes.items()}
    return {"workers, with polling, %": shares["workers"], "event loop and link threads, %": shares["messages"],
            "disk threads, %": shares["disk"], "kernel threads and other processes, %": 100 - sum(shares.values()),
            "taken by the hypervisor, %": shares["stolen"], "idle, %": shares["idle"],
            "MB sent per step": sent_mb / (last_step - first_step), "MB/s sent": sent_mb / (end - start),
            "probe of the processor, ms": 1e3 * machine.host["probe_s"]}


def print_table(header: list[str], rows: dict[str, list[float]]) -> None:
    print_header(header)
    for name, values in rows.items():
        print_row([name, *(f"{value:,.0f}" if abs(value) >= 100 else f"{value:.1f}" for value in values)])
    print()


def average_columns(columns: Sequence[Sequence[dict[str, float]]]) -> dict[str, list[float]]:
    return {name: [statistics.mean(entry[name] for entry in column) for column in columns] for name in columns[0][0]}


def print_totals(report: dict[str, Any]) -> None:
    step_ms = 1e3 * report["wall_s"] / report["steps_committed"]
    print_table([f"{report['steps_committed']} steps, {report['node_count']} nodes", "ms per step"], {
        "elapsed, with the cold start": [step_ms],
        "task CPU time over all workers": [step_ms * (1 - report["lost_fraction"])],
        **{f"workers wait: {cause}": [step_ms * fraction] for cause, fraction in report["wait_fractions"].items()}})


def print_trace_tables(nodes: Sequence[NodeTrace], machines: dict[str, Machine]) -> None:
    steps = list_steps(nodes)
    print_table([f"phase of steps {steps[0].number} to {steps[-1].number}, ms", "50%", "90%", "last", "long tail"],
                measure_step_phases(nodes, steps))
    durations: defaultdict[str, list[float]] = defaultdict(list)
    for node in nodes:
        for kind, spans in node.requests.items():
            durations[kind] += [span.end - span.start for span in spans]
    print_table(["request", "per node and step", "median, ms", "slowest 1%", "slowest"],
                {kind: [len(times) / len(nodes) / (len(steps) + 1),
                        *(find_quantile(times, fraction) for fraction in (0.5, 0.99, 1))]
                 for kind, times in sorted(durations.items()) if times})

    tails = [[entry for entry in step.job_ends if entry[0] > step.get_tail_start()] or step.job_ends[-1:]
             for step in steps]
    print_table(["ms of a mean worker", "all nodes, up to the 90%", "the last 10%, up to their end", "the last node"],
                average_columns([
                    [divide_worker_time(node, step.origin, end) for step in steps for end in [step.get_tail_start()]
                     for node in nodes],
                    [divide_worker_time(node, step.origin, end) for step, tail in zip(steps, tails)
                     for end, node in tail],
                    [divide_worker_time(step.job_ends[-1][1], step.origin, step.job_ends[-1][0]) for step in steps]]))
    last_names = [step.job_ends[-1][1].name for step in steps]
    print(f"The last nodes: {', '.join(last_names)}\n")
    shares = {name: share for name, machine in machines.items()
              if (share := measure_core_shares(machine, steps[0].number - 1, steps[-1].number))}
    groups = [[node.name for node in nodes], [node.name for tail in tails for _, node in tail], last_names]
    columns = [[shares[name] for name in names if name in shares] for names in groups]
    if all(columns):
        print_table(["the machine, over these steps", "all", "the last 10%", "the last"], average_columns(columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--report", type=Path, help="of `watch --report`")
    parser.add_argument("--trace", type=Path, help="of `trace`, with all nodes and at least 2 steps")
    parser.add_argument("--machines", type=Path, metavar="DIR",
                        help="has NAME/node.log of `node --verbose` and NAME/host.json of sample_host.py for each node")
    options = parser.parse_args()
    machines = read_machines(options.machines) if options.machines else {}
    if options.machines and not machines:
        raise SystemExit(f"{options.machines} has no NAME/host.json")
    if options.report:
        print_totals(json.loads(options.report.read_text()))
    if machines:
        print_table(["phase, ms", "50%", "90%", "last", "long tail"], measure_run_phases(list(machines.values())))
    if options.trace:
        print_trace_tables(read_trace(options.trace), machines)


if __name__ == "__main__":
    main()
