# Repeating the command of a finished run erased its page

**Found by** a review of the dashboard. The timelines and the `--dashboard` file were replaced by empty ones, whose
unknown counts showed as 0.

**Cause.** A node deleted its timeline at every start, and wrote one for an invocation without steps.

**Fix.** The reader discards outdated timelines instead. An invocation that starts at the final step writes none, and
`run` keeps an existing page if it has no timeline. Unknown counts show as a dash.

**Test.** `test_repeated_command_keeps_the_page_of_a_finished_run`.
