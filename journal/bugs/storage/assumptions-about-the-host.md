# Three assumptions that hold only on a local file system and a recent C library

**Problem.** A review of the system calls against the sources of Linux, Lustre, glibc and the GPFS manual found them. No parallel file system was at
hand, so each test checks the calls, or takes the lock that another host would take.

| assumption | consequence | fix | test |
|---|---|---|---|
| `fcntl` can set `O_DIRECT`. GPFS honors the flag only in `open`. | The archive's read-back could come from the client's cache, and prove nothing. | `open` gets the flag if the first write covers whole blocks, and is repeated without it after `EINVAL`. | `FileSyncTest.RequestsDirectWritesWhenItOpensAFile` |
| `flock` on a directory excludes other hosts. On Lustre and NFS it does not. | `recover` could mark the directory of a node on another host. Two starting nodes could each remove the other's `endpoints.json` in a hard-linked snapshot. | Every writer locks a byte of `endpoints.json`. | `test_recover_refuses_a_directory_that_another_host_uses`, `EndpointFile.*` |
| The default backlog follows `net.core.somaxconn`. It is the build's `SOMAXCONN`, 128 with glibc 2.28. | Connections beyond 128 wait for a retransmitted SYN, 1 s or more. | `Listener` asks for `INT_MAX`, which the kernel limits to the sysctl. | `Listener.BacklogIsTheLimitOfTheKernelWhateverTheDefaultOfTheBuild` |

## Options

- **Reopening a file whenever the alignment of its writes changes** would need a sync before each `close`, which may report a write error on NFS. All
  writes to segments and archive parts are aligned, so `fcntl` still switches the other files.
- **A new lock file** would be shared by each snapshot that `cp -al` makes, which `endpoints.json` already handles.
- **An `EndpointFile` in `recover`** truncates the file, and removes a hard-linked one. The first version of the fix removed it too. But a node on a copy
  reads the original's address there, to refuse to start while the original runs.
- **Chosen:** byte 0 is locked while the addresses are valid, and clients test only that. Writers lock the byte that the directory's inode number selects,
  so a snapshot and its original do not exclude each other.

## What remains

Earlier versions lock the whole file, so a hard-linked snapshot is refused as in use while such a version runs in the original. With Lustre's `localflock`
or NFS's `nolock`, no lock excludes another host.
