# Irregular kept steps slowed every start

**Found by** a model tester of limits. After 2,000 irregular `keep_step` calls, a resume took 20 to 43 s of CPU time and `status` 2 to 5 s.

**Cause.** Applying a marked commit parsed and formatted the text of all marks, in every replay of the log.

**Fix.** A mark changes only the last range of the text, so only that is parsed and formatted. The parser likewise reads only what follows the last
range of its previous text. The stored text is the same as before. The resume now takes 0.9 s, and `status` 0.2 s.

**Tests.** `MarkedSteps.ReplayTimeIsNotQuadraticInTheMarks`, `MarkedSteps.AppendedMarksEqualThoseThatAreSetAtOnce`.

**Left.** Each commit still copies the set a few times, at 24 bytes per range, and each manifest of the archive lists all marks.
