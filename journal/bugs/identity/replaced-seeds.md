# Replaced seeds founded a second run

- **Found by:** a model tester of membership.
- **Symptom:** The seeds returned empty and ran a second cluster, although all voters of the first could reach them.
- **Cause:** The coordinator and the voters announced the run only to their own `--join` list, which named one drained member.
- **Fix:** The state holds the lists (`seed_lists`), as variables, so the log format is unchanged. A copied or moved cluster drops them, because it would otherwise contact the original's nodes. Cost: up to 2 messages a tick for each list.
- **Test:** `FoundingTest.EmptySeedsJoinVotersWithAnotherJoinList` and `AddedSeedsWithTheirOwnListReturnEmpty`.
