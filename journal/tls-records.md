# Sealing TLS records ourselves

## The problem

With cubes, the product took 56 ms of CPU a slice on 256 nodes, and the skeleton 48.5. In a node's profile the cut was equal. OpenSSL's libssl, and the allocations and copies that it makes for each record,
were about 6% of the node. The cipher was another 8% of the node and 17% of the client, since OpenSSL 3.0 has no vector AES.

## Options

| Option | Why, or why not |
|---|---|
| A newer OpenSSL | Not in Debian 12 |
| The kernel's TLS | The test machines' kernel lacks it, and so do many containers |
| Keep OpenSSL's buffers between records | Not tried. It saves the allocation, but each connection's 34 kB would be cold |
| A protocol of our own after the handshake | Simplest, but nothing else could check it |
| **Standard TLS 1.3 records, with the traffic secrets from OpenSSL** | Chosen. It is what a kernel's TLS does, and OpenSSL can be the other end in a test |

The cipher is Intel's multi-buffer library on x86-64, and OpenSSL's elsewhere. A record is sealed from the reply straight into the socket's buffer, and opened straight into the frame's.

## The gain

On the same machines, in one run each, a slice went from 42.2 + 13.5 ms to 40.3 + 11.3. The second run followed a restart and made 20 more scrubbing reads a slice, so the nodes' gain is if anything larger.
In the profiles, the cipher fell from 2.3% of a storage machine to 0.9%, and from 2.2% of a client machine to 0.5%. libc fell from 2.1% to 1.1%. We did not time the record layer apart from the new cipher.

## What to be careful of

- A server's ticket is sent under the traffic secret by OpenSSL, so our sequence numbers start after it. OpenSSL must write nothing later, or a nonce would be used twice. Its output is dropped from then on.
- A client gives OpenSSL the ticket's record too, so that sessions still resume.
- Keys are updated every 2²² records, which OpenSSL did not do by itself. A peak viewer on few nodes could reach AES-GCM's limit within an hour.
- ChaCha20 is no longer offered. No client of ours ever chose it.

## Where they departed from RFC 8446

A tester, which is a model, wrote a peer of its own and found three departures. None let unauthentic bytes through.

- A KeyUpdate that spanned two records ended the connection. Messages after the handshake are now joined.
- A KeyUpdate whose request was neither 0 nor 1 was accepted. That is refused now, as are a record of over 2¹⁴ bytes, one whose outer type is not data, and a KeyUpdate that does not end its record.
- The gateway did not answer a caller's `close_notify`. It now does, and after an illegal record it sends the alert that names the fault.

A connection that is dropped for being idle or stalled still gets no alert, and neither do those between our own programs. Every frame and every body
states its length, so a cut cannot pass for an end.
