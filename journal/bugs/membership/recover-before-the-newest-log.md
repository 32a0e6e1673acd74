# A forced restart began before the newest log had joined

**Symptom.** `fault_campaign --replay 118000167` resumed from step 4, although step 5 was acknowledged. Two of 3 voters were lost for good, and a running node had the intact log.

**Cause.** The simulated operator ran `recover` on a stale node instead of the one that `status` names, and left `--nodes` at 3 with 4 nodes. Both are against the manual, but
easy mistakes. The restart began as soon as 3 nodes had joined, a moment before the fourth.

| option | verdict |
|---|---|
| `recover` refuses a directory that is not the newest | It sees only that directory. |
| Wait for every former member | `recover` exists because some never return. |
| Wait until no node has joined for 2 s, whatever `--nodes` says | `PowerLossWithTwoEmptyOrStaleDisksLosesNoCommit` requires the whole restart within 2 s, and failed. |
| **Chosen:** the same with 1.25 s, the silence timeout | A running node repeats its join request every 0.5 s. |

A survivor that starts later is still missed if `--nodes` omits it. No quorum exists that could reveal it, which is why the manual asks for their number.

**Test.** `RecoveryMarkOnAStaleDiskWaitsForALateNodeBeyondTheExpectedCount` failed without the fix. Its fourth node is 0.9 s late. The seed above passes too. With the wait
of 2 s, so did 1,200 seeds from 120000000 and 100 of `--turnover` from 121000000.
