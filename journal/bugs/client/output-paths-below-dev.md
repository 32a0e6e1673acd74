# An output path below `/dev` truncated its file

**Found by** model testers of the clients. `series --output /dev/stdout >> FILE` emptied FILE, and so did a failed export to a
link in `/dev/shm` with the link's target.

**Cause.** Any link below `/dev` or `/proc` counted as a descriptor, and was opened again with truncation.

**Fix.** A path is a descriptor only if its links lead to `/proc/self/fd`. That descriptor is duplicated, which keeps its offset and mode.

**Test.** `test_output_to_a_descriptor_keeps_the_former_content` and `test_failed_export_through_a_link_below_dev_keeps_the_target` fail
without the fix.
