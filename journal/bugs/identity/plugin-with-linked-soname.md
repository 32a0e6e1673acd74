# An opened library with the soname of a linked one was not compared

**Found by** a model tester of documented limits. A resume with a changed plugin exited with 0, and gave other digests.

**Cause.** Any object whose name occurs in a `DT_NEEDED` entry counted as linked, but the walk over those entries reaches
only the first object of a name.

**Fix.** Only the first object of a name counts as linked. The identity has the hashes of both under that name.

**Test.** `test_different_content_is_refused[plugins/libphysics.so-...]` fails without the fix. The original reproduction passes.
