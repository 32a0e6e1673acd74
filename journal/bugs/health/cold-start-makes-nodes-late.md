# The cold start made nodes late

- **Found by:** a model developer, on [499 machines](../../long-tail.md).
- **Symptom:** `campaign.toml` was 2 to 5% slower than at 3b5c6a5. The selection took the work of 21 nodes, although loans absorb the stalls of such long phases. With patches of 8 cells, 499 simulated nodes on `--network stalling` showed the same: 39 were late
  3 s after the start, because 471 ms of each phase of 1,004 seemed to wait for stalls.
- **Cause:** The model bounds the cost of the stalls by the idle time of the median node in the last 3 phases. Those of the first decision included the cold start, which idled for 71% of a round, against 5 to 19% later. The threefold weight of a late node's stalls then kept all 39 late.
  An epoch or a handover could do the same.
- **Fix:** A decision needs 6 phases and 2 rounds. Their idle fraction counts up to 1.5 times the lower median of the single phases, or of the rounds if those are longer.
- **Result:** That simulation has no late node and one epoch instead of two. Its 14 steps take 1,398 ms each instead of 1,446 (one seed).
- **Failed attempts:** The less idle of two windows of 3 phases cured the start. But the minimum of two noisy values is biased, and a stalling node of 8 kept its work for over 6 s. A mean that is capped by that minimum missed a transient that spanned both windows.
- **Cost:** The first decision after a start, an epoch or a change comes up to 3 phases or one round later.
- **Test:** `LateNodeSelectorTest.IdleTimeOfAColdStartOrOfAHandoverMakesNoNodeLate`.
