# The viewer's one store of scans

Descriptions reach the page from listings, the WebSocket and single requests, in any order. `viewer/src/scans.ts` orders them by version and
`layout_epoch`, and keeps one object for each name's newest version. Rows, captions, the side bar and the warning on labels read that object.

Two ways to learn of a tag, and of a gateway that has lost its nodes, were weighed. Only the second was built.

- **The page asks for the description every two seconds.** That needs no change to the gateway, but it costs a catalog read for each viewer, and
  would dim every pane whenever the catalog has no quorum, although open scans can still be read then.
- **The gateway passes on what its polls already learn.** They are shared between viewers, carry the epoch, and need no quorum. It describes a
  scan again when the epoch rises, and marks slices whose description no node has vouched for lately.

The time of the last confirmation is kept only for the open scan and its labels, in the probe. Rows are confirmed by their listing.
