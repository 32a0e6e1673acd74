# An empty table was accepted for a number

**Found by.** The list of known bugs had it without a script.

**Symptom.** `g = {}` kept the default of `g`.

**Cause.** Only the leaves of the document were recorded.

**Fix.** Tables are recorded too, and each getter refuses one.

**Cost and limits.** An empty table whose key is never read is still accepted.

**Test.** `Parameters.RefusesATableInPlaceOfAValue`. Seen to fail when linked with the library of 48feb99.
