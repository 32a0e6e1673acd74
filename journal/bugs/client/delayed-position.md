# A delayed position overrode a rewind, and retention deleted unread steps

**Found by** a model tester of the clients. A consumer's host was partitioned at step 20, and its process was ended. Its successor started with `--from 1`.
After the partition, the kernel retransmitted position 20, and steps 1 to 20 were dropped.

**Cause.** A position was valid at any age.

**Fix.** The log has a fencing token for each consumer. A position, registration or rewind is void unless it carries the current token, and each watch changes
the token before its first step. The node that writes positions to the archive after the end of a run checks it too.
A live watch learns the current token from the reply and repeats its position, so it survives a new job, or a second watch of its name.

**Limits.** A watch that needs no rewind does not wait for its token, because it must be able to read a paused run. It repeats the request between its callbacks.
Until the token is logged, a delayed position still counts. It covers only steps that the predecessor has read.
Two live watches of one name still overwrite each other's positions.

**Cost.** One more variable per consumer, and one more field in commands and their replies, so the wire version is 5.

**Test.** `test_delayed_position_does_not_advance_the_next_watch` fails without the fix, with and without a rewind.
