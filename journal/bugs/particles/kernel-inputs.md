# What particle kernels and the criterion saw

**Found by** model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| One fast tracer changed the random numbers of all later kernels. | Each further stage of an exchange counted as a branch, which is part of a stream's position. | Those stages have a number of their own in their tags and reductions. A wall rule's stream names the kernel, not the stage in which the particle meets the wall. | `DrawsTheSameNumbersWhateverTheFlightsOfOtherParticles` |
| A source on an inner wall emitted twice. | The patches on both sides included the wall. | `contains_position` has bounds of its own. The bounds of the stored particles stay, since a rule may leave a particle on either side of the wall, and stored runs have such particles. | `FindsAPositionOnAnInnerWallInOnePatch` |
| With 2 coordinates on a 3D mesh, `interpolate` and `add` used the ghost plane below the patch. | They chose the 2D stencil. | They throw, as do `find_cell` and `contains_position`. | `RefusesAPositionOfTwoCoordinatesOnAMeshOfThreeAxes` |
| The criterion saw the time of the step's end. | A particle kernel without deposits did not count as the first kernel. | It does. | `LetsTheCriterionSeeTheScalarsOfTheStartOfTheStep` |

**Cost.** One predictable branch per access with 2 coordinates.
