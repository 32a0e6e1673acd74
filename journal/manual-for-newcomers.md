# The manual, read by a newcomer

After the manual was [rewritten](manual.md), a model that had never seen Nudge read only `README.md` and `docs/`, in the
role of an engineer who knows MPI and Slurm. It opened no header, example or test until the exercise was over. One
reader and one program are a small sample. The library was installed from an existing build, so the build steps were not
tried.

## The exercise

The program drifts a density in (r, z) with upwind fluxes and a CFL timestep, and conducts a temperature with an
implicit solve and a Dirichlet wall. It has two levels of refinement and about 50 lines.

| step | result |
|---|---|
| Compile | The third attempt succeeded. Two guesses about undocumented types were wrong. |
| `reference`, `--check`, `simulate --faults` | Passed at once. The weighted mass was constant to the last digit or two. |
| 5 nodes with an archive and retention, one node killed, then `stop` | As described. |
| A new job from the archive alone | Refused at first, for the lack of `--nodes`. Its 450 digests then equalled those of `reference`. |
| `series`, and a step in Python | One `TypeError`. The mass from Python then matched that of the series. |
| `--from` with another conductivity | Refused at first, because `--steps` is not inherited. Its last digest then equalled that of `reference --from`. |
| A Slurm submission | Written, not submitted. The new advice on site options was checked only by reading the script. |

## What was confusing

| point | change |
|---|---|
| No page gave the signature of `volume_weight`. The guess `(const Point&)` was wrong, and the compiler said only that it could not convert the initializer list. The reader made the compiler print the member's type, and guessed the meaning of the two arguments. | `geometry.md` has a section on cylindrical coordinates. Its code and its rule for the face radius were compiled into the program, which gave the same time, timestep and mass at step 50. |
| Where the radius goes in fluxes, solves and sums was spread over three places, and nothing gave the position of a face. | One table in that section. |
| No page showed a `wall` function. Is there one per wall? Are `coordinates` those of the wall or of the ghost cell? | The same example, and the row in `mesh.md`. |
| `solvers.md` listed no operand for a constant times `dt`, which is the simplest implicit step. `{function}` does not compile. `Operand(function)` was a guess. | A table of the forms. |
| The sign of a flux update appeared only under Runge-Kutta stages. "`for_each_face` may skip wall faces" read as if the library skipped them. | Both are stated with the flux update. |
| `Point` was used but never defined. `GlobalState`, the initial value of a scalar, the index of a vector reduction and the argument of `is_admissible` were missing from `mesh.md`. | Added to the existing tables. |
| **Wrong:** the Python signatures lacked the `*` of keyword-only arguments. | Corrected. |
| **Wrong:** the tutorial said that at a resume "you name only what changes". `--workers 2` silently falls back to 1. This was found while checking the other corrections. | The tutorial and `settings.md` say what is not stored. |
| A resume from the archive alone takes the settings from it, but not `--nodes`. | `archive.md` shows the command. |
| A resumed run prints `step 1` first, which looks like a restart from the beginning. | The tutorial and `commands.md` say why. |
| `simulate --faults` ended with "8 evictions (8 false)" and no verdict. | The tutorial says that the exit code is the verdict. |
| `installation.md` said that "scripts" are installed, but `campaign.sbatch` is not. | It says so. |
| `slurm.md` did not say where an account, modules or a per-job scratch path go, whether another script may call it, or where its output is. | A short example. |
| `commands.md` showed `--scale` as required for `reference`, and no default for `export --format`. | Corrected. |

## Conclusion

The operations pages worked almost as written, and each refusal named its remedy. The gaps were in the API pages, which
described callbacks in words without their types. A C++ compiler does not name the member of a designated initializer
that is wrong, so each callback option needs a signature or an example.
