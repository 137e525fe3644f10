# Asking by the cube

A peak slice was 8,000 tokens in the client, though it asks about 70 nodes. Planning, routing and settling them took 2.3 to 3.1 ms, and the merge of their tiles 4 to 6.
[Pieces](pieces.md) had shown that a cube is cut in 0.65 of that time and merged in 0.35. This is how they came onto the wire.

## What a token is

The runtime has hedges, declines, searches, deals and verdicts, all by the extent, with 200 tests. The question was how much of that to write again for cubes.

| Option | Verdict |
|---|---|
| Keep a token for each extent, and only bundle them on the wire | Not built. It keeps the client's 2.3 ms, which is also a quarter of a gateway's CPU |
| A token is a cube and a set of its cells, as [first designed](the-next-data-path.md). Nodes decline cells | Not built. Every rule would need a form for sets, and stripes and nodes of 0.7.2 need extents anyway |
| **A token is a cube until anything unusual happens, and is then broken up into its extents** | The old rules stay as they are. `src/flow/cubes.cpp` has 70 lines |

So an ask names only whole cubes, and a node declines a cube without saying which extents it lacks. The client works that out: it is what no piece has covered.
It takes them as late and not as lacked, and learns the truth when it asks for each. That costs a round trip only if the other holder fails too, and no verdict ever rests on a cube.

A hedge of a striped cube is a break-up while the first ask is still out. Its extents inherit that ask, so a piece that comes late still settles them.
Ignoring it would have been simpler, but the hedge goes to cold nodes and often loses.

A cube is broken up if it would take over half of the window. So slow links keep the small steps on which the 2 s verdict was tuned.

## What a node waits for

A piece needs its extents pinned together, and a session used to hold no pin between turns.

| Option | Verdict |
|---|---|
| Unpin, and look the cube up again when its reads have ended | Not built. With nothing shared, nearly every cube has a miss, so look-ups double. A cache smaller than a cube would never finish |
| Wait for all, pinned | Not built. A hung disk would pin 200 extents, and a hedge would ask for all of them and not three |
| **Pin for up to 3 ms, and then send what is there** | Any cache makes progress. A stalled client's pins go at once |

## Reading ahead

The client used to subtract the slice's list of extents from the next plane's. It now has no list, so one walk over the next plane skips what the present one owns. That takes 0.17 ms.
Having the nodes list both planes would have cost them about 1.3.

## Wrong guesses

- The kernel had been written for cubes at multiples of their side. A layout cuts each axis into equal lengths, so that no cube is a sliver. `geometry::Division` now does the same, and parts of those nest exactly.
- A magnified cube can be the whole picture, and no turn or frame could bound it. So cubes are parted until a piece has 320,000 pixels at most. A browser on a slow link gets smaller ones.
- We expected the nodes' CPU to fall as the kernel's benchmark did. It fell by far less, as the next section shows.

## What it gained

On [sixty machines](runs/cubes-on-sixty-machines.md), cubes by themselves took the client from 13.4 ms to 11 and the nodes from 40 to 39. With whole second copies too, those were 8.5 and 35.
In a profile on one machine, tokens, routes and settling are now under 0.3 ms of the client's 4.6. The rest is decoding, the cipher and copies from the socket.

On [one machine without AVX-512](runs/cubes-on-one-machine.md), against 0.7.2, the median wait fell from 13.9 ms to 10.2, and the client's CPU from 11.3 to 7.6. The nodes' rose from 37 to 42, so the total did not fall.
In overload, 11% fewer slices were on time, and each took six times the disk reads. Some small images got slower too. The targets for CPU and capacity were missed there.
