# A short shortage of file descriptors discarded the commit history

**Found by** a model tester of the transport. After 5 s of EMFILE on every node, `watch` printed nothing and no commit
file was written again.

**Cause.** The read's error was ignored, so the empty buffer counted as a truncated file.

**Fix.** EMFILE, ENFILE and ENOMEM cause a retry and record nothing. After another error the file is not counted as a
copy, and only a whole copy replaces it.
Connections without the secret, which caused the shortage, may take only a quarter of the descriptor limit.

**Test.** `CommitHistoryTest.FailedReadDiscardsNothing` and
`Handshake.SilentConnectionsTakeAtMostAQuarterOfTheDescriptorLimit`.
