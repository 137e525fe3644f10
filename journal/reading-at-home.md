# Reading a CT at home

**The problem.** At 20 Mbit/s a noisy 512² slice takes the link for 120 ms. A model as tester saw a third to a half of a CT's slices at 30 steps a second, and
nearly all blurred at 8 a second, which the link can carry. No lossless code halves the bytes, but the link idles while the reader looks, and the stack is only 100 MB.

    sudo unshare --net benchmarks/gateway/home.py DIR --ct DICOM_FOLDER

This runs Chromium through nginx and two gateways, with TLS, at 20 Mbit/s, 40 ms and 0.5% loss each way, with BBR. The scan is a real CT of 54 slices, repeated
to 324, with noise added. Unless stated, figures are single runs on three cores of a machine whose load average was 43 to 83.

| Part | What it does | Result |
|---|---|---|
| `opening` | Follows a link in a new browser | First picture after 763 to 835 ms |
| `loading` | Loads the stack, and then scrolls it at 60 steps a second | 87% of a plain download. 299 of 301 shown, p99 103 ms; 301 and 54 ms with no shaped link on those cores |
| `jumping` | Jumps to slices that are not loaded | Median 233 ms and at most 263 while loading; 181 and 237 while not |
| `scrolling` | Scrolls straight after opening | At 4, 7 and 8 a second, and at 6 in four panes, every slice and none coarse. At 30, 157 of 181, nearly all coarse |
| `failover` | Freezes, and then kills, the gateway in use | No picture for 1.85 and 1.48 s |

## What is loaded

| Option | Verdict |
|---|---|
| The volume, as boxes, cut in the browser | Not built. It serves every direction at once, but nothing is usable until whole extents have come, and it is a second path for every view |
| A longer list of views ahead with each order | Not built. Planning hundreds of views at each notch is too slow |
| **A formula for the requests that scrolling leads to** | Chosen. It serves oblique planes and slabs too. A slice is found by its exact request, so a wrong formula costs a fetch and never a wrong picture |

Stored slices that are enlarged on screen are loaded whole and cropped, so zooming and panning keep the stack. A pane that is smaller than its slices has a stack
of its own pixels, and enlarging it starts another. A wrong guess: that this was rare. Zoom 1 fits the scan's longest side, so it is usual in four panes.

## Never in the way

Priorities in the gateway do nothing once bytes are in nginx or the kernel. Limiting whole slices in flight leaves a slice's worth of queue, which is 120 ms here and more
on slower links. So the browser grants bytes: a round trip's worth and 50 ms. The 50 ms keep the link busy while a lost packet is sent again, and are the 52 ms that a jump loses.
The window follows the mean rate, since the second best sample, which chooses previews, is raised by the burst after a loss.

A bulk slice that the reader reaches is hurried, and not asked for again, which would waste what has come. If it is still being cut, it starts again in the foreground.

## Every slice

Coarse previews were chosen for 15 frames a second, whatever the reader did. They now follow the pace of the last six steps. The oblique pane, which moves with any
other, gets little of the link while the reader is near the end of what is loaded.

Steps and frames are not in time, so slices queue for the screen. The price is that at exactly the screen's rate each frame that the browser drops adds 17 ms until the reader pauses.
That is the p99 above: the wait stayed at 16 ms until the first dropped frame. Skipping a slice would hide it, and we chose the slice.

The queue held four, so a few dropped frames cost a slice, which probably explains the 299 of 301. It now skips only if steps outrun the screen, or a slice has waited 250 ms.
A simulated stall of 200 ms loses slices with the old rule and none with the new. Two runs of `loading` then showed all 301, with p99s of 38 and 51 ms, and loaded at 87 and 92% of a plain download.

## The first picture

It is a chain of about twelve round trips. The first probe now follows `hello` at once, the first picture is of 14 kB, and a script of one packet starts the worker and the module.
That script moved the worker's start from 345 to 230 ms, but `ready` only from 660 to 590. The others were not timed alone.
A screenshot showed that a link to one pane first fetched a slice of the four-pane size.

The page's own timings then showed three more waits. The worker's code came after 340 ms, and only then did the WebSocket begin its four round trips. The module, 200 kB, came at
470 to 500 ms. And the first picture took three round trips, since four panes and three guesses shared TCP's first window.

| Change | What it gained by itself |
|---|---|
| Build the module without the C++ library's locales | 200 kB became 150. The picture was no sooner, since the socket was later still |
| Put the starting script in the page | Nothing: 707 to 769 ms. Chromium has two connections at first, and the worker's code waited for one |
| HTTP/2 in nginx, with that | Rejected: 923 to 980 ms. The worker's code came behind the module |
| Put the style in the page too, delay the icon, and open the socket from a line of code that then imports the worker | 643 to 929 ms, against 834 to 1,290 before any of these, in six runs each by turns beside a build |
| Let the other panes' first pictures wait for the active pane's | 560 to 750 ms, against 607 to 789, in six runs each by turns |
| Guess no further views until the first picture has come | 568 to 661 ms in six runs, with a median of 596. It was not run by turns |

