// The toolbar and the keyboard.

import { hasOwnColours, type DisplayWindow, type SlabMode } from "./api";
import { download, find, setText, showNumber, toast } from "./dom";
import { stepTime, timePoints } from "./frames";
import { KINDS, isKind, type Mark } from "./marks/mark";
import { shows } from "./marks/seen";
import type { Pane } from "./pane";
import { removePoint, stepAlongPath } from "./path";
import { addAtCrosshair, moveToCrosshair } from "./path_editing";
import type { Space } from "./space";
import { isPet } from "./suv";
import { short, windowText } from "./text";
import { TOOLS, type Tool } from "./tool";
import {
  alignWithStack,
  defaultWindow,
  initialView,
  pan,
  scrub,
  slabModes,
  turnRoundPath,
  zoomAbout,
  type View,
} from "./view";
import type { Viewer } from "./viewer";
import { initialVolume, orbit } from "./volume/camera";

type Action = (view: View, space: Space, pane: Pane) => unknown;

// Hounsfield units.
const PRESETS: readonly (DisplayWindow & { name: string })[] = [
  { name: "Soft tissue", centre: 40, width: 400 },
  { name: "Lung", centre: -600, width: 1500 },
  { name: "Bone", centre: 400, width: 1800 },
  { name: "Brain", centre: 40, width: 80 },
  { name: "Subdural", centre: 75, width: 215 },
  { name: "Liver", centre: 60, width: 160 },
];
const TOGGLES = ["invert", "smooth", "crosshair", "fullResolution"] as const;
const TOOL_KEYS: Record<string, Tool> = {
  n: "navigate",
  c: "scroll",
  w: "window",
  p: "pan",
  z: "zoom",
  m: "ruler",
  v: "path",
};
const BUTTON_KEYS: Record<string, string> = {
  a: "as-stored",
  i: "invert",
  j: "next-ruler",
  k: "play",
  l: "together",
  u: "other-scan",
  x: "crosshair",
  y: "show-volume",
  f: "enlarge",
  r: "reset",
  s: "save",
  "?": "show-help",
};
const SCRUB_KEYS: Record<string, number> = { ArrowUp: 1, ArrowDown: -1, PageUp: 10, PageDown: -10 };
const PANE_KEYS: Record<string, number> = { ArrowLeft: -1, ArrowRight: 1 };
const PAN_KEYS: Record<string, [number, number]> = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};
const PATH_KEYS: Record<string, Action> = {
  "[": (view) => stepAlongPath(view, -1),
  "]": (view) => stepAlongPath(view, 1),
  ",": (view, space) => scrub(view, space, "curved", -1),
  ".": (view, space) => scrub(view, space, "curved", 1),
};
const PLACING_KEYS: Record<string, typeof addAtCrosshair> = { d: addAtCrosshair, g: moveToCrosshair };
const WINDOW_KEYS: Record<string, (window: DisplayWindow, sign: number) => DisplayWindow> = {
  q: ({ centre, width }, sign) => ({ centre, width: width / 1.1 ** sign }),
  e: ({ centre, width }, sign) => ({ centre: centre + (sign * width) / 20, width }),
};
const FIELD_KEYS: Record<string, string> = { "/": "search", b: "width" };
const TURN_KEYS: Record<string, number> = { ",": -1, ".": 1 };
const RADIANS_PER_KEY = Math.PI / 36;
const PAN_PIXELS = 40;
const OPACITIES = [0.4, 0.8]; // A key goes round these, and none.
const ZOOM_KEYS: Record<string, number> = { "+": 1.25, "=": 1.25, "-": 0.8 };

/** Preset 0 is the scan's own window. */
function applyPreset(view: View, space: Space, index: number): void {
  const { centre, width } = PRESETS[index - 1] ?? defaultWindow(space.scan, view.channel);
  view.window = { centre, width };
}

function typeIn(input: HTMLInputElement): void {
  input.focus();
  input.select();
}

function savePng(viewer: Viewer, { scan }: Space, pane: Pane): void {
  const { inVolume, volume } = viewer;
  const version = String(pane.shown?.picture.version ?? scan.version);
  const { time = 0 } = (inVolume ? volume.plan?.exact : pane.shown?.shot.qualities[0]) ?? {};
  const which = (inVolume ? "3d" : pane.name) + (timePoints(scan) > 1 ? `-t${time + 1}` : "");
  download(`${scan.name}-v${version}-${which}.png`, viewer.snapshot(inVolume ? volume : pane));
}

