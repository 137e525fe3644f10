# A plug-in crashed its host at exit

**Found by** a model as tester. A host that used OpenSSL before it loaded the library crashed in 105 of 900 exits.

**Cause.** OpenSSL had already registered its cleanup, and ran it while the library's threads shook hands.

**Fix.** OpenSSL calls `close_shared_state` before it frees anything. A plain `atexit` was rejected: it would also stop the threads of programs that destroy a static client later.

**Test.** `SharedStateDeathTest.OpenSslIsNotTornDownDuringAUse`. It was not run without the fix.

**Cost.** By reading, such a host can hang if it uses or destroys a client after OpenSSL has been torn down.
