# Porting a code from the manual

A 2D wave equation was written outside the repository, against the installed package, from `porting.md`, `mesh.md` and
`packaging.md`. Its author, a model, had seen runtime code, the mesh descriptor and the plotfile writer, but not the mesh library's public headers
or the examples.

| what got in the way | fix |
|---|---|
| The first attempt did not compile, and the manual could not say why. `mesh.md` had only a fragment, and never showed a kernel's body. The guesses `for_each_cell([](int i, int j))`, `region.get_cell_center` and `region.get_cell_size` were all wrong. The headers had to be read. | `mesh.md` starts with the finished program, and has a table of the `Region` members. |
| The CMake lines name no build type, so the kernels were compiled without optimization. | `packaging.md` says so. |
| In 2D, `view(i, j, 1)` looks like component 1 and is `k` = 1. | The table says so, and the index check catches it. |

Then five likely mistakes were made on purpose.

| mistake | before | with `-DNUDGE_CHECK_INDICES` |
|---|---|---|
| A misspelt input key | Refused with its line and the valid keys. | |
| An undeclared read | Stopped with the task and the field. | |
| No `halo_width` | `run` finished with wrong values. `reference --check` called the task nondeterministic, which misleads. | Step 1 stops: "index -1 along axis 0 is outside 0 to 15", with the remedy. |
| `reads_local` instead of `reads` | The same. | The same kind of error. |
| A stencil wider than the halo | **Nothing noticed it**: the read lands in the next row, so it is deterministic. | Step 1 stops: "index 16 along axis 0 is outside 0 to 15". |

The check is a call per access in the user's innermost loop, so it is a build option and not the default. Its cost was
not measured. Checking without a rebuild would need a branch per access, which is likely to keep loops from vectorizing.

That option has since been replaced by [checks that are always on](index-checks.md).

The finished program gives the same final digest under `reference --check`, `reference --threads 8` and
`simulate --faults`. Read back from a 3-node `run` with the Python package, it is within 5.3e-4 of the exact standing wave
on 64 x 64 cells at time 0.25. The text in `mesh.md` was extracted from the installed manual, compiled and run.

## A second port

The 3D Burgers equation with upwind fluxes, walls, refinement and flux correction, against the installed package. Its
author, a model, had read the mesh library's source, so this tested the package and the diagnoses more than the manual.
It compiled at once, and gave one digest with g++ at `-O3 -march=native`, without optimization, with clang, and under
`simulate --faults`.

| deliberate mistake | result |
|---|---|
| `halo_width` 1, where only the steep cells use the wider stencil | Step 1 stops and names the kernel, the field and the needed width. |
| A loop over the whole patch in a kernel with an interior task, which would count each cell twice in a sum | Step 1 stops and names `set_interior_task_count(0)`. |
| `for_each_cell` for a face field, which misses the upper faces | **Not diagnosed.** |
| Skipping the cells that do not change, as in an in-place update | **Not diagnosed.** They become zero. |

The last two are deterministic, and cannot be told from a kernel that relies on its output starting as zero, as the
blob's first residual does. The table of declarations now warns of both.

## A third port: solvers and geometry

Decaying convective cells in a uniform flow, in 3D between two walls, with an exact solution. A step has Heun's method by flux updates,
three potential solves by plane, a tridiagonal solve, a line solve and a surface integral. A boundary kernel couples two fields, and
a buffered band, refined along x and y only, follows the flow. Its author, a model, had read only the manual and the changelog.
The first attempt did not compile, and the installed headers had to be read.

| what got in the way | fix |
|---|---|
| The table of `MeshOptions` was not in declaration order, so designated initializers that followed it were refused. | It is now, and `mesh.md` says so. |
| `add_tridiagonal_solve` had no example, and the guessed member order was wrong. | `solvers.md` has one. |
| `Max` is in `nudge`, not in `nudge::mesh`. | `mesh.md` names the namespaces. |
| The refinement criterion takes a `const Region&`, unlike every function that the manual showed. | An example. |
| A Runge-Kutta stage had only a formula, and the argument of `wall` had no type. | Heun's method is shown, and `WallGhost` is listed. |
| `--from` also prints the source's digests, which broke a comparison. | `continuing.md` says so. |

Maximum errors at time 0.16, relative to the initial amplitude:

| root cells along x | vorticity | temperature | potential | surface integral |
|---|---|---|---|---|
| 16 | 0.0257 | 0.0240 | 0.0059 | 0.0116 |
| 32 | 0.0014 | 0.0016 | 0.0015 | 0.0031 |
| 16, `kQuadratic` except for the temperature | 0.0029 | 0.0243 | 0.0058 | 0.0118 |