/** Only a mark in view is removed: the chosen one, or else an unsaved one, which is the first pane's last if it has any. */
function removeMark({ marks }: Viewer, panes: Pane[]): void {
  if (!marks) return;
  const seen = (some: Mark[]): Mark[] =>
    panes.flatMap(({ shown }) => some.filter((mark) => shown && shows(shown.shot, mark)).reverse());
  const [mark] = [...seen(marks.chosen ? [marks.chosen] : []), ...seen(marks.open.view.unsaved)];
  if (mark && marks.mayChange(mark)) marks.remove(mark);
  else if (mark)
    toast(marks.isSaving(mark) ? "That mark is still being saved." : "You may not change that mark.");
}

/** The keys that step through slices, or turn the curved pane, turn the 3-D one. */
function volumeAction(key: string, shifted: boolean, { open, volume }: Viewer): Action | null {
  const camera = open?.view.volume?.camera;
  const [towards, factor] = [shifted && PAN_KEYS[key], ZOOM_KEYS[key]];
  const [across, up] = [TURN_KEYS[key] ?? 0, SCRUB_KEYS[key] ?? 0];
  const far = PAN_PIXELS * (volume.plan?.pitch ?? 0);
  if (!camera) return null;
  if (towards) return () => pan(camera, towards[0] * far, towards[1] * far);
  if (factor) return (view) => zoomAbout(camera, view.cursor, factor);
  return across || up ? () => orbit(camera, across * RADIANS_PER_KEY, -up * RADIANS_PER_KEY) : null;
}

function keyAction(key: string, shifted: boolean, viewer: Viewer): Action | null {
  const [towards, turns] = [shifted && PAN_KEYS[key], PANE_KEYS[key]];
  const inVolume = viewer.inVolume && volumeAction(key, shifted, viewer);
  if (inVolume) return inVolume;
  if (towards) {
    return (view, _, { name, wanted }) => {
      const far = PAN_PIXELS * (wanted?.pitch ?? 0);
      pan(view.cameras[name], towards[0] * far, towards[1] * far);
    };
  }
  if (turns) {
    return (view, _, pane) => {
      const panes = viewer.panes.filter(({ name }) => name !== "curved" || view.path.length > 0);
      viewer.active = panes.at((panes.indexOf(pane) + turns) % panes.length);
      view.only &&= viewer.active?.name ?? null;
    };
  }
  if (key.toLowerCase() === "t") return (view, { scan }) => stepTime(view, scan, shifted ? -1 : 1);
  const adjust = WINDOW_KEYS[key.toLowerCase()];
  if (adjust) return (view) => (view.window = adjust(view.window, shifted ? -1 : 1));
  const place = PLACING_KEYS[key.toLowerCase()];
  if (place) {
    return (view, _, pane) => {
      const shot = pane.wanted ?? viewer.panes.find(({ wanted }) => wanted)?.wanted;
      if (shot) place({ view, shot, token: viewer.token });
    };
  }
  const [layers, factor] = [SCRUB_KEYS[key], ZOOM_KEYS[key]];
  return (
    (layers !== undefined && ((view, space, pane) => scrub(view, space, pane.name, layers))) ||
    (factor !== undefined &&
      ((view, _, { name, wanted }) =>
        zoomAbout(view.cameras[name], wanted?.line?.toPlane(view.cursor) ?? view.cursor, factor))) ||
    (/^[0-6]$/.test(key) && ((view, space) => applyPreset(view, space, Number(key)))) ||
    (["Delete", "Backspace"].includes(key) &&
      ((view, _, pane) =>
        viewer.tool === "path" ? removePoint(view) : removeMark(viewer, [pane, ...viewer.panes]))) ||
    (key === "Escape" && (() => viewer.marks && (viewer.marks.draft = viewer.marks.chosenId = null))) ||
    (key.toLowerCase() === "o" &&
      ((view) => (view.opacity = OPACITIES.find((each) => each > view.opacity) ?? 0))) ||
    (PATH_KEYS[key.toLowerCase()] ?? null)
  );
}

export class Controls {
  private readonly preset = find("preset", HTMLSelectElement);
  private readonly slab = find("slab", HTMLSelectElement);
  private readonly opacity = find("opacity", HTMLInputElement);

