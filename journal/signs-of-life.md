# Signs of life in an answer's body

## The problem

Behind the manual's nginx, a gateway that froze held its downloads, statistics and POSTs for 60 s, and then they failed. A model found that as a tester. nginx and Python both saw only silence, which slow work gives too.

## The rule

Slow work is never silent, so 2.1 s of silence means a frozen gateway on every route but the WebSocket and `watch`.

| Request | What happens |
|---|---|
| Any with no answer yet | nginx repeats it after 2.1 s. The repeat keeps a POST's body, and `proxy_method` gives it its method back. No request changes anything. A repeated `link` signs a second link, which nobody gets |
| Python's statistics, watches and downloads | It asks for pulses: line feeds in a body that then encloses the real answer. nginx does not repeat those. Python does if they stop |
| A download that has begun | The gateway holds back 256 bytes, and sends one each half second while it waits. So nginx ends only a frozen one. Python goes on with `skip` |

## Options that were weighed

| Option | Verdict |
|---|---|
| Interim statuses, or a header that trickles | As we recall nginx, it takes the first for the answer and does not restart its timer for the second. Not tried |
| A named location for the repeat | It worked, but cannot stand inside `location /`, so operators would have had to rearrange their whole block |
| Python repeats any statistics that are silent for 1.5 s | Every long measurement would be done twice |
| Spaces before the JSON, for all callers | An error would come with status 200, which breaks programs that follow the manual |
| Python races a second download against a silent one | A slow cluster would get twice the work just when it is slow |
| `Range` in place of `skip` | `curl -C` would then join the bytes of two versions without a word |
| Start the second download's reads at the break | The checksum of a whole scan needs every voxel |

## Tests

In `test_gateway_failover.py`: the `post` and `statistics` cases of `test_a_request_whose_gateway_freezes_goes_on_through_another`, `test_long_statistics_outlast_their_gateway` and `test_a_download_outlasts_its_gateway`. The first two fail with the earlier block, and the others with 0.7.1. So does `test_a_download_outlasts_a_pause_of_its_reader_and_of_the_disks`, which guards the held bytes.

## Cost, and what is left

- Plain HTTP's statistics, POSTs and first bytes of a download come 2.1 s later if they take over 2.1 s. nginx's repeat is patient, so a gateway that freezes during that one holds it for 60 s. `test_a_plain_request_whose_gateway_freezes_during_the_repeat_goes_on_through_another` shows that, and is expected to fail. A limit on the repeat would fail all slow work that asks for no pulses.
- A plain HTTP download now ends short if its gateway pauses for over 2.1 s. Its reader must go on by itself, since nginx cannot repeat what it has begun to pass on.
- Going on costs the time in which a gateway reads the skipped part, so for a large file it is more than 3 s.
- A gateway of an earlier release sends no bytes while it waits, so the new block cuts its downloads off at a stall. Take the block after the gateways are upgraded.
