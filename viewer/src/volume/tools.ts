// The button that shows the 3-D pane, and the side bar's controls for it.

import { presentedScan } from "../claims";
import { find, make, toast } from "../dom";
import type { Space } from "../space";
import { sentence } from "../text";
import { scale, unit } from "../vector";
import type { Open, Volume } from "../view";
import type { Viewer } from "../viewer";
import { SIDES, canRender, cut, initialVolume, seenFrom } from "./camera";
import { CurveEditor } from "./curve_editor";
import { PRESETS } from "./look";

export class VolumeTools {
  private readonly toggle = find("show-volume", HTMLButtonElement);
  private readonly menu = find("volume-preset", HTMLSelectElement);
  private readonly unclip = find("unclip", HTMLButtonElement);
  private readonly editor = new CurveEditor((curve) => this.act((volume) => (volume.curve = curve)));
  private readonly sides = SIDES.map((side) => ({ side, button: make("button", "") }));
  private readonly faces = SIDES.map(() => ({ letter: make("span", ""), slider: make("input", "") }));
  private space: Space | null = null; // The one for which the controls are named.

  constructor(private readonly comparison: { focused: Viewer }) {
    this.toggle.onclick = this.showOrHide.bind(this);
    this.menu.append(...PRESETS.map((preset) => new Option(sentence({ message: preset }), preset)));
    this.menu.onchange = () =>
      this.act((volume) => {
        volume.preset = PRESETS.find((preset) => preset === this.menu.value) ?? volume.preset;
        volume.curve = null;
      });
    this.unclip.onclick = () => this.act((volume) => volume.cuts.fill(0));
    for (const { side, button } of this.sides) {
      find("volume-sides", HTMLElement).append(button);
      button.onclick = () => this.act(({ camera }) => Object.assign(camera, seenFrom(side)));
    }
    for (const [face, { letter, slider }] of this.faces.entries()) {
      [slider.type, slider.min] = ["range", "0"];
      slider.oninput = () =>
        this.act((volume, { space }) => cut(volume, space.scan, face, slider.valueAsNumber));
      slider.onpointerup = () => slider.blur();
      find("volume-cuts", HTMLElement).append(make("label", "", letter, slider));
    }
  }

  /** Makes the controls show the view. */
  refresh(): void {
    const { open, volume: pane } = this.comparison.focused;
    const volume = open?.view.volume;
    this.toggle.ariaPressed = String(!!volume);
    find("volume-tools", HTMLElement).hidden = !volume;
    if (!volume) return;
    if (this.space !== open.space) this.name((this.space = open.space));
    const chosen = volume.curve ? "edited" : volume.preset;
    if (this.menu.dataset.shown !== chosen) this.menu.value = this.menu.dataset.shown = chosen;
    for (const [face, { slider }] of this.faces.entries())
      if (slider.valueAsNumber !== volume.cuts[face]) slider.valueAsNumber = volume.cuts[face] ?? 0;
    this.unclip.disabled = !volume.cuts.some(Boolean);
    this.editor.show(pane.curveOf(open.view) ?? [], volume.preset === "maximum");
  }

  private name(space: Space): void {
    for (const { side, button } of this.sides) {
      button.textContent = space.letters(side);
      button.title = button.ariaLabel = `Look from ${button.textContent}`;
    }
    for (const [face, { letter, slider }] of this.faces.entries()) {
      const step = space.steps()[face >> 1] ?? [0, 0, 0];
      letter.textContent = space.letters(scale(unit(step), face % 2 ? 1 : -1));
      slider.title = slider.ariaLabel = `Cut away from ${letter.textContent}`;
      slider.max = String((space.scan.dims[face >> 1] ?? 2) - 2);
    }
  }

  private showOrHide(): void {
    const viewer = this.comparison.focused;
    if (!viewer.open || presentedScan(viewer.token)) return;
    const { view, space } = viewer.open;
    if (!canRender(space.scan)) {
      toast("A 3-D view needs grey voxels of up to 32 bits, and more than one slice.");
      return;
    }
    view.volume = view.volume ? null : initialVolume(space);
    if (view.volume) {
      view.only &&= "oblique";
      viewer.active = viewer.panes.find(({ name }) => name === "oblique");
    }
    viewer.changed();
  }

  private act(action: (volume: Volume, open: Open) => unknown): void {
    const viewer = this.comparison.focused;
    if (viewer.open?.view.volume) action(viewer.open.view.volume, viewer.open);
    viewer.changed();
  }
}
