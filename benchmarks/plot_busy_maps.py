#!/usr/bin/python3
"""Simulates a workload with a barrier and with stealing, and draws when each node computes, from their traces."""

import argparse
import json
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import numpy.typing as npt
from matplotlib.colors import LinearSegmentedColormap
from matplotlib.figure import Figure
from matplotlib.patches import Patch
from PIL import Image

REPOSITORY = Path(__file__).resolve().parent.parent
COLUMN_COUNT = 600
BUSY_COLOR = "#1f5fa8"
IDLE_COLOR = "#ffb454"
POLICY_OPTIONS: dict[str, list[str]] = {"Barrier": ["--policy", "barrier"], "Stealing": []}


@dataclass(frozen=True)
class SimulatedRun:
    digests: str
    lost_fraction: float
    """Of the whole run. The trace alone would miss the time for which the runtime's threads preempt a task."""
    tasks_by_node: list[npt.NDArray[np.float64]]
    """The start and end of each compute task, in seconds from the first."""

    def get_duration_s(self) -> float:
        return max(float(tasks.max(initial=0)) for tasks in self.tasks_by_node)

    def compute_busy_map(self) -> npt.NDArray[np.float64]:
        """Returns the share of each column in which each node computes."""
        edges = np.linspace(0, self.get_duration_s(), COLUMN_COUNT + 1)
        busy_until_edge = [np.clip(edges[:, None] - tasks[:, 0], 0, np.diff(tasks)[:, 0]).sum(axis=1)
                           for tasks in self.tasks_by_node]
        return np.diff(busy_until_edge) / edges[1]


def simulate_run(options: argparse.Namespace, policy_options: list[str]) -> SimulatedRun:
    with tempfile.TemporaryDirectory() as directory:
        trace_path = Path(directory) / "trace.json"
        report_path = Path(directory) / "report.json"
        command = [options.program, "simulate", options.workload, "--nodes", options.nodes, "--keep-last", 2,
                   "--steps", options.first_step + options.steps - 1, "--report", report_path, "--trace", trace_path,
                   "--trace-from", options.first_step, "--trace-steps", options.steps, *policy_options]
        digests = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True).stdout
        events = json.loads(trace_path.read_text())["traceEvents"]
        lost_fraction = json.loads(report_path.read_text())["lost_fraction"]
    intervals: dict[int, list[tuple[float, float]]] = {event["pid"]: [] for event in events}
    tasks = [event for event in events if event.get("cat") == "compute"]
    origin = min(task["ts"] for task in tasks)
    for task in tasks:
        intervals[task["pid"]].append((task["ts"] - origin, task["ts"] + task["dur"] - origin))
    return SimulatedRun(digests, lost_fraction, [np.reshape(times, (-1, 2)) / 1e6 for times in intervals.values()])


def draw_figure(options: argparse.Namespace, runs: dict[str, SimulatedRun]) -> Figure:
    figure = Figure(figsize=(10, 3.4), layout="constrained")
    colors = LinearSegmentedColormap.from_list("busy", [IDLE_COLOR, BUSY_COLOR])
    panels = figure.subplots(1, len(runs), sharex=True, sharey=True)
    for panel, (title, run) in zip(panels, runs.items()):
        panel.imshow(run.compute_busy_map(), cmap=colors, vmin=0, vmax=1, aspect="auto", interpolation="nearest",
                     extent=(0, run.get_duration_s(), options.nodes, 0))
        panel.set_title(f"{title}: {run.get_duration_s():.1f} s", loc="left", fontweight="bold")
        panel.set_title(f"{run.lost_fraction:.1%} lost in the whole run", loc="right", fontsize=10)
        panel.set_xlabel("simulated time (s)")
        panel.spines[["top", "right"]].set_visible(False)
    panels[0].set(ylabel="node", xlim=(0, max(run.get_duration_s() for run in runs.values())))
    panels[-1].legend(handles=[Patch(color=BUSY_COLOR, label="computing"), Patch(color=IDLE_COLOR, label="idle")],
                      loc="lower right", frameon=False)
    figure.suptitle(f"Simulated: steps {options.first_step} to {options.first_step + options.steps - 1} of "
                    f"{options.workload.name} on {options.nodes} nodes, with identical output", fontsize=10)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image", type=Path, help="the .png file to write")
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build" / "bin" / "nudge")
    parser.add_argument("--workload", type=Path, default=REPOSITORY / "workloads" / "campaign.toml")
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--first-step", type=int, default=21)
    parser.add_argument("--steps", type=int, default=6)
    options = parser.parse_args()
    runs = {title: simulate_run(options, policy_options) for title, policy_options in POLICY_OPTIONS.items()}
    if len({run.digests for run in runs.values()}) != 1:
        raise SystemExit("error: the policies gave different digests")
    draw_figure(options, runs).savefig(options.image, dpi=140)
    Image.open(options.image).convert("RGB").quantize(64, Image.Quantize.FASTOCTREE).save(options.image, optimize=True)


if __name__ == "__main__":
    main()
