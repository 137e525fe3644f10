# The watcher lost a cluster whose nodes were replaced

**Found by** a model as tester. `import --watch` ran while three nodes joined and the first three were retired, one at a time, with series arriving in between. Once the third had gone, every series failed with "cannot reach the cluster" until the importer was restarted. The files stayed in the folder.

**Cause.** An import calls the catalog through its client, and through a second directory that is meant for short commands. That one read the list of nodes only at its start.

**Fix.** The watcher reads the list before each look at its folder.

**Test.** `test_it_outlasts_the_nodes_that_it_first_knew`, which failed without the fix.

**Cost.** One call to a node for each look, which is at most four a second. While no node answers, a look waits for that call to fail.

The first guess was that a client with no open scan follows the nodes by itself. It does so only at an open or an ingest. So an importer that stores nothing from the arrival of the first new node until the last old one has gone still knows no running node, like any client that was not used meanwhile, and needs a new client file.
