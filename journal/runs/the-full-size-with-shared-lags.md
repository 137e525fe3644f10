# The full size, with shared lags

**The question, written before the run.** On 60 machines a slice asks nearly every node, and hosts were far busier than a tenth. On 240, by turns with 0.7.2,
does the p99 halve? Does a dead rack stay under 1% late, and is the start of its repair now quiet? Only the full size has 16 cells and a rack of 20.
