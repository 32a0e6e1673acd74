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

## Assertions in routing and recovery

They had none. Each new one states what the following code relies on, and costs a comparison or two. Two candidates were left
out because an application can break them, and must then get a named error instead of an abort: that a node claims an
activation only once (two patches may spawn one id), and that all nodes agree on a patch's home (`get_initial_patch_id` may be
nondeterministic). None of the assertions fired in 3,300 seeds of the simulated fault campaign.
