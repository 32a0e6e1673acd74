# The simulated operator did not follow a pause reason after `recover`

- **Found by:** a model developer, with seed 10060 of `fault_campaign --stalls`.
- **Symptom:** "nothing was committed after step 8 for 241 s". Two of 6 nodes had been drained, and two voters had then
  lost their disks. After `recover`, all 4 nodes asked to be started with `--nodes 4`.
- **Cause:** an error of the simulator; the nodes did as documented. Its operator always passed the initial `--nodes`.
- **Fix:** if all nodes give that reason, and drains have left fewer machines than `--nodes`, it starts them again with
  their count. Any other such pause still fails the seed.
- **Again after the last step:** seed 1088 of `--nodes-per-rack 2` lost two disks after the final commit. There the
  operator acted only once, so repair never began. It now follows the second reason there too.
- **Tests:** `recover_after_drains` and `recover_after_drain_and_finish`, which run those seeds.
