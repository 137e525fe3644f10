# What we take from CAP

## The problem

Microtome has a pipelined split-merge design, and we studied CAP before fixing it. One slice
is 8,000 reads, 8,000 cuts and 8,000 merges over 240 nodes, and no stage may wait for another.

## What we read

The abstract of the CAP tutorial (EPFL Infoscience record 99849), and notes on the abstracts of PS², the
Visible Human slice server and DPS. A search for the full texts found only the same abstract again, so
what we say of CAP's flow control (a cap on the tokens between a split and its merge) is recalled, not
read. The abstract confirms the rest: a precompiler, sequential operations, parallel constructs that
state the flow between them, and a map from threads to processes.

## Taken

- **The programmer writes sequential operations, and the runtime overlaps them.** `SliceJob` has a
  `split`, a `route` and a `merge` of a few lines each, and knows nothing of sockets or failures.
- **The window between split and merge is the flow control.** Ours counts bytes, not tokens, since
  a tile is anything from 2 bytes to 128 KiB.
- **A disk read is an operation of the graph** (PS²), so resident extents are cut while others load.

## Left

- **The precompiler.** Virtual functions and lambdas do that job today.
- **A message for each token.** The design's peak is 48 million tokens a second. Tokens stay per extent
  inside each process, and travel as one batch for each node.
- **Checkpoints and backup threads** (DPS). A tile of an immutable version can simply be cut again, so the
  only recovery state is one small token for each extent at the client.
- **A general graph type**, with combinators for any shape. The product has two shapes: gather from either
  of two holders (slices, slabs, export, repair), and a local windowed pipeline (ingest's encoding,
  export's decoding). Nearly all of gather's code is about replicas and failures, which no combinator
  would express, so it is one class with the operations plugged in. We did not build the combinators, so
  this is a judgement, not a measurement.

## What CAP did not face

Nothing that we read mentions replicas, versions or clients that stall. Those are in
`telling-slow-from-dead.md` and `credits-and-turns.md`.
