# One HTTP request exhausted the memory of `metrics` and `dashboard`

**Found by** a model tester of the transport. 256 MiB without a newline added 500 MiB of resident memory.

**Cause.** cpp-httplib 0.11 limits only a body with `Content-Length`. It buffers lines, headers and chunked bodies of any size.

**Fix.** `HttpServer` reads at most 64 KiB within 10 s, up to the empty line, and gives the library only that. It answers one request per
connection. `metrics` now refuses ranges too, since each repeated the content.

**Rejected.** A counting subclass of the library's `Stream`: its virtual functions differ between the supported versions.

**Test.** `test_large_requests_are_not_buffered` fails without the fix. The original reproduction passes.
