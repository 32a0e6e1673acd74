# An empty `--set` value turns an input file off

**Found by** a model tester of the clients. `--set import.path=$STATE` with an unset variable exited with 0, and started
from the initializer. By the code, a key of `get_file` becomes "no file" in the same way. The manual says that an empty
value is refused, and every other option does so.

**Cause.** The common check sees the whole text `KEY=`, which is not empty. `Parameters` then takes the value for an
empty string. `--set 'KEY=""'` can already say that on purpose.

**Fix.** `KEY=` is refused for `import.path` and the keys of `get_file`. Refusing it for every key was rejected: the shell
also turns `--set import.variables.metric=""` into that, where the empty value is the documented one.

**Cost.** A script that turns a file off has to write `--set 'KEY=""'`.

**Test.** `test_empty_override_does_not_turn_the_import_off`.