The socket's early start costs `worker-src blob:` in the content policy. The inline script and style are allowed by their hashes.

## Peak slices

The guesses above were as coarse as a first picture and stayed in the cache, so the first two steps were blurred on any link, in every run.
Without them, `peak` gave 15.4, 15.5 and 15.4 frames a second, with p99s of 236, 132 and 130 ms, and 0, 3 and 1 coarse frames. The three runs before gave 14.3 to 15.4, but the load
differed, and we credit the change only with the two frames. The scan was a slab of 2800 × 2400 × 210 at a slight tilt. The browser, the link and the cluster shared three cores, at a load average of 110.

A frame takes about 130 ms of CPU: 41 in the worker, of which 16 are our code and 12 the kernel's, 30 in the page, which draws without a GPU, 15 in the browser's network threads, 11 in the link's model and 8 in the cluster.
So 15 a second need two whole cores. A canvas that is `desynchronized` gave 13.7 and 12.8 frames a second, and one with alpha 15.4 and 13.5, against 15.2 and 10.6 by turns, so neither was kept.
Reusing the buffers of slices that leave the cache might save some of the kernel's share. It was not tried.

## Sharpening

Asking for rectangles of the exact slice needs nothing of the gateway, but slabs and levels are resolved for each request. So the gateway sorts the tiles by their distance from the
pointer. The image starts filled with one byte, and pixels that still have it are transparent over the preview.

A quarter of the resolution took 90% of 50 Mbit/s, so a pane that fell behind took several frames to catch up: the p99 was 209 ms and the median 48. Coarse previews now take at most 70%, and can be a sixth or a twelfth.

With that, `browser.py`'s row `large` gave 15.4, 15.4, 15.5 frames a second, with p99s of 110, 91, 155 ms. Its row `peak` gave 11.3, 11.9, 14.6, with 422, 323, 276 ms and some coarse frames, which misses the aim.
Both used a slab of 2800 × 2400 × 330 at a slight tilt, at a load average of about 90, without the pass that checks pixels. For `peak`, only the size of messages was changed.
Shading four pixels in each turn of the loop gained nothing in Chromium: medians of 6.6, 8.4 and 8.8 ms for 2560 × 1600, against 7.7, 5.7 and 6.5, by turns.

## Another gateway

A shorter timeout would end a working connection at 8 kB/s, where a message of 64 KiB took 8 s. So messages now follow the link's rate, down to 4 KiB, and silence only opens a second socket.
Whichever speaks first is kept. Browsers make one handshake at a time, so one that meets a frozen gateway is abandoned. nginx passes over such a gateway by itself if it
speaks TLS to it, since its connect timeout covers the handshake. Its default `fail_timeout` of 10 s left no gateway when the second failed soon after the first, as in a rolling upgrade.

What is loaded outlasts the connection, but is not shown until the next has named the same version.

## With more cores

These are the figures of release 0.6.0, with cores of its own on machines that did other work too.

| | Ten cores of a Zen 5 | Four or eight of an EPYC of family 25 |
|---|---|---|
| First picture | 527 to 676 ms in four runs | Median 611 of 15; worst 1,004 |
| Scrolling's p99 | 39, 39 and 58 ms | 20, 19 and 19 |
| Peak slices' p99 | 254, 249 and 248 ms; later 128, 137 and 125 | 152 to 247 in six runs |

A trace of scrolling shows a wait of 16 to 30 ms, which depends on the steps' phase, and which rises by a frame at each stall and stays there. Our script takes 2 ms of a frame, and the browser's painting about 6.
Peak slices are slowest in their first second. The worker takes about 44 ms of a frame's 64, a third of it in the kernel, and we suspect fresh memory.

| Trial | Result |
|---|---|
| Compress the page's files with `gzip -9` when building | Kept. The module is 161 kB in place of 183, and no request waits for compression. It was not timed by itself |
| Also build the module with `-Os` (9c75de05) | Rejected. It was 124 kB, but the first picture's median was 626 ms against 611, and peak slices fell to 10 a second. We first blamed a busy host |
| Do not keep a large slice that the reader has passed | Rejected: p99s of 133 to 173 ms, against 125 and 137 |
| Also reuse its memory (bbb4812a) | Not kept. It was timed only with `-Os`, which hid any gain, and its test does not yet reach the reuse |

With the module built for speed again, one profiled run of `peak` on ten cores, at a load average of 64, gave 15.5 exact frames a second, with a median of 91 ms and a p99 of 160. Of the worker's 43 ms a frame,
our code took 19, the kernel 13, the browser 8 and the C library 2. So reusing memory can save at most 13. The page's own thread took 30 more.
The first picture took 655 to 1,075 ms in nine runs, with a median of 805, but other work shared its cores, at a load average of 129 to 147.
