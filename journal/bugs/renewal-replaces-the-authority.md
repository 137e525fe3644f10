# A renewal replaced the authority that browsers trust

**Found by** a model as tester. `certificate` advises keeping `ca-key.pem` elsewhere, and repeating the command. With the key put away, the repeat exited with 0 and overwrote `ca.pem` and `server.pem` under a new authority, which no browser trusted. It overwrote a node's `ca.pem` too, if given that folder.

**Cause.** A folder without the key was taken for a new one.

**Fix.** A folder that has either certificate and lacks the key is refused, with what to do.

**Test.** `test_a_renewal_without_the_authoritys_key_changes_nothing`, which fails with 0.7.1.

**Cost.** If the first run is killed between its first two files, the folder must be emptied by hand.