The vorticity's error on 16 cells rose from 0.006 to 0.031 between steps 56 and 59, and lay in the fine cells next to the walls. The cause is `kLimited`,
which limits the slope of sin(pi x) there. The limiter is unchanged, and `mesh.md` warns of it.

`reference` and `run` on 4 nodes gave the same 65 digests, and `reference --check` the first 8. A raw export of a box, a level and a
field equalled that of `reference`. `--from` with the same input reproduced the digests. With twice the viscosity and a new field,
`run` and `reference` agreed, and the amplitude fell by a further factor of 0.995081 in 20 steps; the exact factor is 0.995077.

## Programs of release 0.1

The two complete programs of its manual and its four examples compiled unchanged against this SDK. Each gave the digests of `reference`
under `run` on 4 nodes (the blob for 25 steps), and for 6 to 12 steps under `reference --check` and `simulate --faults`. The Python
example ran, and the client fragment was only compiled. Against the 0.1 binaries, the final meshes were equal, and fields differed by
at most 1.3e-4 in `heat` and `shock_tube`, and by 8e-15 in `blob`.

## A fourth port: implicit steps, particles, import and simulated time

A grass fire in 2D: temperature and fuel burn in an implicit step, wind advects the heat explicitly with a tabulated slope, and
embers fly as particles and deposit heat. The fuel map comes from a NetCDF file, and a `TimeSchedule` keeps a step every 0.5 time
units. Its author, a model, wrote it from the README and the manual without its internals, before reading any header, example or source. It has
about 125 lines, and was built against the installed package of 3b5c6a5b. Only the preconditioner was added after the source had been opened.

| what got in the way | fix |
|---|---|
| **The time ran twice as fast, with no error.** `add_implicit_step` advances its scalar `time`, and so does `TimeSchedule::advance_time`. Each page said so, and neither mentioned the other. `reference --check` passes, and the run ends "at t = 1" with half of the physics done. The author suspected it while writing, found no answer in the manual, and saw it in the series. | `implicit.md` shows the two together, with a second scalar. |
| The only compile error: `auto random = region.get_random_stream(...)` copies a stream. | `particles.md` has the declaration. |
| The import was refused, because a persistent field of deposits was not in the file. The error named the remedy. | `import.md` says that each such field needs an entry, and shows an empty name in a list. |
| `import.md` allowed deleting the file after the first steps. `export --step 0` then failed. | It lists what still needs the file. |
| The progress lines said "26:04:15 left" in a run of under a minute, because they count to `--steps`. | `simulated-time.md` says so. The runtime cannot know the step at which `end_run` will come. |
| `simulate --faults` called the eviction of a replaced machine "false". | `simulator.md` says that only outages count as causes. |
| The only preconditioner in the manual was for one component. With one, a scalar `advance_factor` appeared in the series. | `implicit.md` covers both. |
| `porting.md` and the tutorial sent codes with particles to the core API, and `troubleshooting.md` did not know `export --recompute`. | Rewritten. |

Refusing the doubled time in the library was considered, and not built. A control function may rightly set that scalar, as after a
rejected retry, and `advance_time` is an ordinary control call.

The campaign ran with `run` on 3 cores, not under Slurm:

| step | result |
|---|---|
| 5 nodes with an archive and `--commit-interval 4`; one node killed; `stop` | Exit code 75 at step 72. The archive had that step and the kept step 64. |
| A resume on 3 empty directories from the archive, without the imported file, under a Python consumer | It ended by `end_run` at step 410. All 106 printed digests were those of `reference`. The 8 kept steps had exactly the times 0.5 to 4. |
| The same command with a larger `--steps` | The run stayed ended. |
| `--from` with another wind and stop time | The last digest was that of `reference --from`. |
| A rebuild with a preconditioner, which moves the particles to another block | A resume was refused, and `--from --from-step 128` gave the last digest of `reference --from`. |
| Python | Patches, particles, the series, `xarray.concat` over the kept steps, `recompute=True`, and particles in yt all worked as written. |

**What this says about the manual.** Pages that were written with their feature were right about that feature. The mistakes lay between
two features, and in older pages that a feature had outdated. A comparison with the source found one wrong value among the
named constants that the manual states: the send window is 8 MiB, not 12. Five workloads, two public calls and two limits were
missing.
