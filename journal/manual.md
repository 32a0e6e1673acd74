# The structure of the manual

**Problem.** The manual had 52,000 words in 31 pages of one directory. Models that ported programs from it alone found
its tables and complete examples correct, but its prose too compressed: it stated rules without their purpose, mixed
contracts with tuning constants, named commits that a user cannot act on, and never defined epoch, generation,
incarnation or invocation. Known issues filled half of the README. A review also found two false statements, on what
runs under the node lock and on the backpressure limit.

| option | verdict |
|---|---|
| Only move the pages into directories | Rejected: the sentences were the problem. |
| Expand every sentence | Rejected: the manual would have grown by about half, mostly in details of the protocols. |
| Separate pages by reader, and shorten the internals | Chosen. |

A guide or an operations page says what to do and why. A reference page states contracts and formats. An internals page
explains a mechanism, and leaves most of its constants to the source. Waiting times that help to read a log are on one
page, which says that they are no contract. Tables that readers had found useful were kept as they were. The figures
that were measured only on release 0.1 moved to [its journal entry](release-0.1-figures.md).

The tutorial's commands were run as written, the campaign under a private Slurm with four hosts. That corrected one
wrong guess: the job's output does not show the nodes' addresses, so the Slurm page gets the live status through
`srun --overlap`.
