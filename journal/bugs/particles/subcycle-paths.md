# A subcycle bent the paths of particles

**Found by** a model tester: 272 of 1,000 particles ended on the wrong side of an X-point. The earlier random test had no X-point, and a
twist-shift that was the same everywhere, so any path gave the right end.

**Cause.** A particle that waited for the end of a substep was stored without its path, which then restarted from the nearest point of the patch.

**Fix.** Its path is kept in a block beside the species, by id. Keeping only the exit point is right for one move, but a second kernel or
a second fine substep can bend the path, and can even bring the particle back around the X-point. So the record has waypoints.
A first version missed a particle that returned and then moved within its patch, which 600 seeds of the test found at seed 73. Each kernel now extends the records first.

A wall of another patch acts only when the particle is passed on. That is exact for a straight flight and a reflection. If a later move has
already brought the particle back, the rule gets the waypoint beyond the wall, and the later moves are added unchanged.

**Cost.** In a subcycle, one more copy and a hash lookup per particle that leaves its patch. The order of particles changes, and with it the rounding.

**Test.** `MatchARayTracer`, on random connections, walls, levels and subcycles.
