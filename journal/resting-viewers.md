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
Halving that needs a gateway that announces versions, so that a resting page sends nothing. That is [below](#announcing-versions).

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

Later, seven viewers on one core of a busy Zen 5 took 6.4, 6.4 and 6.5 ms for a slice of 4.65 MB. By turns with those, the larger writes took 6.3, 6.8 and 6.3, and prefetching before the copy and
the cipher 6.8, 6.6 and 6.1. Neither was kept. With twelve viewers, the kernel had 41% and the ciphers 21%, which is 4.0 ms, and 20 viewers allow 3.3. So there the aim is below the floor of a relay that decrypts
and encrypts over loopback. Our own code has 27%, with no function over 5%. Smaller tiles, or TLS in the network card, would lower the floor.

## Announcing versions

| Option | Verdict |
|---|---|
| Hold a repeated request until its version changes | Not built. The page would still ping, and an image's request and its labels' must end together |
| One watcher for each scan, which wakes its sockets | Not built. Each socket already wakes once a second for its token, and hints are already shared |
| **At that wake, say which versions stand** | Chosen. It replaces the pixel and the ping. A page that hears nothing, as from an older gateway, repeats its pixel as before |

Timers also share ticks of a tenth of their interval, in place of 20 ms. The two were not timed apart. On eight cores of an EPYC of family 25, beside other benchmarks, runs by turns took 0.59, 0.63 and 0.64 cores,
against 0.97, 1.06 and 1.10. **The aim is still missed** with a listing every two minutes. Listings are over two fifths of the rest: 21% in handshakes, with this host's P-384, and 21% in their JSON.
Announcements are 17%. Listing over the WebSocket, and passing on the node's text unparsed, have not been tried.

Those 42 listings a second also took 1.5 cores of etcd. So a page now waits a quarter of the time since its last input, from 15 s to ten minutes. The figures above do not include that.

## A queue is not an outage

The driver had counted no failures during its warm-up. There were 3,546 to 4,003, from opens that waited over 1.6 s for a thread while the catalog answered others. An open's time now counts from the
catalog's last answer, for up to 30 s. None then failed, and all had opened in 3.3 to 4.4 s, against 6.0 to 6.1.
Sharing opens between users was not built: the node checks and logs each user, and already shares the catalog's read. HTTP requests keep their 2 s.

The test of 1,500 opens then failed in two runs of four under load, as `overloaded`. We wrongly suspected jobs that read ahead: a first open starts none. While a rush waits for the catalog no slice succeeds, which
looks like an outage, so all its requests are let past their turns. Their jobs then met the limit of 1,024, which is meant for one client.

| Change | Result, on two busy cores |
|---|---|
| A request joins the open that it queued while it waited for its turn. Before, it queued another behind the whole rush, so all slices began together | Kept, but one run of eight still failed, which took 28 s |
| Also let a lane take as many jobs as the gateway seats viewers | Kept. None of 20 failed, in runs of 4 to 8 s |
| Let only some past their turns | Not built. The others would not hear of a real outage within 2 s |

The price is that one token can now put 10,240 jobs on a lane, where choosing the next job looks at them all. What that costs other users was not measured.

With both, on ten cores of a machine that other work kept busy, 5,000 viewers took 0.59 cores, and 0.85 in a run that was profiled. They opened within 6.7 and 3.0 s. Handshakes were 24% of the profile, announcements 22%, and
parsing and answering listings 18%. A run with a listing every ten minutes took 0.45 cores, but does not count: its opens took 38.5 s, and its driver read under half of the announcements. No request failed in any of them.
