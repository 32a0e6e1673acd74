# After a resume with a replaced secret, `metrics --listen --data-dir` reported a running run as paused

**Found by** a model tester of the clients.

**Cause.** A client read the secret once, and fell back on the directories when the nodes refused it.

**Fix.** A client of directories reads the nodes' secret file whenever it reads their addresses. If the secret has changed and no node
answers with the former one, it reconnects.

**Test.** `test_watch_follows_resume_with_another_secret`.
