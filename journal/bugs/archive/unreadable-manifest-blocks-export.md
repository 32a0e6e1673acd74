# An unreadable newest manifest blocked the export of older steps

**Found by** a model tester.

**Symptom.** With `EIO` on the newest manifest, `export` refused every intact step.

**Cause.** Every offline reader loaded the run's settings from that manifest, and an older one must not stand in for it.

**Fix.** A reader that needs only one step skips unreadable manifests after it, and the consumers' files. Commands that use the settings or the last
step still fail.

**Tests.** `test_unreadable_manifest_blocks_only_the_steps_that_it_may_hold`.

**Cost.** `export` reads the newest manifest once more.
