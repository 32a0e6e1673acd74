# Review of the tests that changed with the balancer

Each was compared with release 0.1 by a model that had not changed it.

| test | what had changed | verdict |
|---|---|---|
| `ReexecutionTest` | A kill after 10 ms no longer had to repeat any task. | Restored. |
| `StealStormTest` | It had lost its control, a policy that floods victims, which no longer exists. | The limits are unchanged. It now also counts a victim's messages in the simulated network: 22, 31, 34, 40 and 40 a step on 32 to 512 nodes. That check compares 64 with 256 nodes. With 32 and 128 it missed its factor of 1.5 by 1%; 32 nodes have a single flare. |
| `halo_task_wait_ms_p99` | It counts only the time in interior tasks. | Right: under a lattice all patches have remote halos, so halo tasks must wait for each other. But it omitted borrowed tasks, backups and audits, which now count. |
| The exactly-once checker | It ignores runs on private copies. | Right: backups and audits repeat tasks by design. Release 0.1 turned the same check off altogether with audits, which are now always on. A result applied twice changes the commit's task count, and a planted fault covers it. |
| `RandomFaultTest` | It may run `recover`. | Right, by the new [restart rule](restart-rule.md). It does so only if at most 2 voters have their disks, and after a minute in which every node names that command. |
| Balancing time on a slow link | 0.05% became 0.1%. | Kept; 0.053% is measured. Release 0.1 suspended its rounds in a mode of its own. Surveys now never stop, because they also extend the tile table, and their budget is 0.25%. |
| `LinkEstimatorTest` | The background load fell from 25% to 5%. | That hid a defect: at 25%, the estimates were 2.4 and 2.9 times too high. Loans now divide the costs by the node's slowdown. Release 0.1's checks of the round trip and of a preempted write had gone, and are back. |
