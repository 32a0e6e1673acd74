# The time of CI

**Problem.** `.ci/run` took 37 minutes on 32 cores. Its five stages ran in sequence, and most left cores idle: the end-to-end tests wait
for more than half of their time, and a unit test stage ended with one process. The goal is 15 minutes with empty caches, with the same checks.

All figures below come from a machine that other builds kept at a load of 40 to 90. Core-seconds and test durations are measured, and
inflated by that load. Times for an idle machine are computed from them, and are labelled as estimates.

## The work

| part | core-seconds | longest piece that cannot be divided |
|---|---|---|
| Release build | 1,800 | A unity file. |
| CTest, release | about 900 | `FailoverTest.BrokenLinkCostsNoEpoch`, 71 s elapsed. |
| End-to-end tests | 2,200, in 5,260 s of tests | `test_last_step_is_combined_before_the_backlog`, 71 to 113 s. |
| Packaging and Slurm | little, in 2,100 s of tests | A Slurm test, 145 s. |
| Unit tests under ASan | over 4,000 | `BrokenLinkCostsNoEpoch`, about 430 core-seconds. |
| clang-tidy | 5,900, extrapolated from 16 files | |

From these parts I predicted 19,000 core-seconds, but a whole run measured 26,200, or 13.6 minutes of 32 cores. So with empty caches, the goal needs
every core busy throughout, and little margin remains.

## Each change by itself

| change | gain |
|---|---|
| Concurrent stages | With empty caches, processor time is the limit: an estimated 14 to 15 minutes instead of 37. With full caches it is the longest ASan test and then the tests of memory bounds: an estimated 10 minutes. |
| 16 pytest processes instead of 8 | 693 s to 389 s, simulated from the measured durations. |
| Slow tests first, handed out singly | 389 s to 335 s with 16 processes, but only 693 s to 664 s with 8. Simulated likewise. |
| Tests of memory bounds run last, alone | Costs an estimated minute. Load has made them fail [before](bugs/engine/reduction-memory.md). |
| ccache entries shared between checkouts | A release build in a new directory takes 200 core-seconds instead of 1,800. 130 of 133 compilations hit; the others contain the path of `workloads/`. |
| Cached clang-tidy | An unchanged file is only preprocessed. `scripts/lint` on one source takes 1.1 core-seconds, configuration included, where a check takes 9 on average. |
| One process per seed of `RandomWorkloadTest` | Its 60 seeds ran in sequence. Under ASan, 8 shards still took up to 12 minutes, mostly in `fork`, whose cost grows with the heap that earlier seeds leave. Seed 47 took 155 s after others, and 54 s alone at a lower load. The three longest seeds take over 100 s alone. |
| Release tests linked without line numbers | `build/` shrinks from 4.0 to 2.1 GB. |
| ASan builds only the programs that it runs | 119 build steps instead of 210. `build-asan/` still has 7.8 GB, because reports need line numbers. |
| Files of passed tests are removed | The end-to-end tests leave 31 MB instead of 18 GB. |

## Priorities instead of phases

Separate phases for compiling and testing are safest, but leave the cores idle during 5 minutes of end-to-end tests. Instead, work that only needs processor time
yields to work that has timeouts:

| priority | work |
|---|---|
| normal | Tests on real processes, and unit tests of the components with real clocks. |
| `nice` 10 | Compilers, and simulated tests. |
| `SCHED_IDLE` | Linters. Nothing waits for them until the end. |

A priority does not protect a memory bound, since the disk and the caches are shared too. So every other stage holds a shared lock, and those tests take it exclusively.
With fewer than 8 jobs the stages run in sequence, as before.

Concurrent stages share nothing else. Ports are reserved from the kernel, each test has its own network namespaces and its own Slurm, and
each stage has its own build directory. The exception is `build/`, which is compiled once before its two stages start.

## The key of the clang-tidy cache

The output of `-E` is not enough: it lacks `NOLINT` comments and macro definitions, which checks read. `-frewrite-includes` keeps the text of every
included file, and still resolves the include paths and `__has_include`. Only passes are stored, so a diagnostic always comes from a real run.
`tests/test_clang_tidy_cache.py` changes each kind of input.

## Wrong guesses and traps

- **The release build should go first**, so the sanitizer builds first had a lower priority. But ASan slows the simulated tests tenfold, which makes its chain the longest. All builds now have one priority.
- **`base_dir` suffices for ccache.** Unity files include their sources by absolute paths, which reach `__FILE__`. `-ffile-prefix-map` removes them.
- **Sorting suffices for pytest.** xdist 3.1 gives each process a run of consecutive tests, so one would get all the slowest. Strict order has another fault: the six cases that each write 1.3 GB would start together. The cases of a function are therefore staggered.
  Single tests cost something too: module fixtures are set up in more processes, 310 s in all.
- **A shell's background jobs ignore `SIGINT`**, and the processes under test would inherit that. `.ci/run` resets it.
- **Removing a passed test's directory** would let pytest reuse its name, and `compute_reference` caches by path. The directory is only emptied.

## A whole run under load

One run with `JOBS=16` and almost empty caches got 12 cores on average. It passed in 35 minutes, and used 26,200 core-seconds. It preceded the equal
priority of the builds and the process per seed. An earlier run of the end-to-end tests found one [test with a race](bugs/retention/live-snapshot.md).

## Runs with 32 jobs

| caches | other load | time |
|---|---|---|
| 263 of 710 clang-tidy results, and part of the objects | builds and tests of other checkouts | 993 s |
| 385 of 713, and part of the objects | little | 779 s, with [one failed test](bugs/archive/stop-before-the-first-commit.md) |

The linters ended last in both. A run on a fresh machine took 1,135 s, the installation of packages included, so the goal of 15 minutes is missed with empty caches.
`make check` took 150 s with everything built and no file to lint.

## Not done

- Dividing `BrokenLinkCostsNoEpoch`, `KeepsEveryCommitAndRunsAgainOnceHealed` and `AnotherNodeStartsTheLogIfTheFirstSeedReachesOnlyOne` by seed. Under ASan they took 704, 511 and 435 s on the loaded machine,
  and the next test 282 s. This is the next gain, above all with warm caches.
- One CTest test per GoogleTest case. A new checkout has no durations to order them by, and shards reach the same longest case.
- Linking the tests against a shared library. They would no longer test the library that is installed.
