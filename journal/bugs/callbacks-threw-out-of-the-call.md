# An exception from `progress`, `make_sink` or `finish` came out of the call

**Found by** a model as tester. It threw from each of the C++ library's callbacks in turn. These three ended the call with the exception, and all others with an error.

**Cause.** Only the library's own threads caught exceptions. Unwinding also skipped what a failure does: an export did not interrupt its sink, so it waited for a blocked write, and an ingest was left to lapse.

**Fix.** `ingest` and `export_scan` catch whatever their source, sink or callbacks throw. An exception from `progress` fails the group of threads that it reports on, as one from a task does, and that covers `statistics` too. A draft is kept, since an exception does not show that the source has changed.

**Test.** `Callbacks.AnExceptionOnTheCallersThreadFailsAnIngest` and `Callbacks.AnExceptionOnTheCallersThreadFailsARead`. Both were seen to fail without the fix.

**Cost.** A program that caught its own exception round such a call now gets `internal`, with the exception's message.
