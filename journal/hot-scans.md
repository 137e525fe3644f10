# Letting the whole cluster serve a hot scan

With 300 of 400 viewers on one plane, p99 was [2,314 ms on 240 machines](the-full-size.md#the-crowd). Only an extent's two holders could cut it, and they share a cell.
`build/benchmarks/crowd_sim --coarseness 2 --seed 11` gives 1,513 ms with `--no-spread`, and 133 ms with [caching nodes](../docs/protocol.md#crowds).
