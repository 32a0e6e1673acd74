# `run` fails with a JSON exception for a path that is not UTF-8

**Found by** a model tester of the clients. A data directory with a Latin-1 name gave `[json.exception.type_error.316]
invalid UTF-8 byte`, which names no argument. A `--set` value in Latin-1 gave the same exception.

**Cause.** `endpoints.json` and `cluster.json` hold paths and arguments as JSON strings, and `dump` throws for other
bytes. The client cache stores its path as hexadecimal digits for that reason.

**Fix.** Such text is written as the array of its bytes, so the `argv` of a node stays exact. UTF-8 text is written as
before. Python's escapes for such bytes, lone surrogates, were rejected because the JSON library cannot parse them.

**Test.** `test_run_accepts_a_data_directory_in_any_encoding`.
