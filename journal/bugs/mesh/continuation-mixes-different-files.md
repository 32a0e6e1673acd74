# The nodes of a continuation import a new field from different files

**Found by** a model tester. `--from` added a field with an import, and one of three nodes had another copy of the file. The run exited with 0. Its digests
equaled the reference of neither file, and differed between two attempts.

**Cause.** The conversion of a patch reads the file, but the nodes compare fingerprints only for the steps up to `max_level`.

**Fix.** Each invocation that starts at the origin records the coordinator's fingerprint, and each node compares its own until the first commit. An unusable
file is skipped there, because it need not exist without a new field, and the conversion fails if it needs it. The variable is not that of the setup steps, which
compare with the source's file.

**Cost.** The runtime does not know whether the conversion needs the file. So a continuation hashes it if it exists, and also refuses different copies that it
would not have read.

**Test.** `test_new_field_is_imported_from_one_file`.
