# `--from` dropped lagged results if the new run had setup steps

**Found by** a model tester of the clients. A source had `max_level = 2` and no import. A run that continued from its step 2 and added an
import, or `refine_initial_state`, got the `initial_value` of a lagged reduction in steps 3 and 4, instead of the source's results. The
manual says that nothing changes from step `max_level` on.

**Cause.** `get_awaited_key` awaited no result of the steps up to `max_level` if the program has setup steps. But the source had run
kernels in them.

**Fix.** A setup step stores an empty result for each lagged reduction, which already stood for the `initial_value`. So later steps always
await the result, whoever has computed that step. A flag in the descriptor was rejected, because it would change the digests.

**Cost.** The commits of setup steps have those empty results. No digest changes.

**Test.** `test_lagged_reductions_carry_over_into_a_run_with_setup_steps`.
