# What a client may conclude

An audit of 0.1 misled clients in seven ways. Each time the client drew a conclusion from an absence: of a position, a
member, a commit, a record or an exit code. The rule now is that a definite answer needs positive evidence, and that
anything else is reported as unknown.

## A consumer after a resume from the archive

Positions were only in the log, and `--consumer` registered a missing name at the epoch's base step. A batch job starts
on empty disks, so a consumer that was 100 steps behind continued after them, with no error.

| option | result |
|---|---|
| Register at step 0 | Never skips. Alone, it makes every job start at step 1, which retention has usually dropped. |
| Store the positions in the manifest | The last manifest is written at the stop, while the consumer still reads the last steps. The next job would repeat a few steps that are not archived, and the documented loop would fail on them in every job. |
| The root writes the log's positions at its exit | The other nodes exit first, so the consumer's last position finds no quorum. |
| **The serving node writes one file per consumer** | Needs no quorum. A lost or damaged file repeats steps and cannot skip one. |

The first and the last are both used. The middle two were rejected by reading the exit path, and not measured. A node
used to close a session when it sent the last commit, before the consumer had read it. Now the client ends the session,
and the 10 s timeout still bounds the wait. The file is written only where `run.identity` exists, so that an empty mount
point stays empty.

## A copy of a live directory

The copy has the secret, the run id, the disk ids and the voters' addresses. To the original, its nodes look like its own
after a restart on new ports, so it evicts its own.

Probing the stored addresses before the start was rejected: a frozen original does not answer, and an added node that
outlived `run` does. So safety would depend on a timeout. A new secret at every start would cut off clients that hold a
copy of the secret. `run` now records the path and inode of the directory that a secret belongs to, and a run found
elsewhere gets a new one. The handshake then separates the two clusters, whenever either runs.

`node` takes its secret from the user, so a node on a copy of a live node's directory still replaces that node.

## Drain

`drain` took "no longer a member" for success, and an evicted node is no member either. Waiting for `min_copies` 3 would
make the claim about the copies true, but the node would still rejoin. The log says in which epoch the copies of all
draining members were replaced. Comparing that number with the epochs that the client saw is wrong when two drains
overlap, since polls miss epochs. So each node notes who was draining in that epoch, and the client asks for the
target's incarnation there. A process that has seen itself draining also rejoins as draining.

## Stale nodes

"Not committed" needs the coordinator's answer, or the end of the run. Even a running member lags by a hop, and could
deny a step that `watch` had just delivered through another one. A node without a view had no retention state, so it took
a dropped step for a lost one. It now reports the state on its disk. That may be old too, so without a coordinator a failed
read is never called a loss.

Serving archived steps through the nodes would put a whole step's reads on one node's event loop. The client instead
opens the archive itself, at the path in the run's settings, if it holds the same run.

## Members

`watch` remembered the first 8 members, and ranks follow names, so they were one host. It now fetches all members once per
epoch, about 100 bytes each. It tries them alternating between failure domains, and after two silent nodes asks 8, 16 and
up to 256 at once. One at a time, a dead rack of 100 nodes would take 150 s.

## Inherited process state

With SIGCHLD ignored, `waitpid` never returns a child, and Python's `subprocess` reports the exit code 0 for every one.
The program resets that disposition. The Python package must not, as it belongs to the host program and only the main
thread can change it. A shell wrapper that reports the code would need a process group to be killed, which changes
Ctrl-C. So the program prints its exit code on request, and the package uses that line when `waitid` fails.

Going through the other attributes that survive `exec` found blocked signals, closed and non-blocking streams, the umask,
and that glibc gives threads 2 MiB of stack under `ulimit -s unlimited`.

## Counters

| counter | range with 64,000 workers | change |
|---|---|---|
| The cluster's CPU and wait times, in nanoseconds | 40 hours | double |
| The cluster's bytes | 30 days at 111 MB/s of halos per worker | double |
| The cluster's tasks and migrations | 9 years at a task per microsecond and worker | none |
| One node's times | 104 days at the limit of 1,024 workers, 9 years at 32 | none |
| One commit's CPU time, which the stored formats hold | 40 hours between two commits | none |
| The ready queue's 32-bit arrival number | Wraps by design, which reorders ties once. | none |

Microseconds would have fixed the times, but not the bytes. 128-bit integers are supported by neither the codec nor JSON.
A double is exact up to 104 CPU-days or 9 PB, so small runs report the same figures as before.
