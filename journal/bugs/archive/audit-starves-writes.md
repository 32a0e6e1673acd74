# Audits of a slow archive starved its writes

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With 8 nodes, 16 kept steps and 50 ms per `open`, no further step was archived, and the nodes did not exit after a stop.
- **Cause:** Each probe started an audit, which outlasted the 5 s until the next probe. No other job ran between them.
- **Fix:** A probe starts no audit until 3 times the duration of the last one has passed. Cost: a slow archive is audited less often.
- **Test:** `SlowArchive.AuditsStarveNeitherWritesNorTheExit` failed without the fix.
