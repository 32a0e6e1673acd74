# A particle with a long array and a constructor did not compile

**Found by** a model tester, in a review of [the check for unions and pointers](unset-bytes.md). A struct had `double h[300]`, and a member whose constructor
was not constexpr. The check claimed that it had a pointer or a union.

**Cause.** Such a struct is inspected member by member. Each element of a built-in array counts, the count stops at 256, and the next member was taken for a
rejected one.

**Fix.** If the count reaches that limit, the struct is checked as a whole, like a class that is no aggregate. It then cannot have any `std::variant`.

**Test.** The `static_assert` on `LongHistory` in `species_test.cpp`.
