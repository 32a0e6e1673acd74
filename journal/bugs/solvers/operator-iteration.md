# An operator saw the iteration of another loop

**Found by** a model tester of the numerics. In a continuation loop, `get_iteration()` in the operator gave 0.

**Cause.** The library's own loop around the operator was the innermost one, and its jumps never set that loop's
counter.

**Fix.** The start of the call copies the enclosing loop's counter into it. This costs nothing.

**Test.** `GivesItsOperatorTheIterationOfTheEnclosingLoop`.
