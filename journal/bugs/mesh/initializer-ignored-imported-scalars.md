# The initializer did not see the imported time

**Found by** a model tester of the clients. A plotfile had the time 0.75, and the initializer set a field that the file lacked from the
scalar `time`. That field was 0 on the root patches and 0.75 on the refined ones.

**Cause.** `read_patch` imported the scalars together with the fields, after the initializer. Children inherit their parent's scalars.

**Fix.** `InitialData::read_scalars` runs before the initializer. Digests change only for an import whose initializer reads an imported scalar.

**Test.** `test_initializer_sees_the_imported_time`.
