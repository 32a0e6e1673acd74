# A run with another history overwrote archived steps

**Found by** a model tester of the operator's tools. A continued run lost its origin at a resume, computed other
digests, and replaced the manifests of steps 50 and 100. All nodes exited with 0.

**Cause.** The wrong start is identity-1. The archiver then treated a manifest with another digest or identity as
damage, and wrote the step again. The offline archiver compared neither.

**Fix.** Both archivers read the existing manifest before they write parts, and again before they publish. An intact one
with another run key or digest fails the invocation, and an unreadable one fails the attempt. A corrupt `run.identity`
no longer frees an archive: the newest intact manifest names its owner.

**Test.** `ArchiveOwnerTest`.
