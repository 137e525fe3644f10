import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeLink, followLink } from "../src/link";
import { follow, placeOf } from "../src/pairing";
import { initialView, pitchOf } from "../src/view";
import { clipBox, cut, initialVolume, orbit } from "../src/volume/camera";
import { Lane, REST_MS, RETRY_MS } from "../src/volume/lane";
import { MAX_KNOTS, curveText, parseCurve, withKnot, withNewKnot, withoutKnot } from "../src/volume/look";
import { ct, random } from "./support";

/** A lane on a clock of its own, before a gateway that takes `tookMs(coarse)`. An abort takes 3 ms. */
function bench(tookMs, fails = () => null) {
  const state = { now: 0, key: "a", asked: [], flying: new Set() };
  const lane = new Lane({
    fetch: (plan, coarse, signal) =>
      new Promise((resolve, reject) => {
        const flight = { key: plan.key, coarse, atMs: state.now, dueMs: state.now + tookMs(coarse) };
        flight.end = () => (fails(plan) ? reject(fails(plan)) : resolve(plan.key));
        signal.onabort = () => (flight.dueMs = state.now + 3);
        state.asked.push(flight);
        assert.equal(state.flying.add(flight).size, 1, "two requests are in flight");
      }),
    mayPass: ({ message }) => message !== "invalid",
    changed: () => null,
  });
  async function run(ms, each = () => null) {
    for (const end = state.now + ms; state.now < end; state.now++) {
      performance.now = () => state.now;
      for (const flight of state.flying)
        if (flight.dueMs <= state.now && state.flying.delete(flight)) flight.end();
      for (let turn = 0; turn < 5; turn++) await null;
      each(state.now);
      lane.want({ key: state.key });
    }
  }
  return { state, lane, run };
}

test("any motion has one request in flight, is coarse only while it lasts, and ends exact", async () => {
  const next = random(7);
  const { state, lane, run } = bench((coarse) => 1 + next() * (coarse ? 200 : 900));
  for (let round = 0; round < 40; round++) {
    let movedMs = -Infinity;
    const before = state.asked.length;
    await run(next() * 1500, (now) => {
      if (next() < 0.02 || round % 2) [state.key, movedMs] = [`at ${now}`, now];
    });
    await run(1200 + REST_MS);
    assert.deepEqual([lane.final, lane.shown.picture, lane.failure], [true, state.key, null]);
    assert.equal(lane.behindMs, Infinity);
    for (const { coarse, atMs } of state.asked.slice(before)) assert.ok(!coarse || atMs < movedMs + REST_MS);
  }
});

test("a steady drag gives up a slow exact picture at once, and shows every coarse one", async () => {
  const { state, lane, run } = bench((coarse) => (coarse ? 50 : 5000));
  await run(100);
  const seen = new Set();
  await run(1000, (now) => {
    state.key = `at ${now}`;
    if (lane.shown) seen.add(lane.shown.picture);
  });
  assert.equal(seen.size, 19);
  assert.ok(!seen.has("a"));
});

test("a failure is tried again each second, even in a drag, and a refusal only for another view", async () => {
  let error = new Error("unavailable");
  const { state, lane, run } = bench(
    () => 1,
    () => error,
  );
  await run(2.5 * RETRY_MS, (now) => (state.key = `at ${now}`));
  assert.equal(state.asked.length, 3);
  error = new Error("invalid");
  await run(5 * RETRY_MS);
  assert.equal(state.asked.length, 4);
  [error, state.key] = [null, "b"];
  await run(2 * REST_MS);
  assert.deepEqual([lane.final, lane.failure], [true, null]);
});

test("a picture that was asked for before the pane was cleared is never shown", async () => {
  const { state, lane, run } = bench(() => 50);
  await run(10);
  lane.clear();
  state.key = "b";
  await run(100, () => assert.notEqual(lane.shown?.picture, "a"));
  assert.ok(lane.final);
});

test("every edit leaves a curve and a clip box that the gateway takes, and a link keeps them", () => {
  const [next, space] = [random(3), ct()];
  const view = { ...initialView(space), volume: initialVolume(space) };
  const { volume } = view;
  volume.curve = parseCurve("0,0,1,1,1,100,1,1,0,0");
  const counts = new Set();
  for (let step = 0; step < 3000; step++) {
    const [index, value] = [Math.floor(next() * volume.curve.length), Math.floor(next() * 7) - 3];
    const growing = step % 600 < 300;
    volume.curve =
      next() < 0.7
        ? withKnot(volume.curve, index, { value: next() < 0.1 ? NaN : value, opacity: 3 * next() - 1 })
        : growing
          ? withNewKnot(volume.curve, value, next())
          : withoutKnot(volume.curve, index);
    counts.add(volume.curve.length);
    assert.deepEqual(parseCurve(curveText(volume.curve)), volume.curve);
    cut(volume, space.scan, Math.floor(next() * 6), next() * 900 - 200);
    const { start, size } = clipBox(volume, space.scan);
    assert.ok(size.every((side, i) => side >= 2 && start[i] >= 0 && start[i] + side <= space.scan.dims[i]));
    orbit(volume.camera, next(), next(), next());
    assert.deepEqual(
      followLink(new URLSearchParams(encodeLink(space.scan, view)), space).view.volume,
      volume,
    );
  }
  assert.deepEqual([Math.min(...counts), Math.max(...counts)], [2, MAX_KNOTS]);
});

test("the 3-D panes of linked scans turn together, at one scale", () => {
  const [a, b] = [ct(), ct({ dims: [128, 128, 90] })].map((space) => ({
    space,
    view: { ...initialView(space), volume: initialVolume(space) },
  }));
  const before = placeOf(a.view);
  orbit(a.view.volume.camera, 1, 0.5);
  assert.notEqual(placeOf(a.view), before);
  follow(a, b, [0, 0, 0]);
  const seen = ({ view: { volume }, space }) => [
    volume.camera.right,
    pitchOf(volume.camera, space, [9, 9]).toFixed(9),
  ];
  assert.deepEqual(seen(b), seen(a));
});
