# Unwritten output was committed as 0

**Symptom.** A flux function that looped with `for_each_cell` left the upper faces at 0, and the mass grew by 116% in 10 steps, also
under `reference --check`. A kernel that wrote one of two components zeroed the other. Both ended with exit code 0.

**Cause.** Outputs start as zero, and only `reference --check` tested that they were written: only those of persistent fields, and not
those of flux functions, payload kernels or the initializer.

## When to check

The test is a second call on marked arrays, so it cannot run in every task.

| option | result |
|---|---|
| Fill with a marker instead of zeros, always. | Rejected. Accumulating kernels need zeros, and a read such as `max(output, x)` would change results. |
| Scan every output for zeros, and call again if there is one. | Rejected. A field at rest or an unused momentum component doubles the kernel's time for the whole run. |
| The first call in each process. | Rejected. A kernel that skips cells only on some patches would fail or not according to the placement. |
| Step 1. | Misses a kernel in a loop that is first entered later, a new level, and a new kernel after `--from`. |
| **Every task that is not later than the earliest execution that this process has seen on that level, and audits.** | Chosen. |

An execution is the pair of the step and the branch count, which is equal on all patches. No process can have seen one before the run's
first, so all its patches are checked, on any node, with 16 words per kernel and nothing stored. A node that joins later checks one more
execution, which is a sample like the audits. The zero fill stays, so an omission that no check meets is still deterministic.

Two tests need no second call. A kernel without a zero in its output has written everything. A kernel that never calls `write` for a
declared field, as after an early `return`, has written nothing; that is tested in every task.

## The marker

`reference --check` used a signaling NaN. In every run that would break valid kernels that read back what they accumulate: they may
throw, index with it or never converge.

The second version used a subnormal under the denormals-are-zero mode, which computes as 0. A model tester broke it twice. The mode also changes the
kernel's inputs, so one that required a positive density threw in the tail of a Gaussian. And a running maximum from zero was refused or not
according to the instructions that the compiler chose.

Now a value counts as unwritten only if it survives five markers, each tried only where the earlier ones survived: the subnormal in the
normal mode, the same as zero, -1e30, 1e30 and the NaN. A kernel that assigns its values needs only the first. An exception in these runs is
ignored, since the real run has succeeded.

## A value that is assigned to itself

`output(cell) = condition ? value : output(cell)` writes every value and relies on the documented zero, but the markers refused it: it stores
what it has loaded, and the compiler may even omit that store. I first took it for indistinguishable from `if (condition) output(cell) = value`.
That is true of memory, and false of the view, whose `operator()` is called in only one of the two.

| option | result |
|---|---|
| Accept a kernel whose results change with the marker. | Rejected on paper. Nothing changes if the condition does not read the output, or is false on the whole patch. |
| Protect the pages, and trap the loads. | Rejected on paper. It sees only what the optimizer has left. |
| A flag per value, set by every access. | Rejected on paper. It adds a store to every loop of every run. |
| **One more run with empty index limits, in which each access reaches the out-of-line index test.** | Chosen. The loops are unchanged, and the run happens only where the check would fail. |

A value that the kernel has accessed through its view counts as written. The index test can throw, so no optimizer removes it, and it now gets
the component, since a kernel that skips one component must still fail.

The price is `double& value = output(cell); if (condition) value = 1;`, which a run now accepts. It compiles to the same code as
`value = condition ? 1 : value`, so no check can accept one and refuse the other. `reference --check` refuses both in a persistent field, as it
always has. A self-assignment through a pointer, or with `NUDGE_UNCHECKED_INDICES`, is refused too, and the message names the first loop that assigns 0.

## Which programs rely on the zeros

The first version required every value of every output. The edge example failed: it writes one component of a temporary face field on the
branch cut and the other elsewhere. That is valid, so the rule became narrower where the zeros replace nothing:

| output | accepted |
|---|---|
| A persistent field, or a temporary one that the kernel reads or an earlier operation writes | Only if every value is written. |
| Another temporary cell field | Sparse, unless one component is written everywhere and another nowhere. |
| Another temporary face field | Sparse if the kernel calls `for_each_face` along its axis. Otherwise each component everywhere or nowhere. |
| A flux | Each component everywhere or nowhere, so `if (axis != 1) return;` stays valid. A face loop may skip walls. |
| The initializer | Sparse, unless it loops only over cells and leaves a face field's upper faces unwritten next to nonzero values. |
| A boundary kernel | Anything: its ghost cells start with the values of the `wall` function. |

A refused program that means the zeros assigns them in a first loop, which gives the same digests in every version.

## Cost

Millions of instructions under callgrind, for `reference` on 64 patches of 16^3 cells, from runs of 3 and 13 steps:

| program | per step, before | per step, after | added once |
|---|---|---|---|
| `nudge_heat`, a kernel | 10.05 | 10.08 | 3.4 |
| `nudge_flux_euler`, flux updates | 559.6 | 560.2 | 542 |
| `shock_tube` with its default mesh | 66.02 | 66.05 | 30 |

So a run pays for up to one more step per level, and each audit of a flux update for one more call. The shock tube first seemed to take 41% more. That
compared a unity build, in which its flux functions are inlined, with an ordinary one.

**Later omissions.** A model tester's cooling kernel skipped the cells that had reached a floor, which began in step 3, and committed zeros. Now any
task that turns a nonzero value into 0, in a field that it updates in place without ghost cells, is checked too. A field at rest has no new zeros,
so the objection in the table does not apply. It costs such a kernel one pass over its output, and a second call where it assigns new zeros. Stencil kernels, flux updates and payload
kernels are left out, to keep them at their speed. Their later omissions are found only by an audit or by `reference --check`.

**Tests.** `OutputCheck.*`, `FluxOutputCheck.*` and `tests/test_mesh_subclass.py`.
