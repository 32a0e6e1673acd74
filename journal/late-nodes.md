# Late nodes

A phase ends with the node that stalls most in it. The health monitor of 3b5c6a5 judged each node alone, by its mean slowdown, and needed 4 to 7 s and an epoch.
On 499 machines it left the stalling ones in. [The manual](../docs/internals/degraded-nodes.md#late-nodes) describes the mechanism that selects them now.
