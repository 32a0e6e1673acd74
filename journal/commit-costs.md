# What a committed byte costs

**Problem.** After [the link threads](link-threads.md), `euler` and `light_kernel` of the many-core suite still missed their goals, and `heat` idled for a third of its time with no known cause. This entry accounts
for the CPU time of a commit, and lists what was tried against each part. [commit-pipeline.md](commit-pipeline.md#targets) has the targets.

## The bound: no commits

An idle machine with 32 cores, 3 nodes of 10 workers over TCP, data in RAM. Median of 3 runs, with bit packing or no compression (a fixed price of 3 ns per stored byte). CPU times are of all nodes.

| | state, one copy as stored: MB | ms per step: every step committed, only the last | added CPU ms per step: user, kernel | ns per byte of state |
|---|---|---|---|---|
| `heat` | 134, 47 | 34.0, 9.7 | 268, 177 | 3.3 |
| `euler` | 277, 129 | 111.6, 67.1 | 704, 394 | 4.0 |
| `light_kernel` | 284, 284 | 190.7, 144.2 | 496, 762 | 4.4 |

So `euler` would just reach its goal of 68 ms if commits were free. The user times include the polling of idle workers.

## The parts

Nanoseconds per byte. *Alone* is the best time of a microbenchmark on data in the cache. *In `euler`* is from profiles of the shared machine at a load of 60 to 140, where the data comes from DRAM and each core shares
its units with another thread.

| part | times per stored byte | alone | in `euler`, before | after |
|---|---|---|---|---|
| authentication | 4 | 0.13 to 0.19, now 0.10 | 0.32 | 0.20 |
| `sendmsg`; half of it is the kernel clearing new pages (`init_on_alloc`) | 2 | 0.38 to 0.49 | 0.4 to 0.5 | the same |
| `recvmsg` | 2 | 0.33, now 0.27 | 0.3 | not separated |
| a replica's hash | 3 | 0.02 | 0.10 | 0.11 |
| staging of the writer's own copy | 1 | 0.02 | 0.30 | 0.21 |
| write to tmpfs; the first third of the steps gets new pages | 3 | 0.30 to 0.76 | 0.52 | the same |
| codec with its check, per byte of state | | packed: 0.31 to 0.51, now 0.31 to 0.38 | LZ4: 1.0 | packed: 0.54 |

The kernel's copies are 2.9 ns of each stored byte, against 1.3 ns for everything that Nudge does with it. A smaller stored size is the only remedy for those, and more compression costs more than it saves below about 12 ns per byte.

## Why `heat` idled

A timeline of the profile, in columns of 3 ms per kind of thread, showed workers that computed 3 steps in a burst and then slept for 50 to 100 ms. Meanwhile 3 to 4 of the 6 link threads and 4 of the 9 disk threads ran. So storage
was the limit, but none of its threads: the window was. It was half of a *compressed* step, or 3 messages of 2 MiB, and fell to 5 MiB at the start of each segment. A disk thread also answered only after a round of all queued writes, so
the window emptied and filled at once. The window is now half of the uncompressed step, which is what the memory bound allows for, up to 2 MiB per worker. In RAM a round has one batch.

| `heat`, ms per step, shared machine at a load of 60, 2 runs | |
|---|---|
| before | 64.6, 62.9 |
| rounds of one batch | 65.6, 56.4 |
| **and a window of 15 MB** | 43.2, 45.6 |
| and 5 link threads instead of 2 | 39.2, 47.0 |
| 5 link threads and groups of 1 MiB, with the old window | 43.9, 52.9 |

The report counts 16 to 21% of `heat` as *recovery*. The start lasted only about 50 ms, so the report presumably keeps that cause for a worker until its next job. Each initial patch took two jobs, of which
one did nothing. Without that one, admitting the patches took 24 and 32 ms instead of 53 and 163 (shared machine). Creating up to 32 per job took 18 ms instead of 20 and 33.

## Options

Times are ms per step of `heat` and `euler` on the idle machine, medians of 3, against 34.0 and 111.6. Runs differ by up to 10%, so only the bold figure is more than noise.

| option | result | verdict |
|---|---|---|
| Poly1305 instead of GMAC | 0.10 against 0.13 to 0.19 ns. OpenSSL 3.0 has AVX-512 code only for the former. With the next row undone too: 35.2, 109.3. | Chosen where both ends have measured it to be faster, since another processor or version can reverse that. |
| `SO_RCVLOWAT` on data links | One read per frame instead of 2.5, and 0.27 instead of 0.33 ns. | Chosen. |
| GMAC of Intel's IPsec library | 0.064 ns. | A dependency for x86 alone, for under 1% of the CPU time. |
| `vmsplice` and `splice` instead of `sendmsg` | 0.42 to 0.52 ns for pieces of 15 KB, against 0.38 to 0.49. 0.17 ns for pieces of 1 MiB. | Only batches in one piece would gain, and joining them is a copy. The bytes would also have to stay untouched until the peer has read them. |
| No `TCP_NOTSENT_LOWAT` on data links | 29.9 (28.5 to 34.4), and no gain in the microbenchmark. | Not established. |
| Differences out of place, with whole vectors across the ends of rows | 0.06 to 0.09 instead of 0.10 to 0.17 ns, with the same frames. | Chosen. Packing, unpacking and the sums take 0.06 to 0.10 each, and are bound by instructions. |
| The link's bandwidth counts in the price of a byte only while commits are awaited | The price was 7 to 30 ns where the CPU time is 4, so runs used LZ4 and Zstandard. `light_kernel` took 4,640 ms of user time for 17% fewer bytes, against 4,350. | Chosen for nodes with link threads. |
| No compression | **64.0** | The kernel's copies cost more than packing. |
| Link and disk threads at the workers' priority, without preemption | 35.8, 107.4 | No gain. |
| Groups and messages of 512 KiB | 32.6, 110.6 | No gain. |
| 100 MB more of held records | 33.3 | The waits only change their name. |
| A new segment for each step, so that files are reused sooner | 33.5, 107.1 | Within the noise, and it stores unchanged chunks again. |
| Several open segments per writer | Not built. | One disk thread per writer is busy for 30 to 45% of `heat`. On 28 workers, the 2 cores of each replica are the limit. |
