# The nodes of a continuation import a new field from different files

**Found by** a model tester. `--from` added a field with an import, and one of three nodes had another copy of the file. The run exited with 0. Its digests
equaled the reference of neither file, and differed between two attempts.

**Cause.** The conversion of a patch reads the file, but the nodes compare fingerprints only for the steps up to `max_level`.

**Open.** **Test.** `test_new_field_is_imported_from_one_file`.
