# What a viewer costs a gateway

    benchmarks/gateway/idle.py NEW_DIR

**The problem.** Each second, a viewer at rest cost a ping, a slice of one pixel, a token check and 2.5 polls for new versions, and every 15 s a listing. A gateway took 2,048 of them. The aim is 5,000 for half a core.

| Step | Result, with 5,000 tokens, on three cores that the nodes and the driver shared, at a load average of 70 to 90 |
|---|---|
| Answer the repeated pixel from a copy, let tokens of one prefix share a poll, and align timers | 0.84 cores. Each reader still polled by itself, and the time went to allocation and cold memory |
| Confirm the copy from hints that all share, and let a resting reader poll every 5 s | It collapsed: 1.01 cores, and a ninth of the pixels failed. A hint that took over 100 ms sent its viewer the costly way, which we think kept hints late |
| Wait 600 ms for the hint | Kept. On 13 shared cores, at a load average of 35: 1.42 cores, with 4,618 pixels a second, of which 0.6% failed. **The aim is missed** |

The first row had another driver, which made too few requests, so the rows do not compare. No run was on a quiet machine.

The page now pings only when it has heard nothing, and lists every two minutes while nobody touches it. What is left is a WebSocket message each way and a call to a node, for each viewer and second.
A call that checks many tokens, and a gateway that announces versions unasked, would remove those.

## The failures, and what is left

The failures that we caught, 3,108 at a load average of 90, all said that the cluster did not answer in time. The driver opens 5,000 scans in one second, and the audit log shows
140 to 450 opens a second until that run's end. Other runs took 3 to 29 s to open all, and the warm-up was 8 s. The driver now waits 15 s, and tells failed opens from failures at rest.
It has seen none at rest in ten runs. The rush itself is not cured: a viewer whose open fails asks again after a second.

Two changes followed: a token's sockets share one check a second, and a repeated pixel with a fresh hint starts no coroutine. The first gains nothing if each viewer has its own token.
Run side by side on a busy machine, the old code took 1.93, 1.51 and 1.08 cores, and the new 1.05, 1.35 and 1.02. In the first pair the old was still opening, so the gain is 6 to 11%. They were not timed apart.

Without the listings, 42 a second of 100 scans on new TLS connections, single runs took 0.47 cores (old) and 0.52 (new), under different loads. So listings are about half of the cost, and come next.
Our wrong guess was that allocation, at 30% of the profile, came from coroutines: its share did not fall. Turning off glibc's fast bins, with the shared check, gave 1.01 cores against 1.11 with neither.

## Less JSON

Listings took 12% of a profile, and 5 of those went to decoding and encoding them again, so the gateway now passes on the node's. Whole numbers in a request skip the serialiser. In the next profile a slice's
header took 12%, and it is now written as text. The first two changes gave 0.85 and 0.77 cores, after 1.03 to 1.09. With all three, runs by turns took 0.83, 0.78 and 0.75 cores, against 1.05, 1.02 and 0.88.
Turning off glibc's fast bins again gained nothing: 0.88 against 0.85.

**The aim is still missed.** Before the last change, 23% was `malloc`, 21% system calls, 13% the TLS handshakes of listings and 10% parsing JSON, and these overlap.
Halving that needs a gateway that announces versions, so that a resting page sends nothing. It is not built.

## The rush

| Trial | Seconds until 5,000 viewers had opened | Verdict |
|---|---|---|
| None | 12, 12, 13 | |
| A read that begins gets its whole time, however long it has queued | 17, 10, 15, by turns with those | Rejected. Its first two runs took 8 s, which misled us |
| That, and 256 threads for reads in place of 32 (a78169be) | 14 | Rejected. The nodes logged 10,000 opens in place of 5,400 |

We guessed that the catalog worked on reads that had been abandoned. In fact few are wasted, and the three cores are full: the nodes take 0.9, etcd 0.85, the gateway 0.8 and the driver 0.1, for 430 to 590 opens a second.
Each viewer needs its own call, since the node checks its token and writes its line of the audit log.

## Moving viewers

A peak slice took 5.2 and 5.5 ms of a busy core, against 5.4 and 5.9 before, by turns: about 12 viewers a core, where the aim is 20. Messages of 256 KiB in place of 64 are in both.
The kernel has 36% of that, the ciphers 25%, planning and gathering 21%, and copies 6%. The aim would need nearly all but the kernel and the ciphers to vanish.

Sending each message in one system call, with 512 KiB unsent in the kernel in place of 128 (0bc214d1), took 5.0, 5.1 and 5.9 ms against 5.5, 5.8 and 5.7, with three viewers. We rejected it, since those bytes cannot be
overtaken, and take 200 ms at 20 Mbit/s.
