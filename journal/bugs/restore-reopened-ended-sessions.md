# A restore let a barred person read again

**Found by** a model as tester, before 0.8.0 was released. After a loss of every disk and a restore, a person whom `token revoke` had barred before the backup could read again.
So could the links of a revoked gateway's sessions, and those of a group that had lost its grant.

**Cause.** Backups left out all sessions, since their notices would pile up. And a link had only its maker's id, which a new book does not list until that token is used.

**Fix.** A backup keeps the notices of ended sessions apart, and drops each once it has expired by the cluster's clock. A link names its gateway's token, and one group through which its maker reads the scan. The book falls back on those.

**Test.** `test_ended_sessions_and_their_links_stay_ended`.

**Cost.** Whoever has a link can read the name of that group in it.

**A presentation.** Its link named only its maker, so a gateway's revocation after the restore did not end it. It now names the gateway too.

**A link from a link.** One that was made while the book lacked its maker named neither the gateway nor the group, and so outlived their revocation. A link now makes no other until the node has seen its maker.

**A presentation.** Its token names the session that began it, and has no room for that session's gateway. So a restore reopened the presentations of a revoked gateway. A backup now keeps a notice for each presentation whose maker has ended.
