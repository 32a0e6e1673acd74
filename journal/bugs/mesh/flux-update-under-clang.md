# No flux update compiled with Clang 14

**Found by** a model tester of the numerics. The compiler refused an operand of the assembly in `prefetch_line`.

**Cause.** That statement works around an assumption of g++, but applied to every x86-64 compiler.

**Fix.** Clang uses `__builtin_prefetch`.

**Test.** `tests/test_clang.py`.
