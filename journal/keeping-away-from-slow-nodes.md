# Keeping away from slow nodes

**The question, written before the run.** Does a weight that all clients share shorten the tail on real machines, by itself, and which rule for hedging then suits it?
The simulator has guessed its links' limits, and one machine has none. Sixty storage machines are the fewest that have four cells and several slow machines.
