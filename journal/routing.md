# Routing messages to patches that move, spawn and retire

**Problem.** A sender knows a patch id. The patch may have been stolen a moment ago, may not exist yet because its parent
is still a step behind, or may have retired and been spawned again elsewhere. With a regrid every 2 steps and steals in
every step, all of these are routine, so none may cost a timeout. These options were compared by reasoning.

| option | why not, or why |
|---|---|
| Guess from the nearest known id, and pull after a timeout | If the parent migrates in the step before it spawns, the guess leaves the message on the wrong node: a timeout in most regrids. |
| The application names the predecessor of each destination | Exact, but a coarsened patch must reach neighbours of its former siblings, which it never talked to, and every user's mesh would have to get that right. |
| **Last seen location, forwarding, and a home per id range** | Chosen. Exact without timers. A birth costs one batched registration, usually with the node itself. |

Loops are prevented by versions: a location is (step, move count), a message remembers the newest one it followed, and a
node forwards only along a newer one. A node that is named by a newer location than it knows waits for the patch, which
must be in transit, because only locations of committed steps are ever forgotten.

A patch needs several locations at once. During recovery a re-run holds step t while a survivor holds step t+1, so the
table keeps one entry per step. Merging consecutive entries for the same node looked harmless, but a node that re-runs
steps t and t+2 around a survivor's t+1 then loses the entry for t+2. Only second-hand locations are merged.

One-way traffic never teaches the sender a location, so it keeps going through the home. That costs a hop only when the
destination is away from its home, and saves an update message per forwarded halo: 100 us on the slow network.
