# The owner of a parent directory could read segments

**Found by** a model tester, with two user ids.

**Symptom.** Another user who owns the parent of a data directory renames it, and puts a directory with empty, readable files under the next segment names in its place. The node wrote to them.

**Cause.** Only the directory itself was checked, at the start, and each file was opened by its path.

**Fix.** After it has opened a private file, and before it writes, `DirectoryWriter` checks that the file is an entry of a directory with the owner from the start, or of this process. Otherwise
the write fails with `EPERM`, like that of a failed disk. It costs 5 system calls per opened file.

Refusing a parent of another user, as sshd does, would have refused the usual project directory of a cluster, which belongs to the group's leader. Comparing with the process's user alone fails on
mounts that map all users to one. The other user can still disturb the run, since the parent is theirs.

**Test.** `WritesNothingToADirectoryThatAnotherUserHasPutInItsPlace`.
