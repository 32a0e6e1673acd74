# Reports that were not investigated

Model testers reported these. None was reproduced independently, and none has a test or an attempted fix.

- By the code, the refinement criterion sees the state after a solve that precedes the first kernel.
- While one node serves a slow consumer after `stop`, restarted nodes show as finished. Seen once.
- One hung disk of five stalled commits for about 17 s.
- `read_archived_variables` falls back to an older manifest after a read error, so `prune --archive` could use old settings.
- A directory named `report.json` in one node makes a finished `run --report` exit with 1.
- The report's counters restarted after all members died while an evicted node lived. Seen once.
- Commits resumed on full disks under `--keep-last`. Seen once; retention probably freed space.
