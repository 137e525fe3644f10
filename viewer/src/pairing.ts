// How two scans that are side by side move together.

import { differ, otherPatients } from "./attributes";
import { timePoints } from "./frames";
import type { Space } from "./space";
import { add, type Vec } from "./vector";
import { PANES, slabModes, type Camera, type Open, type View } from "./view";

/** Why no move in one can be made in the other, if that is so. */
export function whyApart(a: Space, b: Space): string {
  if (a.unit !== b.unit) return "the spacing of one is unknown";
  return a.oriented === b.oriented ? "" : "the orientation of one is unknown";
}

/** Whether equal coordinates are one place. Scanners count anew at each visit, so overlapping proves nothing. */
export function shareAFrame({ scan: a, oriented }: Space, { scan: b }: Space): boolean {
  if (a.name === b.name) return true;
  const stated = differ(a, b, "frame_of_reference_uid") === false && a.space === b.space;
  return stated && oriented && b.affine !== null && !otherPatients(a, b);
}

/** All of a view that `follow` passes on. */
export const placeOf = ({ cursor, cameras, slab, thickness, window, time, volume }: View): string =>
  JSON.stringify([cursor, cameras, slab, thickness, window, time, volume?.camera]);

/** Gives `to` the same planes, `offset` away, at the same millimetres to a pixel. */
export function follow(from: Open, to: Open, offset: Vec): void {
  to.view.cursor = add(from.view.cursor, offset);
  const moved = (camera: Camera): Camera => {
    const zoom = (camera.zoom * to.space.span()) / from.space.span();
    return { ...camera, centre: add(camera.centre, offset), zoom };
  };
  for (const pane of PANES) to.view.cameras[pane] = moved(from.view.cameras[pane]);
  if (from.view.volume && to.view.volume) to.view.volume.camera = moved(from.view.volume.camera);
  if (slabModes(to.space.scan).includes(from.view.slab))
    [to.view.slab, to.view.thickness] = [from.view.slab, from.view.thickness];
  if (timePoints(to.space.scan) === timePoints(from.space.scan)) {
    const { time, timeStep } = from.view;
    if (time !== to.view.time) Object.assign(to.view, { time, timeStep, playing: false });
  }
  // Only Hounsfield units mean the same in any two scans.
  if ([from, to].every(({ space }) => space.scan.unit === "HU")) to.view.window = { ...from.view.window };
}
