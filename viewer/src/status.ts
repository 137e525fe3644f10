// The status bar's word on the connection, and on how much of the active pane's stack is loaded.

import { find, setText } from "./dom";
import type { Status } from "./messages";

export function drawStatus(connected: boolean, confirmed: boolean, { busy, stack }: Status): void {
  const service = busy ? "Service busy: fewer frames as you move" : "Connected";
  setText("connection", !connected ? "Not connected" : confirmed ? service : "No word from the cluster");
  find("connection", HTMLElement).classList.toggle("up", connected && confirmed);
  find("connection", HTMLElement).classList.toggle("busy", connected && confirmed && busy);

  const shown = stack && stack.count > 1 ? stack : null;
  const all = shown?.loaded === shown?.count;
  setText(
    "loaded",
    !shown
      ? ""
      : all
        ? `All ${shown.count} slices loaded`
        : `${shown.loaded} of ${shown.count} slices loaded`,
  );
  const bar = find("loading", HTMLProgressElement);
  const share = shown ? shown.loaded / shown.wanted : 1;
  if (bar.value !== share) Object.assign(bar, { value: share, hidden: share === 1 });
}
