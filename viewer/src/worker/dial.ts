// Opens WebSockets to the page's gateway. The first may have been opened already, by start.ts.

import { streamUrl } from "../launch";

const SPARE_MS = 3000; // The gateway ends a socket that has no hello after 10 s, and counts that as an error.

const { first } = globalThis as { first?: WebSocket };
let spare = first;
if (spare) setTimeout(() => spare?.close(), SPARE_MS);

export function dial(): WebSocket {
  const early = spare;
  spare = undefined;
  return early && early.readyState <= early.OPEN ? early : new WebSocket(first?.url ?? streamUrl());
}
