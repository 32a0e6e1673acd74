# A factory's floating-point mode leaked into its second call

**Found by** a model tester of the core. A factory built a table and then set flush to zero. With an added node, 192 of 200 committed digests were wrong, without an error.

**Cause.** Added nodes and `--from` call the factory twice, and the second call began in the mode of the first. The fingerprint is taken afterwards, so it was equal.

**Fix.** Each call begins in the mode of `main`, with its traps. That alone would break a factory that sets the mode only once per process. So a second call with the
same options, as under `--from`, returns the first application. One with another scale is refused unless it arrives at the same mode.

**Failed attempt.** Such a call was repeated in the mode of the first. A second model tester showed that this is the old leak if the constants precede the mode.
The runtime cannot tell which of the two orders a factory has.

**Cost.** A factory that sets the mode once and before its constants worked on added nodes, and now needs the upgrade step or `--scale`.

**Tests.** `test_unchanged_program_continues_with_the_digests_of_the_reference` with the three `mode` cases, `test_added_node_has_the_constants_of_the_founders_or_is_refused`.
