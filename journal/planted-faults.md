# Planted faults

## The problem

An audit of 0.1 planted 24 one-line faults in the safety code. Ten of them together passed the related unit tests, 300 seeds
of the fault campaign and 103 tests on real processes. Three were in the consensus log. The other seven:

| fault | why the tests missed it | the test now |
|---|---|---|
| An `fdatasync` error is ignored. | No test made a real sync fail. The simulator replaces that layer. | Fails each sync of each disk operation in turn. |
| An evicted node's copy counts toward a commit. | The durability checker counted every disk, also lost ones. | Counts the members' copies at the moment of the commit, before repair hides the gap. |
| A repeated acknowledgement counts twice. | It needs a new epoch during one replica's write, while another disk lags. | Hangs a disk, and sweeps the time of the new epoch in steps of half a sync. |
| An acknowledged batch is overwritten. | The bytes are equal, so only a power loss during that write shows it. | The same sweep, counting the writes. |
| A skipped step counts as archived. | Archive faults hit all files at once, so no later step succeeded. | Refuses one manifest, resumes, and reads that step. |
| An archive part is not verified. | No simulated disk corrupted a write silently. | Flips a data bit of each part as it is written. |
| The census skips the digest. | Intact records with another digest never occurred. | Resumes on the segments of another run with the same node ids. |

The causes are from reading the tests. The audit gave each fault's line and effect, not its text, so the table of faults holds
reconstructions. Most gaps were missing *kinds* of fault, which more seeds would never close.

## Keeping them

| option | why not |
|---|---|
| Switches in the production code | One build serves all faults, but the product would ship with ways to lose data. |
| Patch files | Their context goes stale with any nearby edit, and they don't name their test. |
| A general mutation tool (not tried) | Each mutant costs a build and the whole suite, and many change only timing. |
| Decorators, as in `PlantedBugTest` | They stay, to test the checkers, but cannot reach a line inside a component. |

So each fault is an exact text, its replacement and its test. The script requires the test to pass without the fault and the
faulty code to compile: otherwise a broken test or a typing error would count as a detection. It reuses its copy of the tree.
The first 11 faults took 9 to 29 s each, with a warm compiler cache on a shared machine, nearly all of it compiling. A cold
copy needs a full build, so CI runs the tests themselves and checks only that each entry still matches the source.

## A second set of 20

A model that had written none of the code chose 20 more from the source, before it read their tests. One scratch build held all
of them, each behind an environment variable, so a fault cost a run of its component's tests and no compilation. Those tests
detected 13 and **missed 7**. The five of these that the fault campaign was run on also passed its 300 seeds. One failed a
test with real processes, so 6 failed nothing that was run. The whole pytest suite was not run for any.

| missed fault | also run | the test now |
|---|---|---|
| A truncated log of version 1 is intact. | `test_stored_formats.py` passed | Truncates its last record at every byte. |
| A disk with two incarnations in the configuration counts twice toward a restart. | campaign | Calls `match_voters` with such a configuration. |
| A step commits while its spawned ids are looked up. | campaign; `test_api_rules.py` **failed** | Two children of the root spawn one id. |
| A batch behind a corrupt one is acknowledged. | campaign | A read finds the corruption, and the next step refers to those chunks. |
| Exactly half of the mounts confirm the archive. | campaign | 2 of 4 nodes are unmounted. |
| A new root ignores `unconfirmed.txt`. | campaign | Resumes on a restored backup. |
| A draining member counts as healthy after another's crash. | | Drains one of 4. |

The campaign had no archive faults yet. The faults in retention, placement and the copy counts were all detected. Most misses
need a second event inside the window of a first.

## Copies of directories

Ordinary variations of the audits' inputs were tried on real processes. Two of 3 or 5 nodes restored from a backup, two emptied
logs, a resume with fewer nodes, an archive inside the data directory, two clusters on one archive, and faulty kernels with
`--commit-interval` or `simulate` all gave the expected result. Four did not:

