# Bit-fields and unions put stack bytes into the digest

**Found by** two model testers: 6 runs of one program printed 6 digests.

**Cause.** Only whole padding bytes were cleared. And `__builtin_clear_padding` counts a byte of a union as a value if any alternative uses it.

**Fix.** The mask applies bit by bit. The library cannot know a union's active member, so such a struct no longer compiles.

| way to find a union | result |
|---|---|
| `std::bit_cast` is no constant expression for a type with a union or a pointer, at any depth. | Used first. It also sees private members. But it fails for every non-literal type, such as a vector class whose constructors are not `constexpr`. |
| A `constinit` variable that is initialized by that cast. | Works for non-literal types, but is a hard error instead of a constraint. Used for those. |
| Aggregate initialization with probes that convert to any type. | Finds the members' types, so a `std::variant` of numbers of one size stays allowed. A probe is ambiguous for `std::optional`, and an unprobed member counts as a failure. |
| Normalizing the inactive bytes of a variant. | Needs each member's offset, which probes do not give. |

A member that the program leaves uninitialized still reaches the digest. Nothing tells it from a value.

**Cost.** Compile time only. **Tests.** `StoreZerosBesideABitField` and the static assertions in `species_test.cpp`.
