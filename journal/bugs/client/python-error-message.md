# `NudgeError` lost the cause

**Found by** a model tester of the clients. For "relative error: 0.003" the whole message was "0.003".

**Cause.** The client took the text after the last `error: ` anywhere on stderr.

**Fix.** It takes the text after the first `error: ` that starts a line.

**Test.** `test_python_error_has_the_whole_message` fails without the fix. The original reproduction passes.
