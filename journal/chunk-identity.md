# Chunk identity without trusting a hash

**Problem.** Two masks of 32-bit zeros and ones, 2 KiB each, have the same XXH3-128 hash. A segment stored a chunk only if its hash was new,
so step 2 read back as step 1, and `verify` agreed. The hash was also the key when unchanged chunks were fetched for a new
segment, in archive parts, and when a background copy decided what had changed.

| option | why not |
|---|---|
| A cryptographic hash | It would change every digest and the stored formats, or add a second, slower pass over all stored bytes. |
| Store whatever was declared as written | A steady field, or a block declared as written whole, would be stored in every step. 0.1 stored it once per segment. |
| Keep every stored chunk for a byte comparison | It keeps whole blocks alive, up to a segment of them. |
| **A serial per hashed content, and a private copy once a hash repeats** | Chosen. |

These were compared on paper. A chunk gets a new process-wide serial whenever a write was declared, and hash and serial together are
the key everywhere. When a segment sees a known hash with a new serial, it stores the chunk and copies it, and compares later ones with that
copy. So repeated content is stored twice per segment instead of once, and content that never repeats costs nothing. The copies are limited
to 256 MiB per segment. The file format is unchanged, since records refer to chunks by offset.

Serials are never encoded. They depend on thread timing, and would make the simulator's messages differ between runs of one seed.

Two different steps can still have equal digests. A digest finds corruption and accidental differences; only exports prove equality.
