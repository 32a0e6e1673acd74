# A factory's floating-point mode leaked into its second call

**Found by** a model tester of the core. A factory built a table and then set flush to zero. With an added node, 192 of 200 committed digests were wrong, without an error.

**Cause.** Added nodes and `--from` call the factory twice, and the second call began in the mode of the first. The fingerprint is taken afterwards, so it was equal.

**Fix.** Each call begins in the mode of `main`, with its traps. That alone would break a factory that sets the mode only once per process. So if a call does not
arrive at the mode of the former one, it is repeated in that mode.

**Left.** A factory that computes constants and then sets the mode only once per process gets other constants in the second call. It depends on hidden state.

**Test.** `test_unchanged_program_continues_with_the_digests_of_the_reference` with `mode_after_constant`, and with `mode_set_once` for the second case.
