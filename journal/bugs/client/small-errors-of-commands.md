# Small errors of the commands

**Found by** reviews of the commands. `recovering` had no reason during the census. `series --name '[n]'` looked for
`n`. A trace omitted a joining node silently. VTK misread a field named `vtkGhostType`. A lead that Python drops the
history-gap warning of `series` was reproduced.

**Cause.** In that order: no branch set the reason; CLI11 reads brackets as a list; only the traced members were
checked; the name is reserved; stderr was read only after a failure.

**Fix.** The state has a reason, the name is literal, `trace` warns, the variable is `vtkGhostType_`, and Python issues
a `RuntimeWarning` for each warning.

**Test.** `test_recovering_state_has_a_reason`, `test_series_takes_names_in_brackets_literally`,
`test_trace_warns_about_a_node_that_joins`, `PlotfileNames.GhostArrayNameOfVtkIsEscaped` and
`test_python_passes_on_the_warning_of_a_history_gap`.
