# Ids ran out, and flights and deposits exceeded the memory bound

**Found by** a model tester.

## Ids

A source in a kernel of 256 tasks failed after 275,000 particles with `max_level = 10`. Each particle of task 0 took 256 counters, and a root patch used one of the 2^30 slots that it covers.

`create_particle` returns the id at once, so a task cannot know how many the others take. Task 0 now gets every second id, and a patch uses all its slots. That begins only
after a sixteenth of the counters, so programs that were far from the limit keep their ids and random numbers. A stored counter keeps its meaning.

A limit remains: a patch of the finest level has one slot, and each kernel that creates particles uses at least one counter. Lifting it needs a global prefix sum per kernel, or ids of over 62 bits.

**Test.** `HaveUniqueIdsForASourceOnAMeshOfManyLevels`.

## Long flights

20 MiB of particles that crossed 24 patches took 980 MiB, because the last task received the parcels of all rounds. Each round now forwards what has arrived, so its parcels can be released.
That gave 235 MiB. Releasing the parcels of the kernel's tasks and the block between two stages early gave 180, against 141 for short flights. It costs one more copy of each
arrival and each new particle, and changes no result.

## Split deposits

53 tasks each held a dense copy of the deposited fields, 1,340 MiB in all. Sparse messages would not help, since unsorted particles touch most cells. Fewer tasks would change the ids and the rounding. Now the tasks
run in batches, and a task between two batches adds their values in the former order, so no result changes, and the node takes 303 MiB. A patch with few particles per cell and many components uses fewer workers at once.

**Test.** `test_particle_memory.py`.
