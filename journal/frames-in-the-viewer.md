# Time points, channels and two scans in the viewer

**The problem.** Going from one cardiac phase to the next reset the view, channels could not be seen together, and a scan could not be seen beside its prior.

| Question | Chosen | Not built, and why |
|---|---|---|
| Who joins a picture's channels? | The worker, as it already joined an image and its labels. It draws them only if their versions agree | One request for several frames would save round trips, but needs a new tile format |
| How does a loop get exact frames? | While it plays, every quality of an order is the exact slice, and time moves on only when each pane has drawn. The cache of recent slices holds the lap | Previews with sharpening at rest never sharpen, since a loop has no rest |
| How are two scans shown? | A second viewer, with its own worker and connection. A move in one is copied to the other | One worker for both would share the link better, but every rule on versions and failures assumes one open scan |

The two connections do not know of each other, so on a slow link each takes about half.

## What changed on the way

- The first default colours were green, magenta and cyan. A screenshot of three channels was almost all cyan, since each primary was in two of them. They are now green, red and blue.
- A socket has eight slices in hand. Four panes of three channels are twelve, so one channel could wait and be replaced while the others were cut. The scheduler therefore keeps only two pictures in flight. This is by reasoning; the failure was not reproduced.

## Measured

`benchmarks/gateway/frames.py` ran three times for each build, with Chromium, four nodes, the gateway and the link on ten cores of a busy guest. Every checked frame was right; of a picture's channels only the first is checked.

| Frames a second | Target | A pass for each channel | One pass (kept) |
|---|---|---|---|
| 20 phases on an oblique 512² plane at 50 Mbit/s, from the second lap, all exact | 30 | 30.2, 30.1, 30.2 | 30.2, 30.2, 30.2 |
| Three channels at 1920 × 1080 and 1 Gbit/s, all exact | 15 | 11.6, 10.2, 12.5 | 14.8, 11.8, 11.7 |

The channels miss. One worker decodes 6.2 million pixels a picture and then mixes them. Alone in Node, mixing took a median of 27 ms with a pass for each channel, 29 ms a row at a time, and 22 ms in one pass. We had guessed that memory traffic was the cost, and the rows disproved that. Left to try: a worker for each channel, or mixing in WebAssembly.
