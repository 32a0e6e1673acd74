# An empty `--set` value turns an input file off

**Found by** a model tester of the clients. `--set import.path=$STATE` with an unset variable exited with 0, and started
from the initializer. By the code, a key of `get_file` becomes "no file" in the same way. The manual says that an empty
value is refused, and every other option does so.

**Cause.** The common check sees the whole text `KEY=`, which is not empty. `Parameters` then takes the value for an
empty string. `--set 'KEY=""'` can already say that on purpose.

**Fix.** None yet: the bug is open.

**Test.** `test_empty_override_does_not_turn_the_import_off`, which is expected to fail.
