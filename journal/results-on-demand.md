# Overrides, recomputed steps and NetCDF

**Problem.** Ports of real models lacked three things. A parameter scan needed an input file and 3 nodes per point. `reference --from` could compute a dropped
step, but compared it with nothing. And BOUT++'s users read NetCDF with xarray. The rejected options below were not built.

## `--set`

| option | verdict |
|---|---|
| Write the merged input to a temporary file, and pass its path. | Works for any parser, but assumes TOML, and errors name lines of a file that the user never saw. |
| Only a member of `ApplicationOptions`. | Existing programs call `Parameters(options.workload_path)`, and would ignore it silently. |
| **A lookup by key, valid while the application is created.** | Chosen. `Parameters` calls it, so existing programs need no change. The keys that were asked for are the valid ones, so a typing error or a program without support is refused. The cost is one thread-local pointer. |

The value becomes part of the configuration, like one from the file, so nothing new is stored. A resume does not inherit it: `reference`, `export` and a joining
node would each need the stored run before they could create the application. For a string key, `007` stays text. `1 # x` is not the number 1.

## `export --recompute`

It runs the reference from a saved step, with the comparison that [recovery](recovery-plan.md) uses. A step that `--commit-interval` skipped has no digest. Refusing it
would be simplest, and writing it unchecked would be wrong. So the computation goes on to the next commit, and holds the step's records until that matches.
That can double the memory. Earlier commits are compared too, which names the first step that differs. Injected costs are switched off.

## NetCDF

| option | verdict |
|---|---|
| Link the library into every program. | Each would load HDF5, curl and their dependencies, and a site without them could not build. |
| A separate CMake target. | `./blob reference --format netcdf` would fail until the user changes the build. The new build id then refuses the run's own recomputation. |
| Write the classic format by hand. | No dependency, but variables are limited to 4 GiB, and it is a second implementation of a standard. |
| **Load `libnetcdf.so` when an export needs it.** | Chosen. It takes 10 functions and 4 constants of the C interface. |

The restriction to coarser levels is that of plotfiles, now in `CellFieldReader`. Coarser cells are repeated instead of interpolated, which keeps sums and invents no values.
Python reads the same file, so the resampling exists once.

The first version selected root patches with a rounding margin in coarse cells, and array cells with one in fine cells. A box that ended between the two margins
would have had a row without data. One function now selects the cells, and the patches follow from those.
