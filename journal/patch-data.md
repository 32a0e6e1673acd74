# One interface for patch data

## Problem

Regrids, retries, `--from` and the configuration each had their own code for the fields and the payload. Particles would
have needed a fifth copy in each, and a user who kept them in the payload lost those of three siblings in every
coarsening.

## Decision

`mesh/patch_data.h` has one class with `initialize_patch`, `split_parent`, `pack_child`, `merge_children`,
`plan_conversion`, `list_blocks` and `describe_blocks`. The fields, the payload and each species implement it. The
digests of `heat` and `shock_tube` over 30 steps did not change.

- A coarsening now assembles the parent after the stage, from the siblings' packed bytes. Before, a task wrote into
  blocks of known size, which particles do not have. That costs one more copy of a quarter of each sibling's fields.
- Exchanges are not in the interface. Halos and particles share no logic: one is a fixed box per link, and the other a
  path through any number of patches.
- The descriptor keeps version 1, so it needs no migration. A stage is built from the descriptor alone, so the first
  plan stored particle counts there. But only a split patch needs its count, and only for one stage, so it goes into the
  operation's state. The id counter is the last word of the species' block.
