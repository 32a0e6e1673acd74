# Leads about the archive and `prune`

A model tester named these without reproducing them.

| lead | verdict |
|---|---|
| `PeerArchiveReader` waits for ever for a peer whose mount hangs. | Refuted. The peer reads through its `TimeoutDisk`, and answers with an error after 60 s, and at once thereafter. The next peer is then asked. Test: `Archive.ReadThroughPeersWhoseMountsHangTimesOut`. |
| `status` shows the stored `finished` while a resume loads its application. | [Fixed](../client/status-during-resume.md). |
| An output makes a claimed archive foreign. | [Fixed](../identity/output-before-first-archived-step.md). |
| One `prune` took 100 s. | Not reproduced. Pruning 1,485 of 1,500 archived steps took 1.6 s at a load average of 40. |
| `cp -al` of a live cluster shares `node.log` and `stderr.log`. | Reproduced, and [fixed for `node.log`](../retention/live-snapshot.md). No step or state is read from them. |
| An archive backlog gives no warning in `status`. | Reproduced and [fixed](backlog-warning.md). |
| One failing spill file keeps a disk marked as failed. | Reproduced and [fixed](../engine/one-unwritable-spill-file.md). |
| Prune rules accumulate in status replies. | Reproduced, and unchanged. 5 `prune` commands left 5 variables, of about 30 bytes each, and a reply has all variables. Clients need them to tell pruned steps from lost ones. An hourly `prune` for 30 days adds about 30 KB. |
| `ReadQueue` closes the session of a reader that it disconnects. | Refuted by the code only: `Network::disconnect` reports no link failure, so the session lasts until 10 s of silence. A watcher that was suspended for 6 s behind 40 blocked exports read all steps, but was not disconnected. |

## Random operator sequences

`tests/test_operator_sequences.py` runs 12 seeded operations on real processes. After each, it compares `list-steps`, `verify`, `watch`,
`export` and `status` with a model, and checks that no other run or backup has changed. All 4 default seeds fail at 48feb99: two on
a `--from` run whose archive is unconfirmed, and two on pruned steps that are still listed.

Seeds 0 to 109 of its first version found no bug. Three of its expectations were too strict, each in the safe direction: a new
`--keep-every` also archives earlier multiples that the nodes still hold, `prune` on one non-voter's directory may know fewer commits
and delete less, and `list-steps` still names the steps of an archive after `--reset archive`.
