// What the viewer says of a mark.

import { channelCount, channelName } from "../frames";
import type { Space } from "../space";
import { suvFactor } from "../suv";
import { distance, nameText, short } from "../text";
import { length, subtract } from "../vector";
import { areaOf, degreesOf, pointOf, type Mark, type Statistics, type StoredMark } from "./mark";

export const kindText = ({ kind }: Mark): string => kind.charAt(0).toUpperCase() + kind.slice(1);

/** Its length, angle or area. A point has none. */
export function sizeText(mark: Mark, { unit }: Space): string {
  if (mark.kind === "point") return "";
  if (mark.kind === "ruler") return distance(length(subtract(pointOf(mark, 0), pointOf(mark, 1))), unit);
  if (mark.kind === "angle") return `${degreesOf(mark).toFixed(1)}°`;
  const area = length(areaOf(mark));
  return unit !== "mm"
    ? `${short(area)} voxels²`
    : area < 0.1
      ? `${short(area * 1e6)} µm²`
      : `${short(area)} mm²`;
}

/** The mean and the standard deviation. An outdated mark's were not scaled by this version's SUV factor. */
export function spreadText(
  { voxels, mean, deviation, unit }: Statistics,
  space: Space,
  outdated: boolean,
  channel: number,
): string {
  if (mean === null || deviation === null) return `${voxels} voxels`;
  const factor = outdated ? null : suvFactor(space.scan);
  const both = (by: number): string => `${short(mean * by)} ± ${short(deviation * by, 3)}`;
  const spread = factor ? `SUV ${both(factor)}` : `${both(1)} ${unit ?? ""}`.trimEnd();
  return channelCount(space.scan) > 1 ? `${spread} in ${channelName(space.scan, channel)}` : spread;
}

export function extremesText({ voxels, min, max, unit }: Statistics): string {
  const range = min === null || max === null ? "" : `, from ${short(min)} to ${short(max)} ${unit ?? ""}`;
  return `${voxels} voxels${range}`.trimEnd();
}

/** A reader's text as one line, in which nothing is hidden or reordered. */
export const lineOf = (text = ""): string => nameText(text.replace(/\s+/g, " ").trim());

const WHEN = new Intl.DateTimeFormat(undefined, { dateStyle: "short", timeStyle: "short" });

export const madeText = (mark: StoredMark): string =>
  `${nameText(mark.author)}, ${WHEN.format(mark.created_unix_ms)}`;
export const changedText = (mark: StoredMark): string =>
  `${nameText(mark.changed_by)}, ${WHEN.format(mark.changed_unix_ms)}`;
