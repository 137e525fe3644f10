// The toolbar's controls for an overlay of values: its colour map, its range, and what its SUV rests on.

import { COLOUR_MAPS, colourMapNamed, colourMapOf } from "./colour_maps";
import { find, setText, showNumber } from "./dom";
import type { Fusion } from "./fusion";
import type { Rows } from "./rows";
import { suvFactor, suvNote } from "./suv";
import { short } from "./text";
import type { Viewer } from "./viewer";

const FUSED_OPACITY = 0.7;
const ENDS = ["heat-from", "heat-to"] as const;

/** The anatomy goes underneath, so from a PET this opens its CT, at the same place. */
export function fuse({ under, over }: Fusion, viewer: Viewer, rows: Rows): void {
  if (!viewer.open) return;
  const { view, space } = viewer.open;
  if (space.scan.name === under.name) {
    if (view.labels !== over.name) viewer.toggleLabels(over);
    view.opacity = FUSED_OPACITY;
    viewer.changed();
    return;
  }
  const overlay = { labels: over.name, labels_version: String(over.version), opacity: String(FUSED_OPACITY) };
  rows.open(under, { ...overlay, at: view.cursor.join() });
}

export class FusionTools {
  private readonly menu = find("colour-map", HTMLSelectElement);

  constructor(private readonly comparison: { focused: Viewer }) {
    this.menu.append(...Object.entries(COLOUR_MAPS).map(([key, { name }]) => new Option(name, key)));
    this.menu.onchange = (event) => {
      const viewer = comparison.focused;
      if (viewer.open) viewer.open.view.colourMap = colourMapNamed(this.menu.value);
      viewer.changed(event.timeStamp);
    };
    ENDS.forEach((id, end) => (find(id, HTMLInputElement).onchange = this.setEnd.bind(this, id, end)));
  }

  /** Makes the controls show the view. A range is typed in SUV if that is known, and kept in real values. */
  refresh(): void {
    const { heat, labels, open } = this.comparison.focused;
    const overlay = heat && labels.space?.scan;
    const pet = [overlay, open?.space.scan].find((scan) => scan && suvNote(scan));
    setText("suv-note", pet ? suvNote(pet) : "");
    find("suv-note", HTMLElement).classList.toggle("missing", !!pet && !suvFactor(pet));
    find("heat-tools", HTMLElement).hidden = !overlay;
    if (!overlay || !open) return;
    const factor = suvFactor(overlay);
    ENDS.forEach((id, end) => showNumber(id, short((heat[end] ?? 0) * (factor ?? 1))));
    setText("heat-unit", factor ? "SUV" : (overlay.unit ?? ""));
    const map = colourMapOf(overlay, open.view.colourMap);
    if (this.menu.dataset.shown !== map) this.menu.value = this.menu.dataset.shown = map;
  }

  private setEnd(id: string, end: number, event: Event): void {
    const viewer = this.comparison.focused;
    const { heat, labels, open } = viewer;
    if (!heat || !labels.space || !open) return;
    const range: [number, number] = [...heat];
    range[end] = find(id, HTMLInputElement).valueAsNumber / (suvFactor(labels.space.scan) ?? 1);
    if (range[0] < range[1] && range.every(Number.isFinite)) open.view.heat = range;
    viewer.changed(event.timeStamp);
  }
}
