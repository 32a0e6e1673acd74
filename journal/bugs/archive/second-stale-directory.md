# A stale copy of the archive released steps without a confirmation

**Found by** a model tester of the operator's tools. One job saw an empty mount point, and the next a stale replica. The replica got no `unconfirmed.txt`, and
the nodes deleted their kept steps. When the real archive returned, those steps were in neither.

**Cause.** The log recorded that a directory had been marked, but not which. Any directory without the mark then counted as confirmed.

The same mistake had a second form. A mark was removed once its directory had the newest released step. But an unconfirmed directory receives new steps, so
after a short return of the real archive, the stale copy had that step too.

**Fix.** Each mark comes with `mark.id`, whose content the log has too. A confirmation is that id without the mark. The id begins with the step that was missing,
and the root removes a mark by itself only if that step is back.

**Cost.** A directory that an older version marked and the operator confirmed is marked once more if it has released no step yet.

**Tests.** `SecondStaleCopyIsNotConfirmedByTheMarkOfTheFirst`, `StaleCopyThatReturnsWithTheNewestReleasedStepStaysUnconfirmed`.
