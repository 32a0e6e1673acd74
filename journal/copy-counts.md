# Counts that do not overstate

## Problem

An audit of 0.1 saw `min_copies` 3 with all copies on two hosts, with old steps lost, and after a stop during repair, and `running`
with 4 of 6 disks full. The fault campaign had seen none of it: no checker read a status, and the durability checker counted every
disk that had ever held a record.

## Failure domains

Writers and repair had separate selection code, and both kept what they had before they looked at domains. They now share one
ordering: writable, not draining, in an unused domain, not slow. So a commit waits for a slow disk that is the last of its domain. Alone, that
rule would let one hanging disk stall the run, so after 15 timeouts the disk counts as failing.

A full disk narrows a commit without a new epoch, and so without an audit. The step reports therefore carry their fewest domains,
and the root lowers `min_failure_domains` before it proposes the commit.

## Lost segments

A segment without a copy is known to nobody. 0.1 compared record counts for the newest 1,024 commits.

| option | result |
|---|---|
| Counts for all saved steps, in pages | Built first. We knew that duplicates from a dead writer could make up for missing records, and guessed that it was too rare to matter. The status checker found it once in 10,000 seeds, under `--keep-last 1`. |
| Listing every step | Exact, but 400,000 ids per step travel to the root after each membership change. Not built. |
| Listing the steps that could have duplicates, judged by the segments' ends | Ordinary rotation also splits a step over two segments, so at 2,000 nodes that is nearly every step. Not built. |
| **Count and digest, and a listing where they differ from the commit** | Chosen. A replica verifies each batch anyway, so the digest costs 8 bytes of index, and a metadata read per batch at start-up. |

The checker's other finding, in 6 of about 5,000 seeds: a root that has been replaced learns the next epoch's commits before it learns
of the epoch, and applied its old count to them. A root now reports nothing once a step that it did not propose has committed.

## Full disks

The writers did request the pause. But the request is a log entry, and most voters could not sync it. A voter counted as late only behind
the commit index, which had stopped too. The coordinator now also times voters against its last index, and announces that pause outside the log.
It still replaces only those behind the commit index: without a majority it could not, and with all disks slow it should not.

## What cannot be known

A flipped bit counts as a copy until somebody reads it. At 2 MiB/s a pass over 60 GB took 8 hours, and every invocation began at the
same segment, so short jobs never reached the rest. A pass now aims at an hour and starts at a random segment.

`min_copies` still claimed more than anybody had checked. Counting only scrubbed copies would make it 0 for an hour after each resume, and would still be out of
date a moment later. So the report now has the age of its evidence. Audit rounds run only after events, so a separate wave of one number collects it.
