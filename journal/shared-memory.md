# Shared memory between the nodes of one host

**Problem.** A profile of real kernels under `run` had 15% of the time in Unix sockets. The kernel allocates pages for each
write, and copies every byte twice.

| option | copies | verdict |
|---|---|---|
| A ring buffer as the byte stream, with the socket for wake-ups | 2 | Rejected on paper: it needs its own flow control, wake-up protocol and close. |
| Allocate all blocks in shared memory, and pass references | 0 | Rejected on paper: reference counts must survive a crash, and one node's stray write could reach all three copies. |
| The sender copies a message into an arena of the link, and the frame carries its offset (chosen) | 1 | Order, wake-ups, close and failure detection stay with the socket. |

Why it is safe: the copy is complete before the offset is sent, and the sender reuses a block only after the receiver has
cleared its flag. A dead sender's pages stay mapped in the receiver. A paused or dead receiver only lets the arena fill, and
then messages take the socket, with its usual back pressure. A new connection has a new arena.

**Result.** `nudge_flux_euler` with 96^3 cells in patches of 16^3, on 4 nodes, alternating, with equal digests. The machine was
overloaded, so its wall times mean nothing, and the gain in steps per hour has not been measured.

| case | | CPU seconds outside tasks | peak RSS, MiB |
|---|---|---|---|
| 30 steps, each committed | sockets | 13.2, 11.6, 12.6 | 148 to 160 |
| | shared memory | 11.2, 9.7, 10.2 | 187 to 197 |
| 100 steps, one commit, before retained messages were bounded | sockets | 16.7, 16.5, 15.4 | 832 to 840 |
| | shared memory | 14.4, 14.5, 14.0 | 870 to 893 |

An earlier series agreed for the first case (8.3 to 12.0 against 6.8 to 7.8), but showed no gain for the second (12.3 to 15.3
against 12.2 to 16.8). The resident size counts a shared page in both processes.

**`node` and Slurm.** These nodes first kept TCP on one host, so that a user's proxy would apply to them. Now the socket is named by the advertised address, which
peers know without resolving it, and only a node whose advertised address is not its listening one stays on TCP. Firewall rules on loopback no longer apply.

A profile under `run` still showed authentication. A node had tried a peer's Unix socket just before that peer listened, and its TCP port just after, and
kept that link. A `--join` address with another name of the host does the same. So each TCP link to a member tries the Unix socket once more, and closes if it answers.
