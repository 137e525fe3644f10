// The toolbar's controls for time points and channels, and playing through time.

import type { Scan } from "./api";
import { find, make } from "./dom";
import {
  channelCount,
  channelName,
  chooseChannel,
  hideChannel,
  inkOf,
  mayMix,
  shownChannels,
  stepTime,
  timePoints,
} from "./frames";
import { clamp } from "./vector";
import type { View } from "./view";
import type { Viewer } from "./viewer";

const LOOK_MS = 4;
const MAX_RATE = 60;

export class FrameTools {
  private readonly time = find("time", HTMLInputElement);
  private readonly rate = find("rate", HTMLInputElement);
  private readonly play = find("play", HTMLButtonElement);
  private readonly mix = find("mix", HTMLButtonElement);
  private readonly hide = find("hide-channel", HTMLButtonElement);
  private readonly menu = find("channel", HTMLSelectElement);
  private readonly colour = find("channel-colour", HTMLInputElement);
  private readonly players = new WeakSet<View>();
  private shown: { scan?: Scan; state: string } = { state: "" };

  constructor(private readonly comparison: { focused: Viewer }) {
    this.time.oninput = this.acting((view, scan) =>
      stepTime(view, scan, this.time.valueAsNumber - view.time),
    );
    this.time.onpointerup = this.colour.onchange = ({ target }: Event) => (target as HTMLElement).blur();
    this.play.onclick = this.acting((view, scan) => (view.playing = !view.playing && timePoints(scan) > 1));
    this.mix.onclick = this.acting((view, scan) => (view.mixed = !view.mixed && mayMix(scan)));
    this.menu.onchange = this.acting((view, scan) => chooseChannel(view, scan, this.menu.selectedIndex));
    this.colour.oninput = this.acting(
      (view) => (view.inks[view.channel] = { colour: this.colour.value, window: view.window }),
    );
    this.hide.onclick = this.acting(hideChannel);
  }

  /** Makes the controls show the view. */
  refresh(): void {
    const viewer = this.comparison.focused;
    const { view, space: { scan } = {} } = viewer.open ?? {};
    const state = view ? JSON.stringify([view.channel, view.channels, view.mixed, view.inks]) : "";
    if (scan !== this.shown.scan || state !== this.shown.state) {
      this.shown = { scan, state };
      find("time-tools", HTMLElement).hidden = !scan || timePoints(scan) === 1;
      find("channel-tools", HTMLElement).hidden = !scan || channelCount(scan) === 1;
      this.menu.replaceChildren();
      if (view && scan) this.describe(view, scan);
    }
    if (!view || !scan || timePoints(scan) === 1) return;
    this.time.valueAsNumber = view.time;
    this.play.ariaPressed = String(view.playing);
    if (view.playing && !this.players.has(view)) this.start(viewer, view, scan);
  }

  private describe(view: View, scan: Scan): void {
    this.time.max = String(timePoints(scan) - 1);
    for (let channel = 0; channel < channelCount(scan); channel++) {
      const mark = shownChannels(view).includes(channel) ? "●" : "○";
      this.menu.append(make("option", "", `${mark} ${channelName(scan, channel)}`));
    }
    this.menu.selectedIndex = view.channel;
    this.colour.value = inkOf(scan, view, view.channel).colour;
    [this.mix.ariaPressed, this.mix.disabled] = [String(view.mixed), !mayMix(scan)];
    [this.colour.disabled, this.hide.disabled] = [!view.mixed, shownChannels(view).length === 1];
  }

  /** No time point is skipped, so a loop runs more slowly until it has been loaded. */
  private start(viewer: Viewer, view: View, scan: Scan): void {
    this.players.add(view);
    let dueMs = performance.now();
    const timer = setInterval(() => {
      const now = performance.now();
      if (!view.playing || viewer.open?.view !== view) {
        clearInterval(timer);
        this.players.delete(view);
      } else if (now >= dueMs && !document.hidden && viewer.panes.every((pane) => pane.caughtUp)) {
        const periodMs = 1000 / clamp(this.rate.valueAsNumber || 1, 0.1, MAX_RATE);
        dueMs = Math.max(dueMs + periodMs, now + periodMs / 2);
        stepTime(view, scan, 1);
        viewer.changed();
      }
    }, LOOK_MS);
  }

  private acting(action: (view: View, scan: Scan) => unknown): (event: Event) => void {
    return (event) => {
      const viewer = this.comparison.focused;
      if (viewer.open) action(viewer.open.view, viewer.open.space.scan);
      viewer.changed(event.timeStamp);
    };
  }
}
