# The simulated operator ran `recover` on a disk of a former generation

**Found by** the fault campaign, with seed 252: repair did not finish, because all nodes stayed paused.

**Cause.** A fault of the simulator. Its operator picks any node with a log. This one was a backup from before the last resume, whose mark the nodes
ignore by design. Their reason named the right node.

**Fix.** The operator still marks that node, checks after 35 s that all nodes still ask for `recover`, and then marks a node of the latest generation.

**Test.** Seed 252 is among the seeds of `make test`.
