# The baseline

## The release against the baseline

The first commit that did the main job is c1e3539. It alternated with b39bc1e (`nudge` below) on 24 pinned cores. Median and
range of 3 runs, with every digest checked:

| workload | steps | contender | steps per hour | lost, % |
|---|---|---|---|---|
| campaign | 20 | nudge | 3,813 (3,787 to 3,831) | 3.0 (3.0 to 3.4) |
| campaign | 20 | c1e3539 | 3,730 (3,700 to 3,816) | 4.7 (3.5 to 5.1) |
| drift | 40 | nudge | 13,505 (13,176 to 13,576) | 8.0 (7.4 to 8.4) |
| drift | 40 | c1e3539 | 12,685 (12,249 to 12,861) | 13.3 (12.0 to 15.2) |
| steal_storm | 60 | nudge | 24,762 (24,326 to 24,834) | 9.1 (8.7 to 10.1) |
| steal_storm | 60 | c1e3539 | 22,859 (22,428 to 23,301) | 15.7 (14.2 to 16.6) |
| interior_backlog | 5 | nudge | 1,231 (1,215 to 1,235) | 2.1 (1.9 to 2.6) |
| interior_backlog | 5 | c1e3539 | 1,226 (1,214 to 1,229) | 2.4 (2.2 to 2.8) |
| uniform | 100 | nudge | 33,361 (32,593 to 33,572) | 10.0 (9.1 to 11.7) |
| uniform | 100 | c1e3539 | 31,027 (30,045 to 31,263) | 15.5 (14.5 to 17.3) |
| heavy_patch | 60 | nudge | 6,069 (5,586 to 7,795) | 69.3 (60.6 to 71.9) |
| heavy_patch | 60 | c1e3539 | 5,800 (4,620 to 6,734) | 70.6 (65.9 to 76.7) |

Steps per hour rose by 6% on drift, 8% on steal_storm and 8% on uniform, all beyond the ranges. On campaign (2%),
interior_backlog and heavy_patch the ranges overlap. Task CPU time agrees within 1%, except on uniform (1 to 2% less).

