# The C API accepted invalid enumeration values

**Found by** a model tester of documented limits. Operator 3 acted as a maximum with exit code 0. Lifetime 2 was
persistent for `reference` and not for `run`.

**Cause.** Six unchecked casts in `forwarding.cpp`.

**Fix.** All go through `convert_enum`, which names the value and the type. A check behind the cast, in the C++ API, was
rejected: those enumerations have 8 bits, so 256 would pass as 0.

**Test.** `tests/test_c_api.py` fails for all six arguments at 48feb99. The original reproduction passes.
