# Release 0.2 on separate machines

## Questions that one host cannot answer

1. **Do the many-core suite's gains hold across a network?** On one host, TCP costs a copy and no latency. 16 machines of 8 cores are
   the smallest cluster with more nodes than copies, several workers per node and four times the suite's cores. Goal: 2x on the light cases.
2. **Where does the time of the main job go at full size?** The tails grow with the number of machines, so this needs the largest cluster available.
3. **Does the release scale, and recover at full speed?** On the same cluster. Goals: 1.25x over d32fc89 in the geometric mean, at most 15% lost on
   `campaign`, and the former rate after two power losses and after the loss of a rack.
4. **What does it handle badly?** More data, more load and shorter steps on both clusters, with failures under that load.

Both clusters are virtual machines on shared hosts, whose traffic goes through tunnels on their own cores. Every step is committed, with `--pin --keep-last 2`. Times are milliseconds per step
with the cold start, as the median and range of 3 runs that alternated with those of the other build. Every digest of every run equalled the reference's, unless a row says otherwise.

## 16 machines of 8 cores

The light cases of the suite at about four times their size, with the data directories in RAM. The new build is 3b5c6a5b.

| case | steps | d32fc89 | new | speedup | tasks, new | idle, new | MB sent per node and step |
|---|---|---|---|---|---|---|---|
| `strong_scaled`, `--scale 128` | 40 | 279 (255 to 291) | 295 (264 to 326) | 0.95 | 32 | 81% | 19 |
| `light_kernel`, `--scale 128` | 8 | 2,066 (1,740 to 2,348) | 1,646 (1,442 to 1,884) | 1.26 | 151 | 83% | 163 |
| heat, 416^3 cells | 16 | 294 (275 to 343) | 282 (209 to 295) | 1.04 | 1.3 | 86% | 21 |
| refined Euler, 160^3 | 24 | 345 (336 to 393) | 341 (336 to 346) | 1.01 | 10 | 88% | 34 |
| `blob`, 32^2 root patches | 24 | 896 (751 to 912) | 331 (287 to 380) | 2.71 | 6.5 | 93% | 13 |
| `edge`, 2,048 root patches | 16 | 827 (750 to 916) | 622 (606 to 624) | 1.33 | 31 | 85% | 48 |

**The geometric mean is 1.29x, where the goal was 2x and one host gives 2.4x.** The suite's gains came from less CPU time and less lock time, and here the workers idle for over 80% with either build. What survives is
what removed messages or tasks: `blob` needs fewer solver iterations, and the kernels of `edge` take a third of their time. The last column is a third of the kernel's count of IP bytes, which sees each byte of a tunnel three
times; later runs that counted one interface agree with it.