  /** `saveLink` puts the view in the address bar. */
  constructor(
    private readonly comparison: { focused: Viewer },
    private readonly saveLink: () => void,
  ) {
    for (const tool of TOOLS) find(`tool-${tool}`, HTMLButtonElement).onclick = () => this.choose(tool);
    for (const kind of KINDS) find(`kind-${kind}`, HTMLButtonElement).onclick = () => this.choose(kind);
    for (const flag of TOGGLES) this.on(flag, "click", (view) => (view[flag] = !view[flag]));
    this.preset.append(
      ...PRESETS.map(({ name }, i) => new Option(`CT ${name.toLowerCase()}`, String(i + 1))),
    );
    this.on("preset", "change", (view, space) => applyPreset(view, space, Number(this.preset.value)));
    this.on("slab", "change", (view) => (view.slab = this.slab.value as SlabMode));
    this.onNumber("width", 0, (view, width) => (view.window.width = width));
    this.onNumber("centre", -Infinity, (view, centre) => (view.window.centre = centre));
    this.onNumber("thickness", 0, (view, thickness) => (view.thickness = thickness));
    this.onNumber("angle", -Infinity, (view, angle) => turnRoundPath(view, angle - view.angle));
    this.on("remove-point", "click", (view) => removePoint(view));
    this.on("clear-path", "click", (view) => Object.assign(view, { path: [], chosen: 0 }));
    this.on("undo", "click", () => this.viewer.history?.step(-1));
    this.on("clear-rulers", "click", (view) => (view.unsaved = []));
    this.on("opacity", "input", (view) => (view.opacity = this.opacity.valueAsNumber));
    this.on("clear-labels", "click", (view) => (view.labels = null));
    this.on("enlarge", "click", (view, _, pane) => (view.only = view.only ? null : pane.name));
    this.on("reset", "click", (view, space) => {
      const { only, unsaved, path, chosen, labels, labelsVersion } = view;
      const volume = view.volume && initialVolume(space);
      Object.assign(view, initialView(space), { only, unsaved, path, chosen, labels, labelsVersion, volume });
    });
    this.on("as-stored", "click", (view, space) => {
      alignWithStack(view, space);
      view.volume = null;
      view.only &&= "oblique";
      this.viewer.active = this.viewer.panes.find(({ name }) => name === "oblique");
    });
    this.on("save", "click", (_, space, pane) => savePng(this.viewer, space, pane));
    this.on("copy-link", "click", this.copyLink.bind(this));
    find("show-help", HTMLButtonElement).onclick = () => find("help", HTMLDialogElement).showModal();
    document.addEventListener("keydown", this.onKey.bind(this));
    // Otherwise the arrow keys would stay with the last menu or field used.
    const release = (): void => (document.activeElement as HTMLElement | null)?.blur();
    for (const type of ["wheel", "pointerdown"]) find("sides", HTMLElement).addEventListener(type, release);
    for (const menu of [
      this.preset,
      this.slab,
      ...["channel", "colour-map", "volume-preset"].map((id) => find(id, HTMLSelectElement)),
    ]) {
      // A choice by keyboard may take several keys, so the menu keeps them until Escape or a sideways arrow.
      let keyed = false;
      menu.addEventListener("pointerdown", () => (keyed = false));
      menu.addEventListener("keydown", ({ key }) => {
        keyed = true;
        if (key === "Escape" || key in PANE_KEYS) release();
      });
      menu.addEventListener("change", () => {
        if (!keyed) release();
      });
    }
    this.opacity.addEventListener("pointerup", release);
    find("tools", HTMLElement).addEventListener("keydown", ({ key, target }) => {
      if (key === "Enter" && target instanceof HTMLInputElement) release();
    });
  }

  private get viewer(): Viewer {
    return this.comparison.focused;
  }

