# `--archive link/../archive` writes to another directory

**Found by** a model tester of the operator's tools. With `link` pointing to `project/inputs`, the path names
`project/archive`. `run` created `archive` beside the link instead, and exited with 0. `verify` and `list-steps` with the
same argument found no directory. The link may lead to another file system, so the steps can end on a local disk.

**Cause.** `format_directory_setting` applies `lexically_normal`, which removes `link/..` without following the link.
The client commands leave the path to the kernel.

**Fix.** `normalize_directory` resolves a symbolic link that precedes `..`, and no other: the stored path must stay valid
on hosts where a link has another target. It replaces two copies of the former rule.

**Test.** `test_archive_path_leaves_a_symbolic_link_as_the_kernel_does`.
