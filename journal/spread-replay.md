# Spread the replay of a lost node

**Problem.** A lost node's tiles went to the 2 holders of its records. Loans spread heavy tasks further, but light tasks are not lent, so the
cluster waited for 2 nodes to repeat every step since the last commit. A trace of one replayed step showed all of it on 2 of 31 nodes.

**Design.** `plan_recovery` is a pure function. It sorts the lost patches of all lost nodes by id, and cuts them into one run per *heir*, in
proportion to the heirs' workers. One list for all lost nodes means that nobody inherits twice when a rack is lost. The messages did not
change, since a `RerunOrder` already separated holder and owner.

All figures are simulated (`fast` network, one seed). A node loses power after 90% of a commit interval. The stall is the run's added time
after the eviction, over the time of the lost steps. It includes the permanent loss of that node's share of the remaining steps. The light
kernel has 32 patches of 0.8 ms and 160 KB per node.

| kernel, nodes, interval | before | heirs with a share of 16 messages | of 4 messages (chosen) | all nodes, no overhead |
|---|---|---|---|---|
| light, 32, 50 | 97% | 17% (21 heirs) | 11.0% (30) | 3.2% |
| light, 16, 256 | 96% | not run | 16% (15) | 6.7% |
| `campaign`, 32, 50 | 8.4% | not run | 5.4% | 3.2% |

The remaining gap of the light kernel is granularity. 32 patches on 31 heirs leave one heir with 2, which is 6.3%, and its neighbors wait for
it in every step. Its messages add 1.5%: a replayed step takes 2.2 ms against 1.7 ms of tasks. That heir also has 34 patches instead of 32
for the last 15 steps, which the measurement counts as 2%. Orders, reads and transfers take 14 ms, or 1%.

## Decisions

- **Spread even if only one step is lost.** The plan kept the holders below 2 lost steps, to save the transfer. But they then have 1.5 times
  the load until a survey moves the same patches anyway.
- **Fewer heirs for tiny work.** Every heir gains new peers for good. So its share must be worth 4 messages, by the task time in the last commit.
- **Count patches, not bytes.** States in memory report no size, and `apply_memory_budgets` corrects for large patches afterwards.
- **Tiles without records.** Before the first commit, and for tiles that the lost node was to get in a later step, all went to one member. The
  initial patches now stand for them.
- **`--policy none` keeps the holders.** It promises to move no patch, and two tests that count moves and bytes under it failed.
- **The holder still reads.** Letting each heir fetch its records would move the decoding off the 2 holders, but not the bytes. It can save at
  most the 1% above, so it is not built. The survivors' resends did not limit the replay either.

## Several failures

Simulated with the light kernel, against d32fc89. The added time excludes the detection, about 1.6 s for each epoch.

| case | d32fc89 | now |
|---|---|---|
| 32 nodes, 2 lost at once after 45 steps of 50 (1.29 s) | 1.25 s, or 97% | 0.25 s, or 19% |
| 17 nodes, 2 lost 2.2 s apart before the first commit | 3.7 s | 1.1 s |

With 2 lost nodes, 4 of the 30 heirs get 3 patches, which alone is 9%.

The second row probably explains the replay of 156 s in `id-lookup.md`, in which one node was busy and 14 were idle. That run had not committed yet, so no
record named a holder, and all tiles of a lost node went to a single member. That run itself was not repeated.

## Halos that waited for the next task

The critical path of a traced replay showed that the explanation above was incomplete. Each hop between two heirs took 1.1 ms, of which 0.85 ms was the sender's *next* task. A node sends its batches when it begins a
new stage, but an heir's newest stage is that of its own patches, 45 steps ahead. So its halos left only when it ran out of work. Now replayed visits count toward a flush, against the number of replayed patches.

| change, simulated | 1 lost node | 2 lost nodes |
|---|---|---|
| before | 11.4% | 22.0% |
| heirs counted in whole patches (31 instead of 30), and a flush after replayed compute visits | 11.2% | 19.2% |
| ending a visit before a replayed task if it holds halos | no change: tasks of 0.8 ms are queued, and not run in visits. Removed. | |
| a flush after the short visits of a replay too | 10.5% | 16.8% |
| the same with 64 patches per node, as in `light_kernel.toml` | 8.9% (9.6% before) | |

With one loss, the heir of 2 patches now computes without a gap. Of the 134 ms, its tasks take 76 ms, its messages 16 ms, and the first records 7 ms. Its 34 patches in the remaining 15 steps add about 27 ms,
which is no stall. Without that the figure is 8.3%. Two losses leave 4 heirs with 3 patches, which is 9.4% by itself, and 3% more for the remaining steps.

## Slow nodes, measured again

Simulated, one seed: 499 nodes of `campaign.toml` with patches of 512 bytes, and 6 of them with `busy-core,5` from 3 s on. Steps 13 to 28 took 16.79 s, against
16.57 s without the fault. That is 98.7% of the rate, with one epoch for all six.