Against the table below, `nudge` loses 0.9 points more on drift and 0.6 more on steal_storm. That machine was quieter: the
baseline lost 2 points less on it. The rerouting layer also [costs up to half a point](transport.md#the-cost-of-sequence-numbers).

## Short runs of the release

bdd287b differs from b39bc1e only in how faults are handled. It alternated with the baseline on 24 pinned cores of the development machine,
which was otherwise idle. These runs are short, so the start and the last commit weigh more than above. Median and range of 3 runs, lost percent:

| workload | steps | bdd287b | c1e3539 |
|---|---|---|---|
| campaign | 6 | 7.2 (7.0 to 7.4) | 6.8 (6.4 to 6.8) |
| drift | 12 | 12.9 (12.5 to 13.8) | 15.8 (14.3 to 17.4) |
| steal_storm | 20 | 13.9 (12.9 to 15.2) | 17.1 (16.6 to 17.3) |
| interior_backlog | 2 | 4.7 (4.6 to 4.7) | 3.7 (3.6 to 3.7) |
| uniform | 40 | 13.0 (12.7 to 13.2) | 18.8 (18.2 to 18.9) |
| heavy_patch | 8 | 84.8 (84.2 to 84.8) | 87.3 (86.5 to 87.4) |

In runs this short, campaign and interior_backlog lose 0.4 and 1 point more than the baseline, at the same steps per hour within 1%. The cause was not examined.

## Commit 8c9d383

The baseline alternated with 8c9d383 (`nudge` below) on 24 pinned cores, through
`benchmarks/compare.py --contenders nudge,baseline --baseline-program`. Median and range of 3 runs:

| workload | steps | contender | steps per hour | lost, % |
|---|---|---|---|---|
| campaign | 20 | nudge | 3,830 (3,785 to 3,846) | 2.9 (2.7 to 3.3) |
| campaign | 20 | c1e3539 | 3,789 (3,755 to 3,811) | 3.7 (3.5 to 4.2) |
| drift | 40 | nudge | 13,650 (13,642 to 13,674) | 7.1 (6.9 to 7.3) |
| drift | 40 | c1e3539 | 12,991 (12,921 to 13,019) | 11.3 (11.2 to 11.7) |
| steal_storm | 60 | nudge | 24,976 (24,878 to 25,059) | 8.5 (8.3 to 8.7) |
| steal_storm | 60 | c1e3539 | 23,448 (23,429 to 23,474) | 13.8 (13.7 to 13.9) |
| interior_backlog | 5 | nudge | 1,233 (1,225 to 1,234) | 2.0 (1.9 to 2.2) |
| interior_backlog | 5 | c1e3539 | 1,227 (1,225 to 1,228) | 2.2 (2.1 to 2.3) |
| uniform | 100 | nudge | 32,909 (31,801 to 32,913) | 11.6 (10.9 to 14.5) |
| uniform | 100 | c1e3539 | 30,217 (29,754 to 30,771) | 17.7 (16.4 to 18.2) |
| heavy_patch | 60 | nudge | 7,087 (6,357 to 9,010) | 64.2 (54.7 to 67.9) |
| heavy_patch | 60 | c1e3539 | 6,696 (5,785 to 7,844) | 66.1 (60.4 to 70.8) |

Steps per hour rose by 5% on drift, 7% on steal_storm and 9% on uniform, all beyond the ranges. On campaign (1%),
interior_backlog and heavy_patch the ranges overlap. The heavy_patch runs became slower one after another for both
commits. Task CPU time agrees within 0.5%, except on uniform (234 against 238 s), so the cost loop is the same in both.

## Earlier comparisons

The baseline also alternated with earlier commits (`nudge` below) on 24 pinned cores,
through `benchmarks/compare.py --bin-dir`. The machine is that of [performance.md](../docs/reference/performance.md). Rows with 3
runs compare it with 5786061, and rows with 2 runs with ec6e045. Median and range:

| workload | steps | runs | contender | steps per hour | lost, % |
|---|---|---|---|---|---|
| campaign | 20 | 3 | nudge | 3,511 (3,481 to 3,511) | 3.8 (3.8 to 4.0) |
| campaign | 20 | 3 | c1e3539 | 3,754 (3,739 to 3,770) | 4.2 (4.1 to 4.5) |
| drift | 40 | 3 | nudge | 12,069 (11,980 to 12,105) | 10.5 (10.2 to 11.0) |
| drift | 40 | 3 | c1e3539 | 12,532 (12,396 to 12,601) | 13.3 (13.3 to 14.3) |
| steal_storm | 40 | 3 | nudge | 22,454 (22,354 to 22,597) | 10.6 (10.4 to 11.1) |
| steal_storm | 40 | 3 | c1e3539 | 22,871 (22,830 to 22,907) | 15.7 (15.3 to 15.8) |
| campaign | 8 | 2 | nudge | 4,301 (4,262 to 4,340) | 5.1 (4.5 to 5.7) |
| campaign | 8 | 2 | c1e3539 | 4,235 (4,160 to 4,310) | 6.2 (5.0 to 7.3) |
| drift | 12 | 2 | nudge | 12,610 (12,348 to 12,872) | 12.6 (11.2 to 14.0) |
| drift | 12 | 2 | c1e3539 | 12,253 (11,904 to 12,601) | 14.9 (13.1 to 16.7) |
| steal_storm | 20 | 2 | nudge | 23,973 (23,698 to 24,247) | 11.9 (11.2 to 12.5) |
| steal_storm | 20 | 2 | c1e3539 | 22,729 (22,445 to 23,013) | 16.2 (15.4 to 16.9) |
| interior_backlog | 2 | 2 | nudge | 1,177 (1,174 to 1,180) | 4.0 (3.9 to 4.0) |
| interior_backlog | 2 | 2 | c1e3539 | 1,184 (1,178 to 1,191) | 3.4 (3.3 to 3.5) |
| uniform | 40 | 2 | nudge | 30,560 (30,320 to 30,799) | 15.5 (15.0 to 15.9) |
| uniform | 40 | 2 | c1e3539 | 30,127 (29,067 to 31,188) | 17.0 (14.3 to 19.8) |
| heavy_patch | 24 | 2 | nudge | 3,508 (3,123 to 3,893) | 82.2 (80.3 to 84.1) |
| heavy_patch | 24 | 2 | c1e3539 | 3,074 (2,961 to 3,187) | 84.3 (83.7 to 84.9) |

In ec6e045, only steal_storm gains throughput beyond the range, by 5%; drift loses about 3 points less. interior_backlog loses 0.6
points more than at the baseline. The other differences are within the ranges.

## A slowdown that lost time did not show

5786061 lost less time than the baseline and yet made fewer steps per hour. Its `task_cpu_s` on drift was 255 to 258 s,
against 238 to 239 s for the baseline and 236 to 237 s for the MPI peer, with the same cost loop in all three. We guessed
that the loop's address was the cause, and compiled it with `-falign-loops=64`. After that, 12 steps took 71.5 and 72.2 s
of task time, against 71.5 and 72.5 s for the baseline. Other commits lie between the two builds, and the slow loop's
address was not inspected. Slower tasks make lost time look better, so compare `task_cpu_s` too.

## The profile

No symbol of the runtime exceeds 1.2% of core time, and no change came of the profile. Zero-filling is 0.1% on drift and
hashing 0.2%. The largest items are TCP, frame authentication and the copy before `O_DIRECT` writes; the last two are
untried candidates for a faster GHASH and for aligned receive buffers.

## The cost of later checks

The checks that were added between 48feb99 and 9f15902 cost no measurable speed on three workloads. These are steps per hour of
`nudge run --nodes 24 --pin --keep-last 2` on an idle virtual machine of 32 cores,
as the median and range of 3 alternating runs. The last digests are equal.

| workload | steps | 48feb99 | 9f15902 |
|---|---|---|---|
| `campaign` | 12 | 3,946 (3,943 to 3,948) | 3,941 (3,917 to 3,942) |
| `drift` | 20 | 12,931 (12,898 to 13,034) | 13,018 (12,795 to 13,052) |
| `uniform` | 100 | 32,922 (32,393 to 33,006) | 33,087 (32,531 to 33,150) |
