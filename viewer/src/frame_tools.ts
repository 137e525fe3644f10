// The toolbar's controls for time points and channels, and playing through time.

import type { Scan } from "./api";
import { find, make, setValue } from "./dom";
import {
  channelCount,
  channelName,
  chooseChannel,
  hideChannel,
  inkOf,
  timeAfter,
  timePoints,
} from "./frames";
import { clamp } from "./vector";
import type { View } from "./view";
import type { Viewer } from "./viewer";

type Action = (view: View, scan: Scan) => unknown;

const LOOK_MS = 4;
const MAX_RATE = 60;

export class FrameTools {
  private readonly time = find("time", HTMLInputElement);
  private readonly rate = find("rate", HTMLInputElement);
  private readonly play = find("play", HTMLButtonElement);
  private readonly menu = find("channel", HTMLSelectElement);
  private readonly colour = find("channel-colour", HTMLInputElement);
  private readonly playing = new Set<View>();
  private listed: Scan | undefined;
  private marked = "";

  constructor(private readonly viewer: () => Viewer) {
    this.time.oninput = this.acting((view) => (view.time = this.time.valueAsNumber));
    this.time.onpointerup = () => this.time.blur();
    this.play.onclick = this.acting((view, scan) => (view.playing = !view.playing && timePoints(scan) > 1));
    this.menu.onchange = this.acting((view, scan) => chooseChannel(view, scan, this.menu.selectedIndex));
    this.colour.oninput = this.acting(
      (view) => (view.inks[view.channel] = { colour: this.colour.value, window: view.window }),
    );
    find("hide-channel", HTMLButtonElement).onclick = this.acting((view, scan) =>
      hideChannel(view, scan, view.channel),
    );
  }

  refresh(): void {
    const { view, space } = this.viewer().open ?? {};
    const scan = space?.scan;
    if (scan !== this.listed) {
      [this.listed, this.marked] = [scan, ""];
      find("time-tools", HTMLElement).hidden = !scan || timePoints(scan) === 1;
      find("channel-tools", HTMLElement).hidden = !scan || channelCount(scan) === 1;
      this.time.max = String(scan ? timePoints(scan) - 1 : 0);
      this.menu.replaceChildren();
    }
    if (!view || !scan || timePoints(scan) * channelCount(scan) === 1) return;
    setValue(this.time, String(view.time));
    setValue(this.colour, inkOf(scan, view, view.channel).colour);
    this.play.ariaPressed = String(view.playing);
    if (this.marked !== (this.marked = String([view.channel, view.channels]))) {
      const option = (_: unknown, channel: number): HTMLOptionElement =>
        make("option", "", `${view.channels.includes(channel) ? "●" : "○"} ${channelName(scan, channel)}`);
      this.menu.replaceChildren(...Array.from({ length: channelCount(scan) }, option));
      this.menu.selectedIndex = view.channel;
    }
    if (view.playing && !this.playing.has(view)) this.start(this.viewer(), view, scan);
  }

  /** No time point is skipped, so a loop runs more slowly until it has been loaded. */
  private start(viewer: Viewer, view: View, scan: Scan): void {
    this.playing.add(view);
    let dueMs = performance.now();
    const timer = setInterval(() => {
      const now = performance.now();
      if (!view.playing || viewer.open?.view !== view) {
        clearInterval(timer);
        this.playing.delete(view);
      } else if (now >= dueMs && !document.hidden && viewer.panes.every((pane) => pane.caughtUp)) {
        dueMs = Math.max(dueMs + 1000 / clamp(this.rate.valueAsNumber || 1, 0.1, MAX_RATE), now);
        view.time = timeAfter(view, scan, 1);
        viewer.changed();
      }
    }, LOOK_MS);
  }

  private acting(action: Action): (event: Event) => void {
    return (event) => {
      const viewer = this.viewer();
      if (viewer.open) action(viewer.open.view, viewer.open.space.scan);
      viewer.changed(event.timeStamp);
    };
  }
}
