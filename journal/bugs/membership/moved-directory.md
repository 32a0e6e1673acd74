# A moved directory and its former node evicted each other

**Found by** a model tester of membership. A suspended node's directory was copied to a new node, and the former node
continued. They alternated as members, 8 epochs in 70 s.

**Cause.** The coordinator took a joiner with a member's disk id for proof that the member was gone.

**Fix.** A joiner at another address waits until that member is evicted for a failure of its own, and the coordinator logs
a warning. A move from a silent machine therefore waits about 2 s.

**Test.** `LifecycleTest.FormerNodeOfAMovedDirectoryDoesNotEvictTheNewOne`.
