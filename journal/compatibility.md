# Compatibility of release 0.2

The question was whether the data and programs of 0.1 (0c95d7a), 48feb99 and d32fc89 survive the upgrade. The stored
samples of `test_stored_formats.py` were of one small stencil run that had ended cleanly, so they could not answer it.

## Data

`tests/check_former_build.py` writes runs with a former build: 4 nodes of 2 workers, with regrids, retention and an
archive. A run is either stopped, or loses a node and is then killed. The new build must:

- read the directory and the archive with `status`, `watch`, `verify`, `export` and Python, give the digests and raw bytes
  of the former build's `reference`, and change no file;
- continue both with `--from`, and resume the continuation. Its digests must be those of `reference --from`, and those of
  the former build where the numerics are the same. Otherwise the next step's field integrals must agree within 1e-3;
- refuse a plain resume, name `--from`, and leave the directory so that the former build resumes it.

| former build | programs | result at 3b5c6a5b |
|---|---|---|
| 0c95d7a | 3 stencil workloads, `heat`, `shock_tube`, `blob`, `particles` | 56 cases pass |
| 48feb99 | the stencil workloads, `heat`, `shock_tube`, `blob`, `cylinder`, `edge` | 64 pass |
| d32fc89 | the stencil workloads, `blob`, `edge` | 40 pass |

No plain resume across builds exists, because the build id is part of the run identity. Yet the manual, the changelog and
a warning told users which options to name "when resuming data of 0.1". All three are gone.

Release 0.2 has three samples, of 150 kB in all: the stencil run, and killed runs of `blob` (solver blocks, packed frames)
and `neutrals` (particles). Their continuations are compared only with `reference --from`, so that a later fix of the
numerics does not fail them. Spill files, checkpoints and a pending recomputation have no sample.

## The package version

The manual said `find_package(nudge 0.1 REQUIRED)`, and the rule was `SameMinorVersion`, so version 0.2.0 would have
broken each such project. `AnyNewerVersion` would promise too much for 1.0. `SameMajorVersion` accepts 0.1 and 0.2, and
refuses 0.3 and 1.0. `tests/outside_project` keeps its request for 0.1 as the test.

## Programs of d32fc89

Every C++ block of its manual was compiled unchanged against the unpacked SDK, the fragments inside small programs. So
were its 7 examples, its C and Fortran rings and its 4 mesh benchmarks, with its documented `CMakeLists.txt` and without
a warning. The benchmarks ran 2 steps of `reference`, and the client read a running cluster. For the others,
`reference --check`, 8 threads, `simulate --faults` and 3 real nodes agree.

| result against the same source on d32fc89 | programs |
|---|---|
| The same digests | The core, C and Fortran programs, the wave, the flux updates with refinement, `heat`, `fortran_wave`, `particles`, 20 steps of `shock_tube`, the heat and Euler benchmarks, and 3 steps of 10 workloads |
| Other digests, as the changelog says | All that have a solve or a `volume_weight`: the blocks on geometry and solvers, `blob`, `cylinder`, `edge` and the Poisson benchmark |
| Refused, as the changelog says | The tridiagonal block, if its axis is refined. Its constant coefficients were wrong there. |

Its Python example gives the same output with the old package, the SDK's, and that one installed by pip. Its `nudge`
command lines work with fewer nodes and steps, and no subcommand has lost an option. Not repeated here: FetchContent and
`nudge-launch`, which have tests, and Spack and the build without root.

Its job script and `check_slurm.py` pass 24 of 25 tests with the new program, at a load average of about 150.
`test_sigterm_during_the_archive_query_of_a_monitor_does_not_cancel_the_job` failed: the job was cancelled instead of
requeued. Alone, it then passed 3 of 3 times with each build, so the cause is unknown. The changelog tells users to copy
the new script.

The `nudge` of the bundle and of the SDK, outside the checkout, each ran the 60 steps of `campaign.toml` on 5 nodes, of
which 2 were killed, with the reference's digests. So did a bundle of the old `blob`, for 100 steps without kills.

## Which change moved edge

The suite's refined `edge` differs from d32fc89's by 5e-5 after 16 steps. These are the largest differences of its five
components from the row above, relative to their largest values. Each build has `limits_components_separately`, as the
example does since 71a78749.

| build | change | difference |
|---|---|---|
| e268740b | | 0 from d32fc89 |
| 6bbe13c3 | weights and walls between levels | 4.6e-7 |
| 6f759b8e | line solves honor `volume_weight` and the range of their inputs | 4.6e-5 |
| 73eb8812, 133f1459 | the prolongation uses boundary kernels | 0 |
| 3b5c6a5b | all speed work | 4.6e-11 |

So it is the fix of the line solves, and the boundary kernels, which had been the first guess, change nothing here.

The first bisection lacked that option, and 6bbe13c3 then changed the current by 17% and the vorticity by 13%. That is
the common limiter for all components of a cell, the new default. A user's copy of the old example gets it, so the
changelog now has the option as an upgrade step. Which result is closer to a uniformly fine mesh was not measured.
