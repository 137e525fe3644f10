// A scan's time points and channels: which a view shows, and what they are called.

import type { DisplayWindow, Scan } from "./api";
import type { Greys } from "./messages";
import { nameText, short } from "./text";
import type { View } from "./view";

/** How one channel is drawn. */
export interface Ink {
  colour: string; // As "#00ff00".
  window: DisplayWindow;
}

export const MAX_CHANNELS = 4;
// No two of the first three share a primary, so their sum can be told apart.
const COLOURS = ["#00ff00", "#ff0000", "#0000ff", "#ffffff", "#ff00ff", "#00ffff", "#ffff00"];

export const timePoints = (scan: Scan): number => scan.time_points ?? 1;
export const channelCount = (scan: Scan): number => scan.channels ?? 1;

/** The fields of a request that choose frames. A 3-D scan needs none. */
export function frameOf(
  scan: Scan,
  time: number,
  channels: number[],
): { time?: number; channels?: number[] } {
  return { ...(time > 0 && { time }), ...(channelCount(scan) > 1 && { channels }) };
}

/** The window that the reader adjusts is that of the chosen channel. */
export function inkOf(scan: Scan, greys: Greys, channel: number): Ink {
  const given = scan.channel_info?.[channel];
  const ink = greys.inks[channel] ?? {
    colour: given?.colour.length ? given.colour : (COLOURS[channel % COLOURS.length] ?? ""),
    window: given?.window ?? greys.window,
  };
  return channel === greys.channel ? { ...ink, window: greys.window } : ink;
}

/** Makes a channel the one whose window and value are at hand, and shows it. The first shown may make way. */
export function chooseChannel(view: View, scan: Scan, channel: number): void {
  view.inks[view.channel] = inkOf(scan, view, view.channel);
  view.window = { ...inkOf(scan, view, channel).window };
  view.channel = channel;
  if (!view.channels.includes(channel)) view.channels = [...view.channels, channel].slice(-MAX_CHANNELS);
}

/** The last channel stays. */
export function hideChannel(view: View, scan: Scan, channel: number): void {
  const others = view.channels.filter((each) => each !== channel);
  if (others[0] === undefined) return;
  view.channels = others;
  if (view.channel === channel) chooseChannel(view, scan, others[0]);
}

/** Time goes round. */
export const timeAfter = (view: View, scan: Scan, steps: number): number =>
  (view.time + steps + timePoints(scan)) % timePoints(scan);

export function timeText(scan: Scan, time: number): string {
  const when = scan.times?.[time] ?? (scan.time_step ? time * scan.time_step : null);
  const clock = when === null ? "" : `: ${short(when)} ${scan.time_unit ?? ""}`.trimEnd();
  return `Time ${time + 1} of ${timePoints(scan)}${clock}`;
}

export const channelName = (scan: Scan, channel: number): string =>
  nameText(scan.channel_info?.[channel]?.name ?? "") || `Channel ${channel + 1}`;
