# Finding writes to inputs

**Problem.** A Fortran routine applied a floor to a field that its kernel only read. The block kept its old hash, the next
segment stored the new bytes under it, and replicas acknowledged them unread. With `--keep-last 2`, no readable step was
left, and the exit code was 0. Two things were needed: never acknowledge such a step, and name the kernel.

## Safety: replicas verify

Each replica checks the chunk hashes and record hashes of a batch. The writer's own replica does so after its write, since
its batch shares memory with running tasks. After a refusal the writer hashes its records: if they have changed, the run
fails; otherwise the replica is treated like a failing disk.

## Attribution

| option | result |
|---|---|
| `mprotect` | Not built. Exact, but needs page-aligned blocks and system calls around tasks of 20 us, whose fields have 2 KiB. |
| Hash all inputs around each task | Not built. The stencil workloads read a 64 MiB payload in tasks of a few milliseconds. |
| Verify only at the end of the step | Not built. It misses fields that are replaced within the step, and cannot name the task. |
| **Copy and compare small inputs, sample large ones, and hash stored chunks again after the stage** | Chosen. |

The copy has a second use: the changed bytes are restored, so the record of the previous step, which shares them, still commits.
The Fortran case fails in step 20 with step 19 saved, in 3 of 3 runs.

## Cost

A loop over 256 patches calls `build_stage`, one task and `finish_stage`, without the engine; g++ -O2, thread CPU time on a
busy 32-core AMD EPYC virtual machine, variants alternated three times. The task sums inputs that never change, which is the worst case:
one addition per value, and every chunk has a hash to verify. It declares 4 sends and a contribution. Microseconds per task:

| inputs | no checks | sample of 8 KiB | **sample of 2 KiB** | the same without hashing |
|---|---|---|---|---|
| none | 0.16, 0.16, 0.26 | 0.51, 0.46, 0.38 | 0.50, 0.27, 0.29 | 0.38, 0.28, 0.26 |
| 2 x 2 KiB | 2.1, 2.1, 2.3 | 2.8, 2.6, 2.5 | 2.7, 2.4, 2.3 | 2.4, 2.3, 2.2 |
| 2 x 8 KiB | 7.8, 7.4, 7.5 | 10.7, 10.8, 8.8 | 9.6, 9.1, 8.3 | 9.2, 8.3, 7.9 |
| 2 x 32 KiB | 30, 28, 28 | 41, 37, 40 | 37, 34, 33 | 35, 32, 30 |
| 1 MiB | 477, 453, 438 | 501, 458, 475 | 482, 471, 463 | 461, 458, 441 |

The last three variants run the same code in the first three rows, which shows the noise. The first version sampled 16 slices of
512 bytes. A routine that clamps a field is as likely to hit 16 short slices, so they now have 128 bytes.

In a whole run (`perf`, an -O1 build, one run of `uniform.toml --cost-scale 0.1` on 3 nodes, 52 us of process CPU per task of 29 us):

| part | share of process CPU | us per task |
|---|---|---|
| verification by 3 replicas | 1.95% | 1.0 |
| copying and comparing inputs | 1.85% | 1.0 |
| tags, rounds and the step summary | 0.47% | 0.24 |
| floating-point mode | 0.12% | 0.06 |

On `large_state.toml`, which stores 2 MiB per patch and step, the replicas' verification took 0.5%. It runs under the node lock.

## Halos

With real kernels, copying and comparing took 11 to 16% of 3D heat under `reference`: each of its six halos has at most 8 KiB,
so all were compared whole. No record shares a message, so the guard now compares one moving slice of 128 bytes of each.
`--check` still compares every byte. In a 3-node run with 16^3 patches, `memmove` and `memcmp` together fell from 10.1% of the
samples to 4.7% (one profile each, on a busy host).
