# A coordinator that could not map shared memory evicted every joiner

**Found by** a model tester of documented limits. With 60 MiB of address space left on the coordinator, 3 healthy nodes of
its host were evicted 18 times in 20 s.

**Cause.** A failed mapping reset the link, and each new link offered shared memory again.

**Fix.** After invalid input on a local link, the node's Hello refuses shared memory for the rest of its incarnation. The
one reset is hidden, and the retained messages take the socket. That also covers a descriptor that the kernel drops at
`RLIMIT_NOFILE`.

**Test.** `TcpNetwork.UnixLinkReconnectsWithoutSharedMemoryAfterAFailedMapping`.
