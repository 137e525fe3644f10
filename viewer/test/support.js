// A clock that the tests turn, and scans to plan views of.

import { Space } from "../src/space";

/** Replaces the real clock and timers. `run` calls `each` once a millisecond. */
export function fakeClock() {
  let [now, lastId] = [0, 0];
  const timers = new Map();
  performance.now = () => now;
  globalThis.setTimeout = (then, ms) => timers.set(++lastId, { at: now + ms, then }) && lastId;
  globalThis.clearTimeout = (id) => timers.delete(id);
  return function run(ms, each) {
    for (const end = now + ms; now < end;) {
      now++;
      for (const [id, { at, then }] of timers) if (at <= now && timers.delete(id)) then();
      each(now);
    }
  };
}

export function random(seed) {
  return () => (seed = (seed * 48271) % 2147483647) / 2147483647;
}

/** `shear` is the gantry's tilt, in millimetres a slice. */
export function ct({ dims = [512, 512, 324], shear = 0, version = 1 } = {}) {
  const affine = [
    [0.45, 0, 0, -115.3],
    [0, 0.45, shear, -98.1],
    [0, 0, 1.25, 702.7],
    [0, 0, 0, 1],
  ];
  return new Space({
    name: "ct",
    version,
    dims,
    type: "uint8",
    slope: 1,
    intercept: 0,
    affine,
    labels: false,
    attributes: {},
  });
}
