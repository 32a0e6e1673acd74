# The disk forecast ignored `keep_step`

**Found by** a model tester.

**Symptom.** Outputs without an archive filled the disks with no warning.

**Cause.** The forecast counted only `--keep-every`.

**Fix.** It adds the rate of the marked steps so far. Outputs can be rarer than the measurement is long, so it is repeated at each one until it has
warned.

**Tests.** `DiskForecast.CountsTheStepsThatTheProgramKeeps`.

**Cost.** None.
