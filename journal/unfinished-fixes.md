# Unfinished fixes

These commits are in the history of main, but their changes are not in its tree.

| commit | subject | state |
|---|---|---|
| d7f2f46 | Count, scrub and repair commit files | It builds. An earlier version passed 11 of 12 reproductions. Two of its drain tests hang, for an unknown cause. |

## New finds

- A model tester of the core: `PatchState::prepare_write` replaces a buffer only while storage shares it. So in `finish_stage`, a span
  from `read_block` aliases a later `write_block` under `reference`, and is stale under `run`. Digests differed in 4 of 4 runs.
- The same tester: with `-march=native`, stored NaNs differed from `reference`, but that case passes with the fix of mesh-3.
- A model tester of the operator's tools: a rebooted host resets the I/O connection of `srun`, which then kills every node (4 of 4).
- The same tester: if the host of the batch script fails, nothing requeues the job (2 of 2).
- A model tester of the clients: 48 concurrent exports of 64 MiB took a node to over 900 MiB (3 of 3).
  A failed export to a symlink under `/dev/shm` empties the former export (4 of 4).
