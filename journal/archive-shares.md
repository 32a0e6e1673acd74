# One reader per archived part

**Problem.** Each member listed the archived records of a range of ids. Under a lattice every part has ids of every range, so each node read the metadata of all parts: an
estimated 14 million opens for a resume of 2,000 nodes. It also did so after every failure, although two disks had the records.

| option | assessment |
|---|---|
| Part i goes to member i mod N. | Not built. An archive of 3 nodes would have 3 readers on 100, and they would own all patches at first. |
| Ranges for compact archives, parts for the others. | Not built: two mechanisms, and the same problem. |
| **Equal shares of the records, in the order of the parts.** | Chosen. The manifest has each batch's record count. Two readers of one batch divide it by index. |

Shares of a compact archive are still ranges of ids, now with equal patch counts. Under a lattice a reader usually is not the owner, so most records cross the network once.

The root asks for the shares in a second round, and only if tokens are missing. It cannot see the patches that owners hold, so each member reports their token sum. A state on its way
between two members may count as missing, which only costs that round.

| opens of parts per node, 48 real nodes, single runs | before | after |
|---|---|---|
| resume with empty disks | 80 | 5.2 |
| one node is killed | 48 | 1.0 |

The one open after a failure was not traced. It is probably the archive's audit in the new epoch.

A record that is corrupt on all disks used to be found in the archive by chance, if the holder's listing had covered its part. It is now searched there last.

Every node still reads the whole manifest, which has 40 bytes per 2 MiB of records. `--from` still lists by ranges of ids: 8 nodes opened each of 8 parts. Its nodes can
have different sources, such as one data directory each and the archive on some hosts only. Shares by parts are complete only if all nodes use them, so they need an agreement on the source first.
That is [a known issue](../README.md#delays-evictions-and-pauses).
