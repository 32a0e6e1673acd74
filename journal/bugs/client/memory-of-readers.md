# Concurrent readers raised a node's memory to 900 MiB

**Found by** a model tester, with 48 concurrent `export`s. On 3 nodes with a step of 144 MiB, a node's peak rose from 111 to 835 MiB.

**Cause.** A reader requests a window of 32 MiB. The node read all of it at once, and the reply stayed in the link's queue for as long as the reader
was blocked.

**Fix.** `ReadQueue` answers clients in parts of 512 KiB, while the parts that are being read or sent are below 24 MiB. The same run peaks at 177 MiB,
from 115 MiB. A limit alone would let blocked readers stop all others. So, while a request waits:

- The node closes the links of clients that have received nothing for 2 s. A client repeats its requests after a reset, up to 8 times without a
  record. Each repetition doubles the node's timeout, so that a very slow link completes its transfers.
- The waiting requests get a keepalive each second, unless they wait only for a hung disk.

The reads of members bypass the queue, so that no client delays a recovery.

**Rejected.** A smaller window in the client: the memory would still grow with the number of readers.

**Cost.** `ListRecords`, `ReadRecords` and `RecordsReply` each have one more field. About 48 slow readers, or one that reads records of over 24 MiB, slow the
other readers of that node. A single export took 0.29, 0.23 and 0.38 s before, and 0.29 s three times afterwards.

**Test.** `test_blocked_exports_take_bounded_node_memory_and_finish`. Without the fix, the node grew by 457 MiB.
