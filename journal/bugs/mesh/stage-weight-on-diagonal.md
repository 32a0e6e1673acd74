# Weights along different axes counted as equal

**Found by** a model tester of the numerics. A state with the weight 1 + x and a stage with 1 + y were accepted, and the
integral changed by 1%.

**Cause.** The weights were compared in 16 cells along the diagonal.

**Fix.** They are compared in the corners and in 4,088 cells of a low-discrepancy sequence, once when the program
starts.

**Test.** `IsRefusedWithAVolumeWeightAlongAnotherAxis`.
