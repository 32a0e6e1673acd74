# `--from` reinterpreted structs, and initialized at the wrong time

**Found by** model testers.

| symptom | cause | fix |
|---|---|---|
| A former `double mass` was read as a float and an integer. | Only attributes of equal names were compared. | Attributes that overlap must have one name. The configuration also lists the types of all members, found by [probes](unset-bytes.md), since unnamed ones can change too. An older source lacks that list, and is checked by its attributes alone. |
| The initializers of new fields and species saw `time` = 0. | The scalars were copied last. | They are copied first. |
| From a step below `max_level`, a new import or `refine_initial_state` gave a mixture of two states with different times. | Those steps became setup steps, which initialize each new patch. | The first step fails. Running without setup steps would need the origin's step in every later resume, and `--from-step` avoids the case. |
| The same happened with another file under the same options. | The new run recorded its own fingerprint. | It is compared with the source's. |
| A new field ignored its import, and stayed 0. | The conversion ran only the initializer. | It also reads the file, if that has a new field. The nodes compare their files, as at a start. |

The conversion does not know its step, so it marks the cursor, and the first stage decides. For the same reason `get_step()` is 0 in those
initializers.

**Cost.** Renaming an attribute is now refused too, since it cannot be told from a change of meaning.

**Tests.** `AreNotContinuedWithOtherMembers`, `AndFieldsThatAContinuationAddsSeeTheScalarsOfTheSource` and
`RefusesSetupStepsAfterAnotherInitialState`, and `test_continued_import.py`.
