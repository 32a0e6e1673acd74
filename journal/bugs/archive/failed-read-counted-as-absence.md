# A failed read counted as absence

**Symptom.** One `EIO` on the newest manifest made `prune --archive` apply the `--keep-every` of the manifest before it, delete
kept steps and exit with 0. The same error at a resume reverted the setting.

**Cause.** `Disk::read_blocking` threw one `Error` for a missing file and for a failed read, and the decoders threw it for corruption.
A `catch` around a read could not tell the three apart, and neither could `read_or_return_empty`, `std::ifstream` or
`is_directory(path, error)`.

## Options

| option | result |
|---|---|
| A `ReadError` that callers must let through. | My first plan, dropped before it was built: a timeout of the archive is a plain `Error`, so every forgotten source would again count as absence. |
| A `MissingFileError`, the only error that `Disk::read_if_present` turns into "nothing". Corruption is decided by `decode_manifest_if_intact`, on bytes that were read. | Chosen. Whatever is not proven absent propagates. |
| Read twice, and call the second failure damage, as the history import did. | Removed. One storage target of a parallel file system can be down for minutes while the newest manifest is readable, and the gap in the history was permanent. |

## What the search found

Every `catch`, `std::ifstream` and `std::error_code` overload around a read was inspected. Then a sweep failed each `openat`, `read`,
`pread64`, `stat`, `getdents64`, `getxattr` and `access` of each offline command in turn. The sweep found the last two rows, which I had
read and judged harmless.

| read | what its failure meant |
|---|---|
| the newest manifest | The settings of an older one. |
| an older manifest | A permanent gap in the commit history. |
| a consumer's position or tombstone | Position 0, or no removal. |
| `run.outcome` | "The run may have been killed". |
| a part, in `is_deleted_by_prune` | The step was pruned. |
| `stat` of a data directory or archive | No stored settings, no origin, no check of the input files. |
| `stat` of a named input file | The value was not hashed. |
| `statx` or `stat` for the birth time and the stamp | A restored log counted as an original. |
| `secret.owner` | The directory was a copy, so its secret was replaced. |
| `endpoints.json`, `source-directories` | No running original, no `--from`. |
| a manifest or commit file, in `status` | Lost steps, or fewer copies. |
| a segment or part, in `verify` and `export` | "Only a backup can restore" the step. |

Segment reads still return no bytes on failure, because another copy should be tried. `StoredCluster` records the first such failure,
and `status`, `verify` and `export` name it instead of reporting a loss.

**Cost.** A newest manifest or position file with a permanently bad sector now blocks the offline commands on that archive, until it
is restored or moved away. The error names the file. An unreadable older manifest makes the history import wait in the same way.

**Left alone.** An unreadable prune mark in a data directory binds nobody, which can only keep steps. An unreadable node directory is
skipped with a warning, because a failed disk must not block the others.

**Tests.** `tests/test_read_errors.py`. It samples 12 failures per system call; `NUDGE_READ_FAILURE_COUNT=100000` runs all.
