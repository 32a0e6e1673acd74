# Workers: priority, CPU time, the lock and the allocator

All figures are from a virtual machine with 32 AMD EPYC cores and Linux 7.3.

## Priority

**Problem.** On a 1-core node the event loop must interrupt a 20 ms task at once. But a worker also holds the node lock
for a few microseconds after each job. If it loses its core then, the loop stops until the worker runs again, and
heartbeats stop with it.

One core ran a spinning worker and a thread that woke every 0.1 to 1 ms. "Bursty" means that a tenth of its wake-ups
work for 1 ms. "Competitor" adds a busy thread of normal priority. One run of 1 s for each cell.

| worker | wake-up p99, bursty | worker's share with a competitor | worker's longest wait with a competitor |
|---|---|---|---|
| same priority | 3,329 us | 47% | 6 ms |
| nice 5, `SCHED_BATCH`, slices of 10 and 0.5 ms | 46 us (max 2,932) | 23% | 15 ms |
| **nice 10** | 51 us | 9% | 63 ms |
| nice 10, `SCHED_BATCH`, slices of 10 and 0.5 ms | 37 us | 9% | 43 ms |
| nice 19 | 32 us | 1.4% | 416 ms |
| `SCHED_IDLE` | 44 us | 0.3% | 1,004 ms |

`SCHED_IDLE` is the obvious choice and the wrong one: beside any other busy process, a worker with the lock would stop
the node for a second. I expected EEVDF to need short slices (`sched_setattr`) before it preempts, and wrote that first.
It gained nothing that matters over plain nice 10, so it was removed.

The same experiment showed that each timer wake-up costs the worker about 20 us. Wake-ups are also postponed until the
lock is released, since the woken loop would otherwise preempt the worker only to block on the lock.

## A task's CPU time

**Problem.** The thread CPU clock costs 680 ns a call and the monotonic clock 34 ns. Two calls per task would use nearly
the whole budget of 1.5 us.

| option | system calls per task | result |
|---|---|---|
| read the clock before and after | 2 | the baseline below |
| **extrapolate a reading that is under 50 us old** | about 1 | 92 ns per empty job, lock included |
| extrapolate for 2 ms unless `rseq` shows a preemption | about 0.1 | see below |

The third option points the thread's `rseq_cs` at an empty critical section, which the kernel clears when it preempts
the thread. In `perf` it cut the workers' kernel time on `uniform.toml` from 2.4% to 1.8% of task time, and the
distribution of task times looked the same as with exact readings. It was committed ("Read the thread CPU clock only
after a preemption") and then withdrawn. On a quiet machine, 24 pinned nodes, six alternating runs each:

| | wall time of 25 steps | migrations |
|---|---|---|
| two exact readings | 2.75 to 2.84 s | 1,282 to 2,632 |
| `rseq` | 2.78 to 2.81 s | 2,122 to 7,674, more in all six pairs |

No gain reached the throughput, and the policy moved more patches. My guess, not verified, is that extrapolation charges
interrupts and stolen time to single tasks, which the cost model takes for changes in cost. With the second option the
end of every task above 50 us is an exact reading.

Within a batch, a task whose wall time is within 10% of its estimate now skips the reading, as a preemption would have
shown. The batch's last task is always read exactly, so the sum stays exact.

Tasks of 10 us still paid a system call every 50 us. Now a reading is extrapolated for up to 500 us while no two calls are 50 us apart, since a
longer preemption would have shown.

## Polling the node lock

**Problem.** 3 nodes of 8 workers lost 44 to 54% on `uniform.toml`, and 24 nodes of 1 worker 15 to 17%. A worker that
finds the lock taken sleeps on a futex, and waking it costs more than the critical section.

| poll for | lost per 20 us job (`platform_benchmark`, 8 workers, busy host) | lost on `uniform.toml`, 3 x 8, `--policy none`, six runs |
|---|---|---|
| 0 | 8.5 us | 29.2 to 33.4% |
| 10 us | 1.4 us | not run |
| **50 us** | 1.2 us | 18.0 to 22.5% |

The last column is from a later commit, whose engine takes the lock less often. With one worker nothing polls, because
the holder may need the same core.

This does not close the gap to 24 x 1, which lost 12 to 13% in the same runs. Workers held the lock for 11 us per
compute task, which is 44% utilization at 8 workers with 0.2 ms tasks, and every long callback of the loop stops all
of them. The rest has to come from shorter critical sections.

## A reserve instead of waiting

[Batches](task-overhead.md) cut the loss of 3 x 8 from 22 to 15%, but about 11 us per task were neither CPU time nor
idle time. Timing every hold of the lock, on one node for 3.5 s, showed why:

| holder | under 0.1 ms | 0.1 to 0.5 ms | 0.5 to 2 ms | longer |
|---|---|---|---|---|
| event loop | 20 ms in 2,476 holds | 18 ms in 65 | 69 ms in 65 | 36 ms in 10 |
| workers | 495 ms in 31,602 | 12 ms in 67 | 24 ms in 25 | 19 ms in 3 |

The workers' own holds are now 4 us per task, and polling covers them. The long holds are 4% of the time, and each stops
every worker that finishes a batch meanwhile: they slept for 1,002 ms in all. The loop's surveys and storage callbacks
walk 2,048 patches, and a worker can be preempted with the lock.

Shortening each callback would have to be repeated for every new one. Instead a worker takes its next batch early, and
runs it when the lock is busy. Sleep fell to 588 ms, and the loss by 1.6 to 4.2 points in three pairs of runs. The price
is that urgent work can wait 2 ms longer, so there is a reserve only with several workers, short tasks and a long queue.

Binding each worker to one core, not only the process to its cores, gave the same loss in two pairs and 2.2 points less
in a third. A run made 1,600 to 1,800 migrations with it, and between 360 and 6,900 without.

## The allocator

glibc is told to keep freed memory (`mallopt`: no `mmap` below 32 MiB, no trim below 256 MiB). `strace` then counted
under one `munmap` or `madvise` per node and step on `uniform.toml`, start-up included. The settings were not measured
against the defaults. `malloc` and `free` were 1.4% of task time there, so other allocators were preloaded. Lost time,
six runs each:

| | 24 x 1 | 3 x 8, `--policy none` | peak memory, 24 x 1 |
|---|---|---|---|
| **glibc** | 12.1 to 13.1% | 18.0 to 22.5% | 44 to 48 MiB |
| tcmalloc | 11.6 to 14.1% | 18.2 to 23.9% | 58 to 61 MiB |
| mimalloc | 12.0 to 14.6% | 22.4 to 23.9% | 46 to 53 MiB |

Both spend less time in the allocator (0.7 to 1.1%), but neither is faster overall. jemalloc was no better in two runs
on 6 nodes. A library that replaces `malloc` in the user's program needs a clear gain, so glibc stays.
