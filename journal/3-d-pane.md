# The 3-D pane

**The problem.** The cluster casts a picture in tens of milliseconds to seconds, and one costs about five slices. A pane must feel direct, and must not spend the cluster on pictures that nobody will see.

## What it asks for

| Option | Why, or why not |
|---|---|
| A request for each movement of the pointer | Sixty a second, nearly all thrown away, and a token may have only eight |
| Abort the last request at each movement | A steady drag shows nothing if a picture takes longer than the gap between two movements |
| Never abort | The first movement waits for an exact picture, which may take seconds |
| **One in flight, always of the newest view. Only an exact picture is aborted** | Chosen. The rate follows the cluster and the link by itself |

A view is at rest 150 ms after its last change. So there is no separate state for a drag, and keys, sliders, links and time points all behave alike. A click's request takes the same lane.
After a failure the next request waits a second even in a drag, so that a busy gateway is not asked at the pointer's rate.

The pictures go by HTTP and not by the slices' WebSocket. They are finished on the gateway, so the worker has nothing to merge or to cache.

## Measured

Headless Chromium at 1366 × 768, four nodes and the gateway shared two cores of a busy machine. The scan was a real CT of 512 × 512 × 135. A script dragged for 3 s, three times for each row.

| Preset | Pane | Coarse pictures a second | From the last movement to the exact picture |
|---|---|---|---|
| Bone | A quarter | 31 to 39 | 241 to 304 ms |
| Bone | Enlarged | 26 to 32 | 250 to 277 ms |
| Translucent | A quarter | 33 to 42 | 250 to 322 ms |
| Translucent | Enlarged | 24 to 25 | 367 to 401 ms |
| Maximum | A quarter | 26 to 34 | 241 to 280 ms |
| Maximum | Enlarged | 26 to 27 | 265 to 284 ms |

That left nothing for a controller of the coarse picture's size to gain here, so none was built. A slow link and a scan of many gigabytes were not measured.

## What the screenshots changed

- In a quarter of a laptop's screen, the level that suits the pixels is level 1 for an ordinary CT, so the pane was reduced even at rest. Up to 2²⁸ voxels it now asks for level 0.
- A PET's maximum was white all over. Its window comes from percentiles of the voxels, and ended at an SUV of 2.4. Anything in SUV now starts from 0 to 6.

## Where it goes

A fifth pane would leave each about 370 pixels at 1366 × 768, and the curved reformat already is the fifth. So it takes the oblique pane's place, which also gives it that pane's keys and its part in links and comparisons.
Its controls are in the side bar, since a panel over a pane of 335 pixels would hide the picture that it changes. The curve's height is the square root of the opacity: the translucent preset has four points under 0.03.

A class does not follow into 3-D. Followers share their slices, but each would have its own picture cast.
