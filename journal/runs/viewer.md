# The viewer's performance

    sudo unshare --net benchmarks/gateway/browser.py /dev/shm/cluster --ct DICOM_FOLDER      # 24 GB

The script starts six nodes, a gateway and headless Chromium 156 with no GPU, with TLS on every connection. The browser's
packets pass through a link with a set rate, a set delay and a queue of 50 ms. The script opens a link to a scan in a new
browser, and turns the wheel at a steady rate for 8 s, never returning to a slice. A frame is timed from its wheel event
until the page has painted it, which leaves out the compositor and the screen. A second, shorter pass compares every
frame's merged pixels with the native client's by CRC-32; all matched.

- The **CT** is a real series of 54 images of 512 × 512, repeated back and forth to a depth of 600.
- The **large scan** is a 3000 × 3000 × 1120 `uint16` phantom of 20 GB. Its oblique slice of 2560 × 2048 pixels, at one
  voxel a pixel, is a peak slice: it crosses about 7,600 extents, and its tiles are 4.7 MB.

Everything ran on one 32-core AMD EPYC guest, **which was busy with other work**: its load average was 22 to 54. Each cell
gives three runs, in order.

## At 50 Mbit/s, with a round trip of 30 ms

| View | Pixels in a pane | Slices a second, asked | Painted | Median wait, ms | p99 | Exact after stopping, ms | While moving |
|---|---|---|---|---|---|---|---|
| CT, stored slices | 1672 × 1006 | 31 | 31, 31, 31 | 18, 18, 20 | 69, 71, 70 | 127, 123, 158 | The stored voxels |
| The same, on a dense screen | 2960 × 1852 | 31 | 30.9, 30.6, 28.7 | 32, 31, 53 | 75, 90, 153 | 188, 156, 178 | The stored voxels |
| CT, four panes, of which two move | 835 × 502 | 31 in all | 31, 31, 31 | 18, 16, 22 | 75, 39, 120 | 10, 13, 26 | Exact |
| CT, oblique | 1672 × 1006 | 20 | 20, 20, 19.6 | 31, 21, 31 | 73, 54, 240 | 485, 467, 308 | One pixel a voxel |
| Large scan | 2560 × 2048 | 15.5 | 15.5, 15.5, 14.7 | 50, 44, 74 | 206, 166, 216 | 986, 964, 977 | A quarter of the resolution |
| Large scan, in single steps | 2560 × 2048 | 3 | 3, 3, 3 | 52, 47, 63 | 113, 139, 137 | 980, 964, 1,008 | A quarter of the resolution |

A wait can be shorter than the round trip, because steady scrolling is fetched ahead. The large scan's exact slice takes
the link for 0.78 s.

From following a link to the first picture took a median of 0.70 s over those 18 runs. Five took over 1 s, and the longest 2.0 s.
At a load average of 86, one run of stored slices fell to 16 a second.

## Peak slices at 1 Gbit/s

The round trip is 1 ms, and packets hold up to 60,000 bytes, since the script cannot pass small ones that fast.

| Slices a second, asked | Painted | Median wait, ms | p99 | Frames that were exact |
|---|---|---|---|---|
| 15.5 | 15.5, 11.9, 13.7 | 90, 133, 150 | 136, 609, 401 | All, 93 of 96, all |

**Two of the three runs miss the goal of 15 a second with a p99 of 200 ms.** The browser's CPU is the limit. For each
slice the worker takes about 17 ms to merge, 9 ms to copy and 11 ms to shade, and the page takes 16 ms to draw. These times
grow when other programs compete for the machine. It has not been measured on a quiet one.
