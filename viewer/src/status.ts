// The status bar: the connection, what is under the pointer, and how much of the active pane's stack is loaded.

import type { Pixels, Scan } from "./api";
import { find, setText } from "./dom";
import { storedAt } from "./label_ids";
import type { Status } from "./messages";
import { cssColour, overlayColours, type Tint } from "./palette";
import { labelText, realValue } from "./text";

export interface Report {
  connected: boolean;
  confirmed: boolean;
  status: Status;
  reading: Record<"position" | "voxel" | "value", string> | null;
  /** `stored` is null outside the overlay, and undefined until it is known. */
  overlay: { scan: Scan; tint: Tint; stored: Pixels | null | undefined } | null;
}

function drawOverlay(overlay: Report["overlay"]): void {
  let [text, colour]: [string, number | null] = [
    !overlay ? "–" : overlay.stored === null ? "none" : "…",
    null,
  ];
  if (overlay?.stored) {
    const { scan, tint, stored } = overlay;
    colour = overlayColours(scan, tint)(storedAt(scan, stored));
    text = !scan.labels ? realValue(scan, stored) : colour === null ? "none" : labelText(scan, stored);
  }
  setText("label-kind", overlay && !overlay.scan.labels ? "Overlay" : "Label");
  setText("label", text);
  find("label", HTMLElement).style.borderColor = colour === null ? "transparent" : cssColour(colour);
}

export function drawStatus({
  connected,
  confirmed,
  status: { busy, stack },
  reading,
  overlay,
}: Report): void {
  for (const field of ["position", "voxel", "value"] as const) setText(field, reading?.[field] ?? "–");
  drawOverlay(overlay);
  const service = busy ? "Service busy: coarser or fewer frames as you move" : "Connected";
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