The network sets the pace. With plain TCP from every machine to 4 others at once, a machine received 112 to 327 MB/s, with a median of 243, and that took 2 to 5 of its cores. A round trip took 1.2 to 7.7 ms when idle, and 10 to
87 ms under that load. [The traces](where-the-time-goes.md#refined-euler-on-16-machines-of-8-cores) show the rest. Single runs of the new build tried the obvious remedies:

| change | `strong_scaled` | Euler | reading |
|---|---|---|---|
| none, in 6 and 5 runs | 264 to 326 | 336 to 467 | |
| no `--pin`, so that no worker polls | 328 | 482 | Polling does not starve the tunnel. That was my first guess. |
| 6 workers; 4 workers | 302; 273 | | Half of the cores are as fast as all. |
| only the last step is committed | 210 | 271 | The copies cost a quarter. The halos alone leave it 7 and 27 times above its tasks. |
| `--policy barrier` | 324 | | |
| `--policy none` | 488 | 506 | Moving tiles pays, also for bytes: `light_kernel` takes 2,642. |

A second set of 16 machines had 127 to 386 MB/s. There, with 9f2d8bda, `strong_scaled` went from 207 (181 to 208) to 187 (181 to 237), and Euler, compiled for x86-64-v3, from 320 (314 to 355) to 284 (281 to 313).

**Failures with full links.** `light_kernel` commits 1.3 GB in each step. Two machines, one of them the first node, lost power 1 s apart at step 7 of 24. The next commit came after 4.2 s, and the following ones every 1.6 s, as fast as without
a fault, although repair ran too. This is one run.

These machines cannot show whether the gains hold on a supercomputer's network, which has 50 times the bandwidth per node and does not run on its cores.

## 499 machines of one core

1,000 were refused. Each has its own disk. The new build is 3b5c6a5b with the requests in traces, and abc7312f for Euler, which both builds compiled for x86-64-v3.

| workload | steps | d32fc89 | new | speedup | tasks | lost | idle |
|---|---|---|---|---|---|---|---|
| `campaign` | 32 | 1,279 (1,262 to 1,314) | 1,276 (1,276 to 1,304) | 1.00 | 981 | 24% | 10% |
| `drift` | 50 | 508 (493 to 511) | 532 (530 to 536) | 0.96 | 259 | 52% | 28% |
| `steal_storm` | 80 | 296 (285 to 299) | 291 (277 to 312) | 1.02 | 142 | 51% | 33% |
| `uniform` | 80 | 232 (202 to 235) | 222 (192 to 222) | 1.05 | 108 | 52% | 23% |
| `solver` | 8 | 1,655 (1,498 to 2,185) | 1,652 (1,618 to 1,809) | 1.00 | 698 | 58% | 47% |
| `nudge_flux_euler`, 400^3 cells in patches of 16^3 | 12 | 597 (464 to 614) | 616 (502 to 671) | 0.97 | 31 | 95% | 78% |

**The geometric mean is 1.00x, where the goal was 1.25x, and `campaign` loses 24%, where the goal was 15%.** Its two traced runs lost 20 and 21%. The work since d32fc89 was on nodes of many workers, and a node of one has no use for it.
[The table](where-the-time-goes.md) shows that the tunnels and the hypervisor alone take 11% of a core, and that the stalls of machines cost up to 4% more. `drift` was slower in all three pairs, by 4%, and [why is not known](#drift-on-64-machines). One run of `uniform` overlapped with a
copy of 25 MB to each machine. Euler's 12 steps are dominated by the cold start: 30 steps took 341 to 433 ms each.

### Failures

`campaign.toml` in 16 racks of 32 machines, with `--failure-domain RACK/HOST`, at 9f2d8bda. Single runs. *Lost* and *rate* compare the same steps with a run without faults; before the faults that ratio was 0.99 and 1.09.

| fault | longest commit gap | lost | rate afterwards | the survivors' share |
|---|---|---|---|---|
| 2 power losses 1 s apart, first the tree root | 2.2 s | 0.1 s | 0.99 over 20 steps | 1.00 |
| later in that run, a rack is cut off; the cut took 7.7 s to reach all machines | 8.3 s | 6.6 s | 0.88 over 18 steps | 0.93 |
| the rack of the tree root and all `--join` addresses is killed at once | 3.3 s | 2.7 s | 0.96 over 26 steps | 0.94 |
| later in that run, unplanned: the provider took 2 more machines away | 2.9 s | 2.2 s | | |

With d32fc89, two power losses on 499 machines had made the next 8 steps take 4.1 to 4.7 s instead of 1.1. That is gone. The rates include the repair of the lost copies.

### Hard cases

Variants of `campaign.toml`, at 9f2d8bda, but for the 61 ms, which are of the build above. Single runs. In each run of the last two columns, a rack of 32 was killed after 10 to 12 s, and 496 machines had started.

| case | per node and step | ms per step | tasks | with the rack | longest gap, against the usual |
|---|---|---|---|---|---|
| more data: patches of 96^2 cells, 10 steps | 28 MB of state; 14 GB in all | 2,759 | 887 | 2,891 | 3.9 s against 3.7 |
| more tasks: 750 root patches of 16^2 cells, 0.02 to 0.5 ms, 20 steps | 2,000 tasks; a million in all | 934 | 371 | 1,646 | **8.0 s, then 3.3**, against 1.5 |
| short steps: 4 patches of 8^2 cells, no flares, 600 steps | 8 tasks, and an awaited reduction | 61 | 4.4 | 44 | 1.5 s against 0.6 |
| `burst.toml`, 24 steps | | 1,141 | 658 | | |

The reference ran out of memory after 6 steps of the first case. Those 6 digests are right, and all 10 are equal in its two runs.

- **Many small patches recover slowly.** The rack held 32,000 patches, and the next two commits took 11 s. In that run 448 nodes warned that a link did not open, against 238 with `campaign`, and one node's output shows that it twice looked for the coordinator. Whether the new
  links or the number of records set the time was not separated.
- **Short steps are bound by the reduction.** The median machine finishes 25 ms after the last one of the step before, and the last 58 ms after. About 15 ms of that is the way up and down the tree.
- **Large patches leave the cores idle,** for 41% of the time. The run starts with a compact placement, whose busiest node was predicted to have 4 to 6 times the mean load after each regrid, and moving a patch of 295 KB costs about half as much as its tasks.
- **Broken tunnels.** For some minutes, the tunnels of about 7 machines did not answer many of their peers. The first two cases then took 4,586 and 1,455 ms a step, with gaps of up to 7.8 s, while the health monitor excluded those machines a few at a time. Both runs
  finished. Their digests were not saved, so they are unchecked.
- **Not covered:** more than 499 machines, more than 8 cores per machine, a fast network, an archive, and failures with d32fc89 on this cluster.

## The release candidate

Three changes followed the runs above: halos have link threads of their own (e4029eda), the forwarded tasks of a lost thief return to their owner (d8a22c32), and a stale join request is dropped (8e9aef31).
One host has neither the latency nor the silent failures that test them. The questions:

5. **On 16 machines of 8 cores, is the candidate at least as fast as 3b5c6a5b on the light cases,** and what is its ratio to d32fc89?
6. **On 64 machines of one core, does it recover at full speed** from two power losses and from the loss of a rack? That is the smallest round size above the 32 nodes at which the reduction tree changes.
7. **Is `drift` slower than with d32fc89 there, and why?**

The candidate is 28c50baa. The method is that of the sections above, on new machines, with these differences. The two clusters ran at the same time, and may have shared hosts. One node's machine also ran the client. On the 16 machines the candidate
was compiled without a unity build, and the two others with one. All 105 runs finished, and every digest equalled the reference's. The examples `blob` and `edge` have changed since d32fc89, so that build has its own reference for them, and the candidate's
serves 3b5c6a5b too.

### The light cases on 16 machines of 8 cores

3 runs of each build in rotating order. Euler has 8, because the candidate was slower than d32fc89 in each of the first 3.

| case | d32fc89 | 3b5c6a5b | candidate | speedup over d32fc89 | over 3b5c6a5b |
|---|---|---|---|---|---|
| `strong_scaled` | 211 (171 to 244) | 207 (183 to 256) | 233 (183 to 251) | 0.91 | 0.89 |
| `light_kernel` | 1,344 (1,327 to 1,690) | 1,269 (1,245 to 1,449) | 1,039 (1,027 to 1,430) | 1.29 | 1.22 |
| heat | 279 (261 to 345) | 243 (231 to 261) | 292 (149 to 304) | 0.95 | 0.83 |
| refined Euler | 311 (241 to 393) | 359 (238 to 550) | 348 (264 to 493) | 0.89 | 1.03 |
| `blob` | 943 (943 to 968) | 628 (318 to 666) | 384 (220 to 437) | 2.45 | 1.63 |
| `edge` | 588 (567 to 828) | 595 (558 to 657) | 598 (419 to 1,232) | 0.98 | 0.99 |
| geometric mean | | | | **1.16** | **1.07** |
| the same without `blob` | | | | 1.00 | 0.98 |

**The candidate is not slower than 3b5c6a5b beyond the noise, which is large:** the ranges overlap in every case, and runs of one build differ by up to a factor of 3. It won all three rounds of `light_kernel` and of `blob`, and no case was lost in all rounds.
A loss of 10% could not be seen here. The gain over d32fc89 is 1.16x, against 1.29x on the first set of machines and a goal of 2x.

- **Euler may be slower than at d32fc89.** The candidate lost 6 of the 8 rounds. Its workers waited 117 ms a step for halos instead of 81, and it stored 6% more bytes. 3b5c6a5b has similar figures, so the last three changes are not the cause, which is not known.
  The two earlier sets of machines gave speedups of 1.01 and 1.13.
- **Some machines had slow links.** The health monitor excluded one in 5 runs, of all three builds, and the same one in three of them. These include the candidate's worst runs of Euler, `blob` and `edge`, whose commit gap was 4.7 s.

**Two power losses 1 s apart,** the first node among them, at step 7 of 24 of `light_kernel`. One run. The next commit came after 4.1 s. A step took 1.28 s before, 1.95 s for 8 steps afterwards, and 1.32 s for the last 7. The earlier run showed no such slow
phase. The repair of the lost copies shares the full links, which would explain it, but the run was not traced.

### Failures on 64 machines of one core

`campaign.toml` for 50 steps, in 8 racks of 8. Single runs. The rates compare with the same steps of a run without faults, which took 1,175 ms a step and had a longest gap of 1.6 s. *Lost* covers steps 11 to 13, and *afterwards* the 37 that follow.

| fault, after step 10 or 11 | longest commit gap | lost | rate before | rate afterwards | the survivors' share |
|---|---|---|---|---|---|
| 2 power losses 1 s apart, in two racks, first the first node | 1.6 s | 0.1 s | 0.96 | 0.96 | 0.97 |
| the rack of the first node and all `--join` addresses is cut off | 3.7 s | 1.7 s | 0.95 | 0.85 | 0.875 |

**Both recover to within 3% of the survivors' share,** and all survivors exited with 0. The peers of a machine without power got resets, and the cut was silent.

### `drift` on 64 machines

50 steps, in alternating runs. A trial build kept radix 16 at every size, with the mirrors unchanged. It alternated with the unity build of the candidate.

| build | runs | ms per step | waiting for the reduction | runs in which no machine was excluded |
|---|---|---|---|---|
| d32fc89 | 8 | 412 (403 to 428) | 53 | 406 (403 to 423), 5 runs |
| 3b5c6a5b | 3 | 412 (395 to 414) | 51 | the same |
| candidate | 8 | 421 (400 to 437) | 59 | 406 (400 to 434), 5 runs |
| candidate, no unity build | 3 | 421 (413 to 434) | 61 | 413 and 434 |
| candidate with radix 16 | 8 | 405 (395 to 478) | 47 | 404 (395 to 412), 6 runs |

**No slowdown is established at this size.** The candidate's median is 2% higher, and its two builds lost 5 of their 8 pairs with d32fc89, by up to 7%. But the medians are equal without the runs in which the health monitor excluded a machine for a slow CPU. The processes' CPU time is
272 to 275 ms a step in all builds, so any difference is waiting, and the reports put it at the reduction. Radix 16 has a 4% lower median, but won only 4 of 8 pairs and lost 3. So radix 4 shows no gain on 64 machines, and remains a suspect for the 4% on 499, where radix 16
was not tried. The mirrors were not tested alone.

One traced run of each build took 465 ms with d32fc89 and 451 with the candidate, of which the workers waited 79 and 80 for the reduction. Both excluded two machines, one of them the client's, so they name no cause. `time_breakdown.py` needs
log entries that d32fc89 does not write, so only the reports could be compared.
