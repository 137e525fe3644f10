# A pong waited behind a whole slice, and a stop sent no Close frame

**Found by** a model as tester. Python's `websockets` gives a pong 20 s, and hung up during a slice of 10 MB on a link of 1.6 Mbit/s. A gateway that was stopped left its readers with the code 1006.

**Cause.** A slice was one frame, and a control frame can only go between two frames. The handler of SIGTERM ended the process on the spot.

**Fix.** Messages are sent in frames of at most 256 KiB, from the same buffers as before. At SIGINT or SIGTERM the gateway frees its port, sends every WebSocket the code 1001, even within a message, and ends once the readers have answered, or after a second.
It waits for the answers because a socket that is closed with unread bytes is reset, and a reset can discard the Close frame.

**Rejected.** Making `part_bytes` the default would have changed what a message holds for every program. Frames are invisible to any client library.

**Test.** `test_a_pong_need_not_wait_for_a_whole_slice` and `test_a_gateway_that_stops_sends_a_close_frame`, which were expected failures. They now read the pong and the code.

**Cost.** A frame's header for each 256 KiB, whose effect on speed we did not measure. A stop takes a second if a reader does not answer. A reader who is over a second behind still sees 1006.
