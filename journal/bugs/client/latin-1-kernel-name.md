# A kernel name in Latin-1 failed a completed run

**Found by** a model tester of the clients. `run` exited with 1: "error: finished at step 5".

**Cause.** The JSON library throws on invalid UTF-8, and the report has the kernels' names.

**Fix.** The reports of all commands replace such bytes with U+FFFD, as `status` and the dashboard already did.

**Test.** `test_report_accepts_a_kernel_name_in_latin_1` fails for `run` and `simulate` without the fix. The original reproduction passes.
