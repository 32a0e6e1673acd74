# A watch that had every step failed after a slow final step

**Found by** a model tester of the clients. The final step took 16 s, the nodes exited after 10 s, and the watch waited for its timeout and exited with 1.

**Cause.** Only a further poll told the client of the end.

**Fix.** Each reply has the final step. A watch that has delivered it, or the last step of an ended run, returns if no node answers.

**Left.** A watch cannot learn of a stop that both begins and ends during one callback. It then waits for a resume, as after a crash.

**Test.** `test_watch_ends_after_a_final_step_that_outlasts_the_nodes`.