| variation | result | fix, and the alternatives |
|---|---|---|
| `cp -al` of a stopped run, then a resume of one side | The other side's commit history grew too. It reported step 60 instead of 20, all lost, and could not resume. | Copy a linked file at its first write. Unlinking all files at the start would copy every segment. A snapshot of a live node still shares its open files. |
| `node` on a copy of a live node's directory | It replaced that node. | Ask the address in the copied `endpoints.json` for its disk id. A new id for every new inode would make restored voters count as lost. |
| `run` on a copy, without `--archive` | It wrote to the original's stored archive. | Refuse until the option is named. Turning archiving off would change a setting silently. |
| A short resume after the archive was deleted | No warning, as `run` polled the nodes' warnings once a second. | Poll once more after they exit. |

Still open: `status` did not name an archive part that was truncated after its release, within a resume of a few seconds.
`verify` names it.

## Tests that changed with the fixes

The changes to tests of release 0.1 were compared with the rules, up to commit b4962d7. Each loosened expectation follows a
deliberate rule: two founding tests need `recover` with fewer than 5 founders, and two contributors in a retry are summed. The
refusal of a lagged reduction in a loop was deleted with its test, so a new test checks the values that such a reduction gives.

## Assertions in routing and recovery

They had none. Each new one states what the following code relies on, and costs a comparison or two. Two candidates were left
out because an application can break them, and must then get a named error instead of an abort: that a node claims an
activation only once (two patches may spawn one id), and that all nodes agree on a patch's home (`get_initial_patch_id` may be
nondeterministic). None of the assertions fired in 3,300 seeds of the simulated fault campaign.

## After the rewrite of the engine, storage and recovery

The table had not been run in full since that rewrite. Of its 53 faults, 52 were detected. The replacement of
`steal_requests_flood_one_node` no longer compiled, which `make test` cannot notice, because it compares only the text. With the
replacement corrected, it is detected too.

[Two faults about scale](scale-limits.md#planted-faults) had passed their tests. Each is now planted in two forms:

| fault | why it passed | the test now |
|---|---|---|
| Partial results survive a change of members, or are not reported again. | Not established. No test drove the `Reducer` alone. | A member contributes and is lost. Its heir contributes again before the last member does. The stale report then spoils the sum of tokens, so the fault causes a hang and no wrong sum. |
| One node checks all ids. | The earlier fault changed only the recipient of forwarded ids, and its workload forwards none. | The cluster sends the same bytes for 1 and for 1,000 spawns per node. |
| Forwarded ids go to the root. | `FindsSpawnWithIdOfContinuingPatch` passed too, probably because both occurrences are forwarded and so meet at the root. | The id's owner spawns one of the two. |

Only one entry was in `src/recovery`, and none concerned recomputation or compression. So 15 more faults were chosen, mostly from the comparisons of hashes
and epochs, before their tests were read. One scratch build held them behind an environment variable. **Eight were detected, six were missed,** and one has no result.
The six passed the tests of their components, 100 seeds of `fault_campaign --lost-records`, `test_run_key.py` and `test_damaged_storage.py`. The whole suite was not run for any.

| missed fault | the test now |
|---|---|
| A commit follows a rewind in its epoch. | Applies these two entries to the state. |
| A checkpoint releases the recomputed records of later steps. | The results differ from step 4 on, and a sync takes 100 ms. With fast syncs the test still passed with the fault. |
| The offline reader accepts a record with another hash. | The right copy is corrupt, and the other two disks have the segments of another run. |
| The cluster reader does the same. | The same test. |
| The search for a recomputation's source ignores the digest. | **None.** By the source, recovery then refuses those records, so the run would fail instead of going back further. |
| `StepCatalog` does not check a record's hash. | **None.** `has_valid_record_hashes` checks the same when the metadata is read. |

The fault without a result lets `--from` name a source with another digest than the stored origin. The scratch build lacked a program of its tests, so they
failed for that reason. Such a failure looks like a detection, which is why the script first runs each test without its fault.

The table now has 70 faults, and one run detected all of them. That run and the first used a compiler launcher that replaced `-O1` by `-O2`, to share a compiler
cache.
