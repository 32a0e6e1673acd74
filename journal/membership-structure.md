# Timeouts, states and shutdown in membership

## Problem

Each failure that testing found in 0.1 had added a constant, a flag or a timer. No test could vary the durations, so nothing
showed whether safety depended on them. The exit of a node was split between the control plane and the real process's
supervisor, whose half ran in no unit test.

## Changes

| before | after |
|---|---|
| 51 duration constants in `membership` and `consensus` | 10 values in `Timeouts`, and 2 constants: a timer's resolution and an archive retry |
| The root's state followed from a flag and an empty string, and a plan's from an empty list of voters. | `RootState`, and three checks that each return a reason to wait |
| 5 timers, 4 flags and a counter decided the exit. | `Shutdown`: 7 phases and 1 timer. The supervisor only supplies the work and the exit code. |

One field for each old constant was rejected: most are tied to the tick or the election timeout, and independent values would
only have tested combinations that cannot work, such as a silence timeout below the heartbeat interval. The defaults are
unchanged, apart from three merges: a slow voter is avoided for 30 s and not 20 s, the final save may take 3 s and not 2 s,
and the 2 s for clients begin after the archive is complete and not beside it.

The component did not get shorter. With the restart rule, the checks of settings and the supervisor's timers, its source grew
from 4,450 to about 4,900 lines.

Half of the campaign's seeds draw 8 of the values, over a range of 2.7 to 60 times. The only failure since then was the
missing vote rule in [restart-rule.md](restart-rule.md).
