# A step as a program that every patch interprets

**Problem.** The core API asks each patch for one stage at a time. A user wants to write kernels, solver loops, rejected
steps and subcycling, and no node may drive them. A patch must also be able to move or be re-run between any two tasks.

**Chosen.** The `add_` calls compile to a flat list of operations with jumps. Each patch keeps its position in that list,
its loop counters and a copy of the global scalars in its descriptor. Conditions depend only on reductions and scalars, so
all patches take the same branches without a message. Operations without tasks run inside `finish_stage`.

Coroutines would read better, but their frames cannot be migrated or stored. Fusing consecutive kernels into one core
stage was considered and not built: on `uniform.toml` with `--cost-scale 0`, all functions of the library together took
1.9 us per patch and step (perf, `reference`, two compute tasks, without libc's copying), against 400 us of work.

## Ghost cells are not stored

The boundary task copies the patch into a per-thread padded array and adds the halos. Interior tasks read the stored
block directly. The price is one copy of the patch per stage, which is measured as part of the boundary task. In return a
32 x 32 x 4 patch is 32 KiB on disk and on the wire, not 40.5.

## Sending the next halos early

Compilation finds, for each operation, the next kernel that needs halos if loops continue and steps are accepted. Its
halos are sent from the current stage, after the boundary task alone. For that the boundary task's frame holds every cell
that a halo is computed from. If the other branch is taken, the messages are never received.

Lost time, simulated, 24 nodes, `fast`, three seeds:

| workload | sent early | sent in the kernel's own stage |
|---|---|---|
| 10 to 20 solver rounds, 16 patches per node, 0.2 to 0.4 ms tasks, 0.5 ms link delay | 26.4 to 27.1% | 33.3 to 35.1% |
| `interior_backlog.toml` | 1.35 to 1.38% | 1.34 to 1.36% |
| the same with 20 ms link delay | 3.1 to 3.4% | 3.2 to 3.3% |

The guess was that this would matter most for `interior_backlog.toml`, where a halo otherwise waits for 50 interior
tasks. It gains nothing there, presumably because the next stage's own interior tasks already cover the delay. The gain
is in solver loops, where the halo and the reduction now share one round trip.

## Corner ghosts per field

Corner ghosts were first an option of the mesh. The blob needs them only for the potential, yet each solver round then
exchanged with eight neighbours. As an option of the field, `reference` on 8 x 8 patches went from 2.65 to 3.67 s of CPU
to 2.03 to 2.63 s (five runs each, busy machine), with equal digests. Simulated lost time did not change (25.6 and 25.7%).

## Many short rounds against the barrier policy

This was the first solver; [solver-rounds.md](solver-rounds.md) continues.

The blob, with hundreds of solver rounds a step:

| set-up | `brokered` | `barrier` | `none` |
|---|---|---|---|
| Simulated, 8 nodes, every task 100 us, 60 steps: lost time | 25.7% | 21.7% | 64.8% |
| 4 real processes, unpinned, busy machine, 64 x 64 patches, 57 us tasks, 12 steps: wall time of three runs | 7.9 to 8.9 s | 7.7 to 8.1 s | |

Stealing does not win here. All patches cost the same, so a partition by patch count is already balanced, and each
reduction is a barrier under any policy. Both real runs lost 54 to 61%, mostly as overhead: in a profile a quarter of the
CPU time was in the operating system, and prolongation was the library's largest function.

# Operations behind one interface

**Problem.** A new operation edited three enums and three dispatch functions, and 7 of 8 tag purposes and 245 of 256 blocks
were taken. Now an `Operation` has `compile`, `has_tasks`, `declare_tasks` and `finish_stage`. It reserves task types and blocks by
name when it is compiled, and its index is part of its message tags. The regrid became five such operations at the end of
every program. Output blocks are numbered by slot in the kernel, not by field, so they are shared by all kernels.

## Several contributors to one reduction

A second kernel replaced the first one's contribution: limits of 0.001 and 0.1 gave 0.1.

| option | why not |
|---|---|
| Combine all contributions of a step. | A solver reuses one reduction in each iteration, and each Runge-Kutta stage may await its own timestep. |
| Combine since the last await, at run time. | A retry's condition awaits, so the second attempt would lose a limit from before the retry. |
| Group by position in the program. | The last kernel of one `add_while` and the first after it would merge, since the condition is at the top. |

Chosen: a kernel joins the group of an earlier one that reaches it in the control-flow graph without an await. Members keep
their latest values in a step block, and only one that an await can follow starts a global round. The same block stores the
results of loops and retries, by one more round at the end of the step that nobody waits for.

## Lagged timesteps

After a refinement a lag-2 timestep was 4 times too large, and a tracer in [0, 1] reached 4.3. The library cannot know that a
minimum is a timestep, or its power of the cell size. Scaling every minimum would corrupt a minimum density. A global "somebody
refined" flag would be set in nearly every regrid of a large mesh. So without `cell_size_exponent` the steps after a regrid use
their own result, and a program in which that does not exist yet is refused.

## Partly written outputs

A zero fill with -0.0 as the marker was the first idea, because kernels that accumulate would compute the same. But
`out += -k * 0` leaves it unchanged. The check instead runs the kernel again with a signaling NaN wherever the first run left a zero.
