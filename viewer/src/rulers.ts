// Finding a ruler again after its plane has been left.

import { add, along, dot, length, scale, subtract, unit, type Vec } from "./vector";
import type { Space } from "./space";
import { PANES, normalOf, planePoint, squared, type PaneName, type View } from "./view";

const FLAT = 1e-6;

/** Moves the planes so that one holds the ruler, and returns its pane. The oblique plane turns only if it must. */
export function goToRuler(view: View, space: Space, [from, to]: readonly [Vec, Vec]): PaneName {
  const line = subtract(to, from);
  view.cursor = scale(add(from, to), 0.5);
  const holds = (pane: PaneName): boolean => {
    const normal = normalOf(view.cameras[pane]);
    const gap = dot(subtract(planePoint(view, space, pane), view.cursor), normal);
    return Math.abs(dot(line, normal)) <= FLAT * length(line) && Math.abs(gap) <= FLAT * space.step(normal);
  };
  const pane = PANES.find(holds) ?? "oblique";
  const camera = view.cameras[pane];
  if (!holds(pane) && length(line) > 0) {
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
