# Stored NaNs differed from `reference`

**Found by** a model tester of the core, with `-march=native` and a field that allows non-finite values.

**Cause.** The scalar and the vector copy of a loop gave NaNs of different signs, and the choice of the copy depended on earlier tasks.
That is [mesh-3](vector-math-in-loop-copies.md), and the tester's case passed with its fix.

**Test.** `KernelInput.TheCopyOfALoopDoesNotDependOnEarlierTasks` covers the cause. The NaN case itself depends on the processor, and has no test.
