# Each patch takes about 8 KiB beyond its fields (open)

**Found by** a model tester of resources. A node with 40,000 patches of 512 bytes took over twice its bound.

**Cause.** A heap profile of a node with 20,000 such patches, whose bound is 149 MiB, had these parts at its peak:

| part | MiB |
|---|---|
| the `Activation` objects of 3,968 bytes, with their stage graphs | 76 |
| encoded patches of outstanding loans | 68 |
| mailboxes | 22 |
| fields and descriptors | 15 |
| messages | 10 |

**Fix, in part.** A loan kept the encoder's buffers, which were up to 4 times as large as their content. An encoding of up to 4 KiB is now copied into one buffer of its size.
The peak fell from 266 and 268 MiB to 233 in two runs each, and from 458 to 400 MiB with 40,000 patches. The cost is that copy.

**Open.** Without any loan, the node takes 208 MiB. All patches wait in a stage at the same time, so a pool of stage graphs would save nothing, and the bound allows only 2.5 KiB for each further
patch of this size. That needs graphs that equal patches share, which was not attempted.

**Tests.** `TaskTransfer.LoanOfASmallPatchKeepsNoSpareCapacity`. `test_memory_bound_holds_with_many_small_patches` is expected to fail.
