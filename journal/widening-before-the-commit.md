# An ingest widens its layout before its commit

A layout was chosen when an ingest began, and could only lose nodes. Four bugs followed: a restarted rack got no copy, a third copy that was
set meanwhile was ignored, a draft on two nodes was discarded for that setting, and a draft could not outlive a lost node.

Now the client's last call before its commit is `ingest.widen`. If the settings and the nodes that answer call for more copies or racks than
the layout has, the pending ingest gains the group's other writable nodes, and they copy their shares from the holders. The commit itself
refuses too few copies. Two nodes are therefore enough to carry a draft to its end.

| Option | Why not |
|---|---|
| Only take back the nodes that the uploader dropped | It does nothing for a draft that began without them, or for a new machine |
| Let a draft gain nodes whenever a share joins | Running shares would disagree on the layout |
| Have the commit refuse too few racks | A rack that only the client cannot reach would then stop every ingest |
| Commit, and wait for repair | The version would be current, and might have replaced another, before it had its copies |

Each ingest pays one more call, with one read of the catalog. While a rack is down, it also waits 200 ms for that rack's nodes, or 1.5 s
until they are known to be down. A node of 0.6.0 lacks the call, and the client then commits as before.
