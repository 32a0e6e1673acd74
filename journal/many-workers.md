# Nodes with many workers on a slow network

**Problem.** On 4 machines of 8 cores, `campaign.toml` lost 26.4% in 16 steps, of which 15.7 points were idle. An earlier
commit had lost 17.8% in 24 steps, so a regression was suspected.

## Finding it

Only the run's report remained. Its median commit gap, 1.21 s, was about the busy time of a step, and the longest gap was
2.37 s; under `barrier` they were 1.44 and 1.82 s. So most steps had little idle time, and a few events had all of it.
Traces of the same run in the simulator (`--nodes 4 --workers 8 --scale 32 --network slow`) showed three:

| event | simulated cost | remedy |
|---|---|---|
| The last commit, which no computation overlaps. A node sends 52 MB. | 1 s, or 4.7 points of 16 steps | None. It is paid once per invocation. |
| A migration of more than 2 MiB went in the bulk lane, behind up to 12 MiB of replicas. A node of 1 worker rarely migrates that much at once. | 0.6 s in step 2, with `--speed-ratio 2` | A lane of its own, and parts of 256 KiB, so the thief starts on the first. |
| A node with more than 32 MiB of records sent them early, in the last part of its step. The mean is 26 MB. | We attribute two steps with 120 and 175 ms of idle time to it. | The limit is per worker. |

The burst limiter was a wrong guess: it ends after 8 MB, within a link's first 0.1 s.

## Result

The changes were made together. Simulated lost time in %, 16 steps:

| | before | after |
|---|---|---|
| the traced run, with `--speed-ratio 2` | 26.0 | 24.3 |
| four other seeds, `--speed-ratio 1.3` | 23.2 to 23.9 | 23.1 to 23.6 |
| four other seeds, `--speed-ratio 2` | 23.3 to 24.2 | 23.1 to 23.9 |
| 4 nodes of 48 workers, `fast`, 12 steps | 9.9 | 9.0 |

So the stall is rare on `campaign.toml`, and the mean hardly changes. The lane alone matters more under a flare that jumps in
every step: 3 nodes of 8 workers on `medium` then lose 19.0 to 21.5% with it, and 23.0 to 23.9% without (3 seeds).

On 4 real machines, two runs of 40 steps then lost 14.6
and 13.0%, with 4.4 and 3.2 points idle, and `barrier` lost 23.3 and 23.7%. Those were other machines and more steps than the
first run, and `barrier` gained 9 points too, so they do not separate the gain of these changes.

## Limits

- Storage was congested above 256 MiB of uncommitted records per node, which 96 workers exceed in one step. With a limit per
  worker, 3 such nodes on `fast` lose 41% instead of 51% (simulated, 10 steps). The rest is the node's one link, disk and event loop,
  which then move 0.6 GB out and 0.9 GB to the disk per second of work. Several nodes per machine have an event loop each.
- With 25 tasks per core and steps of 0.17 s, the same machines lose 30 to 33%, and `barrier` 35%. The simulator gives 29
  to 31%, with or without defragmentation. A round and its migration take a large part of such a step.
