# A resume waited 60 s for each read of a hung archive

- **Found by:** a model developer, while fixing [the rejoin](rejoin-with-hung-archive.md).
- **Symptom:** If the archive hung after the start-up probe, the resume took 121 s. A log restart that continues an invocation reads no archive.
- **Cause:** The node that begins an invocation lists the archive twice, and each call had its own timeout.
- **Fix:** For 60 s after a timeout, a call fails at once while the earlier one for its path is unanswered. The resume then took 62 s.
- **Rejected:** Skipping the first wait. That read checks whether the archive is ahead of the disks, and a slow archive must pass it.
- **Test:** `LinuxDisk.ReadsOfAHangingArchiveShareOneTimeout` failed without the fix.
