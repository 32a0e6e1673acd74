# Four gaps in the control plane's fault model

Each was a known limit of membership, consensus or storage, and was then examined with a test.

## Malformed control messages

`Messenger` drops a message whose outer fields do not decode. 1,000 random payloads across all control message types
therefore passed before any fix, and proved little. The gaps were in the encoded values inside valid messages: commands,
member tables and snapshots. Four directed tests all failed on the old code, one with a segmentation fault on an
`EntryUpdate` test case with an empty configuration and indexes outside the log.

| option | verdict |
|---|---|
| Catch `Error` around every handler | Rejected: a handler that throws halfway leaves its state inconsistent, and a voter would already have synced the entry. |
| Validate every entry on every node | Rejected: the simulator's nodes share one member table per epoch, and decoding it on each is quadratic. Not measured. |
| Validate on voters before Raft sees the message; elsewhere make `apply_entry` throw before it changes anything | Chosen. |

A well-formed message with false contents is still trusted.

## A second run beside unreachable disks

Disks of the first run that return are refused and stay byte-identical. The old error advised "use an empty directory"
without saying which run was further, so it now names both steps. Two runs that both had a coordinator ignored each
other silently, and now log an error.

Replacing the random-fault test's private generator with `SeededRandom` changed its schedules, and seed 26 founded a
second run. The first had 3 commits when power failed, so only its voters had saved the run id. Two of them had joined
the founder, and then one died and one was paused. Their join requests expired, and 3 s later the founder saw only
empty disks. The founder now remembers any joiner with commits until it restarts. Seeds 0-149, 1000-1499 and 2000-2499
then passed.

## Offline readers and the log's tail

They took the highest step of any disk. That can be an entry of a deposed coordinator, which a resume discards. They now
rank logs with the function that a resume uses. Showing only acknowledged steps is impossible: with 2 of 3 disks lost,
an acknowledged entry and an unacknowledged one look the same. 60 seeds of power loss on 3 to 7 nodes check that the
offline step equals the resume's base step, and covers every acknowledged step without any 2 disks.

## Disks that hang during a census

A timeout on every read was rejected. It would cache an incomplete catalog, so that an outage of all three disks would
leave the run paused after they returned. Instead the listing expires after 15 s while its reads continue, and a late
listing restarts the node if the run has not recovered. Record reads are hedged after 5 s. The archive has no timeout,
because a slow shared file system would restart every node at once.
