# A fork during a name look-up

`getaddrinfo` takes locks of the process. With three threads looking up `localhost`, a child hung in its own first look-up after about 275 forks in all.

Holding a `SharedStateUse` would have let a dead name server hold up forks and exits for its whole timeout. So look-ups have a gate of their own, and `fork` waits for them until the newest is a second old.
By then it is almost surely waiting for the network, with no lock held. Afterwards 10,000 forks passed.
