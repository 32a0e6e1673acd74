# Coarse exports ignored the volume_weight and the restriction

**Found by** two model testers. The weighted integral of a level-0 export was off by 5%, and the labels 1 and 5 gave
[the label 3](export-averages-labels.md).

**Cause.** An export has only the stored step and the configuration, which had neither.

**Fix.** The configuration names the restriction. Each refined patch stores the weights of its cells, with one layer
along axes on which they do not vary. Fields with equal weights share the block. Two options were rejected on paper.
Asking the program needs its input file for every export. Tables per axis in the configuration fit only separable
weights, and grow with the mesh.

**Cost.** The digests of refined programs with a `volume_weight` change. A radius takes one row per refined patch, and a
general weight as much as one component. It never changes, so it is not stored again. Steps of earlier versions have no
weights, and are averaged as before.

**Test.** `KeepWeightedIntegralsAndLabels`.
