# Single sign-on

People had to paste a token, and nothing ended it when they left the hospital. The aim was a sign-in by OpenID Connect whose session ends within five minutes of
the person's being disabled, outlasts a brief outage of the provider, and costs a slice nothing.

## Who holds what

None of the losing options was built. They lost on what each client would have needed.

| Option | Why not, or why |
|---|---|
| Nodes accept the provider's access tokens | They expire in minutes, so the viewer's WebSocket, the C++ client and Python would each have to change tokens on open connections. Every node needs the provider's keys, an outage ends every session, and some providers' access tokens are opaque |
| The gateway is the relying party, and mints tokens | A gateway has no secret today. It would then hold one that grants anything, on the machine that is most exposed |
| Our own five-minute tokens, which clients renew | It needs no state and fails closed. But every client needs the renewal, a DICOMweb viewer cannot do it, and a link would last five minutes |
| **An ordinary token, which the controller revokes** | Chosen. No client changes, and gateways of 0.6.0 pass it on. Revocation, links, `token list` and `token revoke NAME` work as they did. The check of a token is the same code |

Its cost is that it fails open while no controller runs, up to the token's expiry. Without a quorum no further scan opens either.

Sessions are in the token book, and their refresh tokens in the catalog. A session in the book with no row is revoked, so a lost catalog ends sessions and does not leave them unchecked.
Books are exchanged whole, so a session is dropped an hour after its expiry, where a token stays for a week. The provider's description is in the book too, which puts it on every data disk.

## Calls without a token

A sign-in has to reach a node before there is a token. The gateway's shared connections were no use: one that has seen no good token is closed after 10 s, perhaps in the middle
of a call whose code works once. So a *guest* has a connection of its own, with a stranger's bounds: 32 KiB, 30 s and four methods.
The node makes the PKCE verifier, the state and the nonce, and the client only carries them. So three clients have no cryptography, and no node remembers an attempt.

ID tokens are verified with cjose. cpp-jwt, which signs our own tokens, reads no JSON Web Keys.

## What a real provider showed

The tests run Debian's Glewlwyd 2.7.5, with PKCE required and refresh tokens that work once, and type a password into its page in Chromium.

- Its refresh gives no ID token, so groups are read from the ID token and from userinfo together.
- It goes on refreshing for a person whose `enabled` is false. It refuses only once they are deleted. Its answers did not differ, so a client cannot tell; the manual says so.
- On SQLite it fails requests that overlap: it used up a refresh token, hit an SQL error, and so ended a session. One test failed once in seven runs under load, probably for that reason, so the tests now give it one request at a time.
- A refresh token that works once is lost if the provider's answer takes over 5 s, or the controller dies before it has written that answer to the catalog. That person signs in again.
