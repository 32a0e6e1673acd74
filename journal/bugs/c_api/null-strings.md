# A null string crashed a C program

**Found by** a model tester of the clients. `nudge_add_configuration` with a null value, as from `getenv` or `nudge_find_override`, and
`nudge_set_kernel_name` died of SIGSEGV. The other null strings gave a message of the C++ library that named no function.

**Cause.** The pointers went straight into `std::string`.

**Fix.** `check_string` throws an error that names the function and the parameter.

**Test.** `test_null_string_is_refused`.
