# Slow reads made `status` report intact steps as lost

**Found by** a model tester.

**Symptom.** With 25 ms per read, steps that were stored twice were "on no available disk", with `min_copies` 0.

**Cause.** The listing of such a step answered after 5 s with what it had read, and the root took that for all.

**Fix.** The listing ends only when it is complete or the disk has stalled. After a stall, or if a segment was compacted meanwhile, a short count is
no loss. It has 8 reads under way instead of all, and the root does not list the same records twice.

**Tests.** `FalseDamage.SlowDisksListAllRecordsOfAStepThatIsStoredTwice`.

**Cost.** `min_copies` is unknown, and the next audit round waits, while the listing lasts. A disk that hangs during a listing delays it by 15 s
instead of 5.
