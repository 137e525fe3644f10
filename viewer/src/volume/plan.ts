// From a view to the request for its 3-D picture.

import type { Scan } from "../api";
import type { Placed, Point } from "../shot";
import type { Space } from "../space";
import { SUV_RANGE, suvFactor } from "../suv";
import { scale } from "../vector";
import { normalOf, pitchOf, type View, type Volume } from "../view";
import { clipBox } from "./camera";
import { curveText, type Knot } from "./look";
import type { RenderRequest } from "./render";

/** A picture and where it lies. Annotations are drawn from the plan on screen, so they match its pixels. */
export interface Plan extends Placed {
  key: string;
  volume: Volume;
  stretched: boolean;
  exact: RenderRequest;
  moving: RenderRequest;
}

// The longer side of a picture, in pixels. The gateway halves that of a moving one.
const MOST_AT_REST = 2560;
const MOST_MOVING = 1280;
const CLINICAL_VOXELS = 1 << 28; // Up to this size, a picture at rest never uses a reduced level.

/** A PET's own window leaves out its hot spots, and its maximum would be white all over. */
function suvRamp(scan: Scan): Knot[] | null {
  const factor = suvFactor(scan);
  const knot = (share: number): Knot => ({
    value: (share * SUV_RANGE) / (factor ?? 1),
    opacity: share,
    colour: [share, share, share],
  });
  return factor ? [knot(0), knot(1)] : null;
}

export function planVolume(view: View, volume: Volume, space: Space, size: Point, density: number): Plan {
  const { camera, preset } = volume;
  const { dims } = space.scan;
  const curve = volume.curve ?? (preset === "maximum" ? suvRamp(space.scan) : null);
  const whole = view.fullResolution || dims[0] * dims[1] * dims[2] <= CLINICAL_VOXELS;
  const pitch = pitchOf(camera, space, size);
  const longer = Math.max(...size);
  const request = (perPixel: number, coarse: boolean): RenderRequest => ({
    version: space.scan.version,
    preset,
    ...(curve && { curve: curveText(curve) }),
    from: scale(normalOf(camera), -1),
    up: scale(camera.down, -1),
    viewport: [Math.ceil(size[0] * perPixel), Math.ceil(size[1] * perPixel)],
    centre: space.toVoxel(camera.centre),
    pixel: pitch / perPixel,
    ...clipBox(volume, space.scan),
    time: view.time,
    channel: view.channel,
    coarse,
    ...(whole && !coarse && { level: 0 }),
  });
  const exact = request(Math.min(density, MOST_AT_REST / longer), false);
  return {
    key: JSON.stringify(exact),
    space,
    volume: structuredClone(volume),
    size,
    right: camera.right,
    down: camera.down,
    middle: camera.centre,
    pitch,
    stretched: density * longer > MOST_AT_REST,
    exact,
    moving: request(Math.min(density, MOST_MOVING / longer), true),
  };
}
