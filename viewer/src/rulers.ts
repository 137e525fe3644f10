// The angles between rulers, and finding a ruler again after its plane has been left.

import { add, along, cross, dot, length, scale, subtract, unit, type Vec } from "./vector";
import { shows, toPane, type Point, type Shot } from "./shot";
import type { Space } from "./space";
import { PANES, normalOf, planePoint, squared, type PaneName, type Ruler, type View } from "./view";

const FLAT = 1e-6;
const SNAP_PIXELS = 6;

/** The end of a ruler in view that is under the pointer. A ruler that starts there makes an angle. */
export function endNear(view: View, shot: Shot, [x, y]: Point): Vec | undefined {
  const ends = view.rulers.filter((ruler) => !ruler.normal && shows(shot, ruler)).flat();
  return ends.find((end) => Math.hypot(toPane(shot, end)[0] - x, toPane(shot, end)[1] - y) <= SNAP_PIXELS);
}

/** In degrees, if the ruler starts at an end of the other. Otherwise NaN. */
export function angleTo([from, to]: readonly [Vec, Vec], [a, b]: readonly [Vec, Vec]): number {
  const line = subtract(to, from);
  const meets = (end: Vec): boolean => length(subtract(end, from)) < 1e-4 * length(line);
  if (meets(a) === meets(b)) return NaN;
  const cosine = dot(unit(line), unit(subtract(meets(a) ? b : a, from)));
  return (Math.acos(Math.max(-1, Math.min(cosine, 1))) * 180) / Math.PI;
}

/** Moves the planes so that one holds the ruler, and returns its pane. The oblique plane turns only if it must. */
export function goToRuler(view: View, space: Space, ruler: Ruler): PaneName {
  const [from, to] = ruler;
  const line = subtract(to, from);
  view.cursor = scale(add(from, to), 0.5);
  const holds = (pane: PaneName): boolean => {
    const normal = normalOf(view.cameras[pane]);
    if (length(cross(normal, ruler.normal ?? normal)) > 1e-3) return false;
    const gap = dot(subtract(planePoint(view, space, pane), view.cursor), normal);
    return Math.abs(dot(line, normal)) <= FLAT * length(line) && Math.abs(gap) <= FLAT * space.step(normal);
  };
  const pane = PANES.find(holds) ?? "oblique";
  const camera = view.cameras[pane];
  if (!holds(pane) && length(line) > 0 && ruler.normal) {
    Object.assign(camera, squared(unit(line), cross(ruler.normal, unit(line))));
  } else if (!holds(pane) && length(line) > 0) {
    // The side of the pane that is nearer to the ruler's direction is laid along it.
    const [across, down] = [dot(line, camera.right), dot(line, camera.down)];
    const side = (sign: number): Vec => scale(unit(line), sign < 0 ? -1 : 1);
    const right =
      Math.abs(across) >= Math.abs(down)
        ? side(across)
        : along(camera.right, unit(line), -dot(camera.right, unit(line)));
    Object.assign(camera, squared(right, Math.abs(across) >= Math.abs(down) ? camera.down : side(down)));
  }
  camera.centre = view.cursor;
  view.only &&= pane;
  return pane;
}
