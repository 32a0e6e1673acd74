# The dashboard stood still in a recomputation

- **Found by:** a model tester, on real processes.
- **Symptom:** "Computed step" kept showing the last commit. Afterwards the expected end was 3.4 days away instead of 6 hours.
- **Cause:** The figure had the committed step as its minimum, and the forecast used the mean rate since the start.
- **Fix:** It shows the recomputed step. The forecasts of the page and of `run` cut each gap between commits at 10 times the 95th percentile. `steps_per_hour` stays the true mean.
- **Cost:** With under 20 commits the forecast still includes the gap.
- **Test:** `DashboardTest.ShowsTheRecomputedStepAndForecastsWithoutItsGap`.