  /** Makes the toolbar show the view. */
  refresh(): void {
    const press = (id: string, down: boolean): void => {
      const button = find(id, HTMLButtonElement);
      if (button.ariaPressed !== String(down)) button.ariaPressed = String(down);
    };
    const chosen = this.viewer.tool;
    for (const tool of TOOLS) press(`tool-${tool}`, tool === (isKind(chosen) ? "ruler" : chosen));
    for (const kind of KINDS) press(`kind-${kind}`, kind === chosen);
    find("sides", HTMLElement).dataset.tool = this.viewer.tool;
    find("tools", HTMLFieldSetElement).disabled = !this.viewer.open;
    const { path = [], labels = null } = this.viewer.open?.view ?? {};
    find("path-tools", HTMLElement).hidden = this.viewer.tool !== "path" && path.length === 0;
    find("undo", HTMLButtonElement).disabled = !this.viewer.history?.canUndo;
    for (const id of ["labels-tools", "label-reading"]) find(id, HTMLElement).hidden = labels === null;
    find("window-tools", HTMLElement).hidden =
      !!this.viewer.open && hasOwnColours(this.viewer.open.space.scan);
    // An id with its name, or an SUV with its activity, needs more room than a number.
    for (const [id, space] of [
      ["value", this.viewer.open?.space],
      ["label", this.viewer.labels.space],
    ] as const)
      find(id, HTMLElement).classList.toggle(
        "named",
        !!space && (hasOwnColours(space.scan) || isPet(space.scan)),
      );
    if (!this.viewer.open) {
      for (const id of ["width", "centre", "thickness"]) find(id, HTMLInputElement).value = "";
      return;
    }
    const { view, space } = this.viewer.open;
    for (const flag of TOGGLES) press(flag, view[flag]);
    press("enlarge", view.only !== null);
    const { width, centre } = windowText(view.window);
    const preset = [defaultWindow(space.scan, view.channel), ...PRESETS]
      .map(windowText)
      .findIndex((each) => each.centre === centre && each.width === width);
    for (const [id, text] of Object.entries({
      width,
      centre,
      thickness: short(view.thickness),
      angle: short(view.angle),
    }))
      showNumber(id, text);
    if (this.opacity.valueAsNumber !== view.opacity) this.opacity.valueAsNumber = view.opacity;
    if (this.preset.dataset.shown !== String(preset))
      this.preset.value = this.preset.dataset.shown = String(preset);
    if (this.slab.dataset.shown !== view.slab) this.slab.value = this.slab.dataset.shown = view.slab;
    for (const option of this.slab.options)
      option.disabled = !slabModes(space.scan).includes(option.value as SlabMode);
    find("thickness", HTMLInputElement).disabled = view.slab === "none";
    find("smooth", HTMLButtonElement).disabled = space.scan.labels;
    setText("thickness-unit", space.unit);
  }

  private choose(tool: Tool): void {
    this.viewer.tool = tool;
    this.viewer.changed();
  }

  private act(action: Action, event: Event): void {
    const { open, panes, active } = this.viewer;
    const pane = panes.find(({ name }) => name === open?.view.only) ?? active;
    if (open && pane) action(open.view, open.space, pane);
    this.viewer.changed(event.timeStamp);
  }

  private on(id: string, type: "click" | "change" | "input", action: Action): void {
    find(id, HTMLElement).addEventListener(type, this.act.bind(this, action));
  }

  private onNumber(id: string, above: number, set: (view: View, value: number) => unknown): void {
    const input = find(id, HTMLInputElement);
    this.on(id, "change", (view) => input.valueAsNumber > above && set(view, input.valueAsNumber));
  }

  private onKey(event: KeyboardEvent): void {
    const typing = document.activeElement?.closest("input, select, textarea, dialog");
    // Many keyboards need AltGr for brackets, and Windows reports that as Ctrl and Alt.
    const modified = (event.ctrlKey || event.altKey) && !event.getModifierState("AltGraph");
    const letter = event.key.toLowerCase();
    if (!typing && (event.ctrlKey || event.metaKey) && !event.altKey && ["z", "y"].includes(letter)) {
      this.act(() => this.viewer.history?.step(letter === "y" || event.shiftKey ? 1 : -1), event);
      event.preventDefault();
    }
    if (typing || modified || event.metaKey) return;
    const [tool, button, field] = [TOOL_KEYS[letter], BUTTON_KEYS[letter], FIELD_KEYS[letter]];
    const action = keyAction(event.key, event.shiftKey, this.viewer);
    const kind = KINDS.findIndex((each) => each === this.viewer.tool);
    if (tool) this.choose(tool === "ruler" ? (KINDS[kind + 1] ?? tool) : tool);
    else if (button) find(button, HTMLButtonElement).click();
    else if (action) this.act(action, event);
    else if (field) typeIn(find(field, HTMLInputElement));
    else return;
    event.preventDefault();
  }

  private async copyLink(): Promise<void> {
    this.saveLink();
    try {
      await navigator.clipboard.writeText(location.href);
      toast("Link copied. It holds the view, and not your token.");
    } catch {
      toast("The browser refused to copy. The address bar holds the link.");
    }
  }
}
