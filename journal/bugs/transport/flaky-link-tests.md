# Two transport tests failed now and then

**Found by** CI, and traced by a model tester. Both tests were wrong, and the product was not.

| test | rate | cause | change |
|---|---|---|---|
| `SimultaneousConnectsKeepLaneOrderAndMergeIntoOneConnection` | 2 of 91 runs under AddressSanitizer | It counted all descriptors. UndefinedBehaviorSanitizer opens a pipe on a miss of its type cache, and a first count with that pipe was never reached again. | `count_open_descriptors` omits pipes in that build, also for two other tests with the same pattern. |
| `IdleLinksCloseWithoutLossOrReordering` | 11 of 139 with 12 copies on one core | It required that one named end had reconnected. Either may, and on a loaded core the link may never be idle. | It sums both ends, and repeats the exchange with longer pauses until a link has been reopened. Every other assertion holds in each attempt. |

`--gtest_repeat` hides the first fault, because the type cache is then warm.

CTest had no timeout, so a deadlock would have prevented CI's summary, and the summary did not name a case that a sanitizer had aborted. It now has both.
