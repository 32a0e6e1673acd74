# A reduction kept the contribution of a rejected attempt

**Found by.** A model tester of the core.

**Symptom.** `contribute 1; add_retry { add_while { contribute 100 } }` stored 101 if only the rejected attempt ran the loop.
With a further contribution of 0 it stored 1.

**Cause.** A retry restored which contributions were open, but not their values, the combined values or the round that
`awaits` gives. It relied on the next attempt to overwrite those.

**Fix.** The history block has a backup of its values. A step block holds the rounds from before the retry and before the
attempt, and an accepted attempt that started no round returns to the former. Neither block is stored, and the new one follows
all stored blocks, so their ids are unchanged.

**Cost and limits.** History blocks are twice as large. Within the retry, including its condition, an `awaits` before the
attempt's own contribution still gives the rejected result, as documented. After the retry, awaiting a reduction to which only
rejected attempts contributed is the same error as awaiting one with no contribution.

**Tests.** The four `RejectedContribution` tests. Seen to fail without the fix.
