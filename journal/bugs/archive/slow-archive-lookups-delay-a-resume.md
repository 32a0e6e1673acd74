# Slow lookups in the archive delayed a resume by minutes, and `status` gave false advice

**Found by** a model tester of the operator's tools, once. Reproduced with 300 manifests behind FUSE, at 10 ms per lookup: the first commit
came after 370 s. Meanwhile `status` offered `recover`, and once `--new-run`.

**Causes.** `Disk::list_files` read the size of every file, and start-up lists the archive dozens of times, also on the root's event loop.
The blocked root lost its joiners, and reported them as unreachable. `expand_directories` also resolved the directory of every step.
A root that was blocked for long expires its own join request too, and took "no joiner has a log" for "the disks are empty".

**Fix.** The archive's listings read only names, or the sizes of the files that they select, and step directories are skipped. The first
commit now comes after 2 s. A root without joiners, or that has seen a holder of the run, does not offer `--new-run`.
A file system whose directory entries lack the type still needs one lookup per entry. The audit after the final step still opens every kept step.

**Tests.** `test_resume_looks_up_no_old_step` and `RootThatWasBlockedDoesNotCallItsDiskEmpty` fail without the fix.
