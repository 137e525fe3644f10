# A slow, steady reader was closed as idle

**Found by** a model, as tester: a WebSocket that read one large slice at 200 kB/s was closed after 60 s. HTTP had the same fault, at 4 kB/s.

**Cause.** Neither limit could see a reader's progress. A WebSocket counted as alive only when it sent something, and the ping that would make it do so waited behind the slice. An HTTP write returns only once a good part of the kernel's buffer has gone.

**Fix.** Both ask the kernel. A WebSocket is alive while the kernel sends it data. An HTTP connection has `TCP_USER_TIMEOUT` in place of a timer on each write.

**Wrong guess.** The first HTTP test read at 16 kB/s, which 0.3.0 serves.

**What is left.** A program that sips from a large receive buffer lets its kernel take nothing for 30 s, and cannot be told from one that has stopped.
On loopback with Linux's default buffers, readers at 2 and 4 kB/s were cut off, and those at 6 kB/s and more were served. A longer limit would only move that line. `test_a_reader_who_sips_from_a_large_buffer_is_not_cut_off` is expected to fail.

A model captured what the readers' machines sent to a real gateway, each with `SO_RCVBUF` at 200,000. From the 3rd to the 32nd second, readers at 200, 1,000, 2,000 and 8,000 B/s sent the same as one that had stopped:
four answers to the window probes, each with the same acknowledgement and a window of 0. Linux opens the window only once a large part of the buffer is free. A reader at 4,000 B/s happened to get that far in the 17th second.
So a gateway that closes stopped readers after 30 s must close these too.

**Test.** `test_only_readers_who_take_nothing_are_cut_off`, which takes 68 s and fails on 0.3.0.

**Tried for the sipping reader.** Neither change was kept.

- The gateway allowed one second for each 1,000 bytes that the reader's machine had taken, and at least 30. The test's reader at 200 B/s was then served. But readers who had stopped, with `SO_RCVBUF` at 65,536 and 200,000, were still connected after 66 s, against the manual's 30.
  The existing test would not have noticed, since its stopped reader has a small buffer.
- A sender in a small script wrote pieces of 1 kB, stopped 8 kB short of closing the window, and then sent a byte a second while it watched the window's edge. That does show more. Readers at 4,000, 2,000 and 1,000 B/s moved the edge within 4, 8 and 17 s.
  The reader at 200 B/s looked like a stopped one for all of 40 s. So it would lower the line, at the price of pacing every answer in small packets, and we did not build it into the gateway.
