# Concurrent Slurm tests could collide on a port

**Found by** a model developer, who once saw "Address already in use".

**Cause.** The tests on loopback had different job ids, but the ports are a hash of the id into 10,000 values.

**Fix.** Each test locks the ports of its job ids, and takes other ids if one is locked.
