# Cubes and whole copies on sixty machines

**The question, written before the run.** One machine has no slow hosts and no links. What does asking by the cube gain on separate machines?
And does a second copy that is whole shorten the tail beside slow hosts and a dead rack? It locks 0.7.2's readers out of new scans, so it must.
Sixty storage machines are the fewest that have four cells and several slow hosts.
