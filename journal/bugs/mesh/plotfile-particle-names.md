# Two particle attributes gave one plotfile variable

**Found by** two model testers. With an array `v` and a number `v_0`, yt could not open the plotfile. An attribute `cpu` was mixed with the ids.

**Cause.** The names were compared before the indices of arrays were added, and not with those that readers use themselves.

**Fix.** The writer appends `_` to the later name. Refusing the program, as for fields, would have left stored runs without a readable plotfile. It costs nothing.

**Test.** `test_particle_attributes_have_distinct_names_in_a_plotfile`.
