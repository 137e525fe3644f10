# Time points and channels in the viewer

**The problem.** Each cardiac phase was a scan, so going to the next reset the view, and channels could not be seen together. The target is 15 time points a second with the view kept. This is a6e62e4a's design, with the changes below.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who joins a picture's channels? | The worker, as it already joined an image and its labels. It draws them only if their versions agree | One request for several frames would save round trips, but needs a new tile format |
| What does a loop show? | Previews of one pixel a voxel, never coarser. Time moves on only when each pane has drawn, and the cache of recent slices holds the lap | a6e62e4a asked for exact slices, which cost a pixel for each of the screen's even where voxels are larger. Coarse previews would never sharpen, since a loop has no rest |
| What loads ahead? | The next three time points while the reader moves through time, and the stack of slices only after a move in space | Each time point has its own stack, so every step would start to load hundreds of slices. This is by reasoning |
| Are channels mixed at first? | Not for CT, MR and the like, whose channels are echoes or energies | Two energies in green and red cannot be read as a CT |
| Which time point has an overlay? | The image's, if it has as many, or its only one. Any other is refused | Taking the first would draw one phase's mask on all of them |

From a6e62e4a:

- The first default colours were green, magenta and cyan. A screenshot of three channels was almost all cyan, since each primary was in two of them. They are now green, red and blue.
- A socket has eight slices in hand. Four panes of three channels are twelve, so one channel could wait and be replaced while the others were cut. The scheduler therefore keeps only two pictures in flight. This is by reasoning; the failure was not reproduced.
- Alone in Node, mixing three channels of 1920 × 1080 took a median of 27 ms with a pass for each channel, 29 ms a row at a time, and 22 ms in one pass. We had guessed that memory traffic was the cost, and the rows disproved that.

## Measured

`benchmarks/gateway/frames.py` ran three times, with Chromium, three nodes, the gateway and the link on three cores of a busy machine. The scans are phantoms of 20 time points, held in the nodes' caches. The page asked for 15 a second, so this shows whether it keeps up, and not its limit. All 360 checked pictures were right; of a picture's channels only the first is checked.

| Time points a second, least and most | First lap | Later laps |
|---|---|---|
| 512 × 512, four panes at 1280 × 800, 1 Gbit/s, playing | 15.4 to 16.0 | 15.0 |
| The same, pressing `T` | 15.6 to 15.9 | 15.1 to 15.2 |
| One pane, 50 Mbit/s and 30 ms, playing | 15.2 to 15.5 | 15.0 |
| The same, pressing `T`. Up to 16 of 91 pictures were coarse | 15.9 to 16.5 | 15.2 |
| Three channels of 1024 × 1024, four panes, 1 Gbit/s | 15.1 to 15.9 | 15.0 |
| The same in one pane, in a window of 1600 × 1000 | **11.3 to 12.4** | 15.1 |

The last row's first lap misses. One worker decodes and mixes all three channels, and their slices are too large to be fetched ahead. Which of the two costs more was not measured. Left to try: a worker for each channel, or mixing in WebAssembly.
