"""Draws stencil workloads of realistic size over every key of the format. See docs/reference/workloads.md."""

import json
import math
import random
from dataclasses import dataclass
from typing import Any

Table = dict[str, Any]

# Workloads beyond these limits per node are drawn again, so that a run takes seconds and fits in memory.
MAX_STATE_BYTES = 24e6
MAX_UPDATED_BYTES_PER_RUN = 300e6
MAX_TASKS_PER_RUN = 20_000


@dataclass(frozen=True)
class Case:
    seed: int
    node_count: int
    commit_interval: int
    text: str
    description: str


def draw_log_uniform(generator: random.Random, minimum: float, maximum: float) -> float:
    return float(f"{minimum * (maximum / minimum) ** generator.random():.3g}")


def draw_mesh(generator: random.Random) -> Table:
    dimension_count = generator.choice([2, 3])
    return {"dimensions": dimension_count, "patches_per_node": draw_log_uniform(generator, 6, 300),
            "patch_cells": generator.choice([16, 24, 32, 48, 64, 128] if dimension_count == 2 else [8, 12, 16, 24]),
            "fields": generator.randint(1, 8), "halo_width": generator.randint(1, 4),
            "regrid_interval": generator.choice([1, 2, 3, 5, 10])}


def draw_steps(generator: random.Random) -> Table:
    round_count = generator.choice([0, 0, 0, 0, 1, 3, 8])
    return {"count": generator.randint(20, 40), "stages": generator.choice([1, 1, 2, 3]),
            "interior_tasks": generator.choice([0, 0, 1, 1, 2, 8]),
            "dt_reduction": generator.choice(["every_step", "every_step", "lagged", "none"]),
            "solver_iterations": [round_count, 2 * round_count], "retry_probability": generator.choice([0, 0, 0, 0.2])}


def draw_payload(generator: random.Random) -> Table:
    size_kib = generator.choice([0, 0, 0, 0, 0, 0, 64, 1024, 16384, 65536])
    return {"patch_fraction": draw_log_uniform(generator, 0.002, 1), "size_kib": size_kib,
            "modified_kib": size_kib * generator.choice([0, 1, 16]) // 16}


def draw_flare(generator: random.Random, dimension_count: int) -> Table:
    level_count = generator.choice([0, 0, 1, 1, 2, 3] if dimension_count == 2 else [0, 0, 1, 1, 2])
    # Refinement multiplies the patches by at most 4.
    max_fraction = min(0.3, 3 / 2 ** (dimension_count * level_count))
    size: Table = generator.choice([{"count": generator.randint(1, 4)}, {"radius": draw_log_uniform(generator, 1, 6)}])
    return {"area_fraction": draw_log_uniform(generator, max_fraction / 15, max_fraction), **size,
            "refine_levels": level_count, "cost_factor": generator.choice([1, 2, 4] if level_count else [3, 10, 60]),
            "speed": generator.choice([0, 0.05, 0.25, 1]), "start_step": generator.choice([0, 0, 8]),
            "ramp_steps": generator.choice([1, 3, 6]), "lifetime_steps": generator.choice([12, 20, 40, 400])}


def draw_cost(generator: random.Random, task_count: float) -> Table:
    """`task_count` tasks take 30 ms to 1 s in all, without flares and spikes."""
    mean_ms = draw_log_uniform(generator, 30, 1000) / task_count
    ratio = generator.choice([1.1, 3, 10, 100])
    min_ms = round(mean_ms * math.log(ratio) / (ratio - 1), 4)
    return {"min_ms": min_ms, "max_ms": round(min_ms * ratio, 4), "jitter": generator.choice([0, 0.05, 0.2, 0.6]),
            "spike_probability": generator.choice([0, 0, 0.002, 0.02]), "limit_ms": round(max(20, 8 * mean_ms), 1)}


def format_table(header: str, table: Table) -> str:
    return f"\n{header}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def generate_case(seed: int, max_node_count: int) -> Case:
    generator = random.Random(seed)
    while True:
        mesh, steps, payload = draw_mesh(generator), draw_steps(generator), draw_payload(generator)
        flares = [draw_flare(generator, mesh["dimensions"]) for _ in range(generator.choice([0, 1, 1, 1, 2]))]
        patch_count = mesh["patches_per_node"] * (1 + sum(
            flare["area_fraction"] * (2 ** (mesh["dimensions"] * flare["refine_levels"]) - 1) for flare in flares))
        field_bytes = patch_count * 8 * mesh["fields"] * mesh["patch_cells"] ** mesh["dimensions"]
        payload_count = mesh["patches_per_node"] * payload["patch_fraction"]
        state_bytes = field_bytes + payload_count * 1024 * payload["size_kib"]
        stage_count = steps["stages"] + sum(steps["solver_iterations"]) / 2
        task_count = patch_count * stage_count * (1 + steps["interior_tasks"])
        updated_bytes = field_bytes * stage_count + payload_count * 1024 * payload["modified_kib"]
        if (state_bytes <= MAX_STATE_BYTES and steps["count"] * updated_bytes <= MAX_UPDATED_BYTES_PER_RUN
                and steps["count"] * task_count <= MAX_TASKS_PER_RUN):
            break
    tables = {"mesh": mesh, "steps": steps, "cost": draw_cost(generator, task_count), "payload": payload}
    commit_interval = generator.choice([1, 1, 1, 4, 20])
    node_count = generator.randint(max(3, max_node_count // 3), max_node_count)
    text = (f"# Run with --nodes {node_count} --commit-interval {commit_interval}.\nseed = {seed}\n"
            + "".join(format_table(f"[{name}]", table) for name, table in tables.items())
            + "".join(format_table("[[flares]]", flare) for flare in flares))
    description = (f"{mesh['dimensions']}D, {patch_count:.0f} patches and {state_bytes / 1e6:.1f} MB per node, "
                   f"{stage_count:g} stages, {len(flares)} flare groups, interval {commit_interval}")
    return Case(seed, node_count, commit_interval, text, description)
