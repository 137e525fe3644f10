// A scan's time points and channels: which a view shows, in what colours, and what they are called.

import { hasOwnColours, type DisplayWindow, type Scan } from "./api";
import { nameText, short } from "./text";

/** How one channel is drawn. */
export interface Ink {
  colour: string; // As "#00ff00".
  window: DisplayWindow;
}

export interface Inks {
  channel: number; // The chosen one.
  window: DisplayWindow; // Of the chosen one.
  inks: Partial<Record<number, Ink>>; // Of the channels that the reader has touched.
  mixed: boolean; // The channels add up in colour. Otherwise only the chosen one shows, in grey.
}

export interface Frames extends Inks {
  channels: number[]; // Those that are mixed. The chosen one is among them.
  time: number;
  timeStep: number; // 1 or -1 while the reader's last move was through time, and otherwise 0.
  playing: boolean;
}

export const MAX_CHANNELS = 4;
// No two of the first three share a primary, so their sum can be told apart.
const COLOURS = ["#00ff00", "#ff0000", "#0000ff", "#ffffff", "#ff00ff", "#00ffff", "#ffff00"];

export const timePoints = (scan: Scan): number => scan.time_points ?? 1;
export const channelCount = (scan: Scan): number => scan.channels ?? 1;
export const mayMix = (scan: Scan): boolean =>
  channelCount(scan) > 1 && scan.type !== "rgb8" && !hasOwnColours(scan);

/** A microscope's channels are dyes, which are read together. A scanner's are echoes or energies, read one by one. */
export function initialFrames(scan: Scan, window: DisplayWindow): Frames {
  const clinical = ["CT", "MR", "PT", "NM", "US"].includes(scan.attributes.modality ?? "");
  const channels = [...Array(Math.min(MAX_CHANNELS, channelCount(scan))).keys()];
  const mixed = mayMix(scan) && !clinical && !scan.labels;
  return { channel: 0, window, inks: {}, mixed, channels, time: 0, timeStep: 0, playing: false };
}

export const shownChannels = ({ mixed, channels, channel }: Frames): number[] =>
  mixed ? channels : [channel];

/** The fields of a request that choose frames. A 3-D scan needs none. */
export function frameOf(scan: Scan, frames: Frames): { time?: number; channels?: number[] } {
  const { time } = frames;
  return { ...(time > 0 && { time }), ...(channelCount(scan) > 1 && { channels: shownChannels(frames) }) };
}

export function inkOf(scan: Scan, { channel: chosen, window, inks }: Inks, channel: number): Ink {
  const given = scan.channel_info?.[channel];
  const ink = inks[channel] ?? {
    colour: given?.colour?.length ? given.colour : (COLOURS[channel % COLOURS.length] ?? ""),
    window: given?.window ?? scan.window ?? window,
  };
  return channel === chosen ? { ...ink, window } : ink;
}

/** Makes a channel the one whose window is at hand, and shows it. The first that is shown may make way. */
export function chooseChannel(frames: Frames, scan: Scan, channel: number): void {
  frames.inks[frames.channel] = inkOf(scan, frames, frames.channel);
  const { centre, width } = inkOf(scan, frames, channel).window;
  [frames.channel, frames.window] = [channel, { centre, width }];
  if (!frames.channels.includes(channel))
    frames.channels = [...frames.channels, channel].slice(-MAX_CHANNELS);
}

/** Takes the chosen channel out of the mix, unless it is the last. */
export function hideChannel(frames: Frames, scan: Scan): void {
  const others = frames.channels.filter((each) => each !== frames.channel);
  if (others[0] === undefined) return;
  frames.channels = others;
  chooseChannel(frames, scan, others[0]);
}

/** Time goes round. */
export function stepTime(frames: Frames, scan: Scan, steps: number): void {
  const count = timePoints(scan);
  if (count === 1 || steps === 0) return;
  [frames.time, frames.timeStep] = [(((frames.time + steps) % count) + count) % count, Math.sign(steps)];
}

export function timeText(scan: Scan, time: number): string {
  const when = scan.times?.[time] ?? (scan.time_step ? time * scan.time_step : null);
  const clock = when === null ? "" : `: ${short(when)} ${scan.time_unit ?? ""}`.trimEnd();
  return `Time ${time + 1} of ${timePoints(scan)}${clock}`;
}

export const channelName = (scan: Scan, channel: number): string =>
  nameText(scan.channel_info?.[channel]?.name ?? "") || `Channel ${channel + 1}`;
