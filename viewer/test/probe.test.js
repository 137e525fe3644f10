import assert from "node:assert/strict";
import { test } from "node:test";
import { Probe } from "../src/probe";
import { ct, fakeClock } from "./support";

/** When a viewer at rest asks for its pixel. `announce` gives what the gateway says in each second, if anything. */
function readsAtMs(announce, labels) {
  const [run, probe, space] = [fakeClock(), new Probe(), ct()];
  const times = [];
  const source = { ready: true, newId: () => times.length + 1, send: () => times.push(performance.now()) };
  run(6000, (now) => {
    if (now === times.at(-1) + 10) probe.receive({ id: times.length, version: 1 });
    const current = now % 1000 === 550 && announce(Math.floor(now / 1000));
    if (current) probe.announced(current, [space.scan, labels]);
    if (now % 100 === 0) probe.ask(source, "ct", 1, space, null, null);
  });
  return times;
}

const [CT, MASK] = ["ct", "mask"].map((name) => ({ name, version: 1 }));

test("a viewer at rest asks for nothing while its versions are announced", () => {
  assert.deepEqual(
    readsAtMs(() => [CT, MASK], MASK),
    [100],
  );
});

test("it asks at once when its image or its labels are not announced", () => {
  for (const later of [[CT], [MASK], [{ ...CT, version: 2 }, MASK]])
    assert.equal(readsAtMs((second) => (second < 3 ? [CT, MASK] : later), MASK)[1], 3600);
});

test("it asks each second when announcements stop", () => {
  assert.deepEqual(
    readsAtMs((second) => second < 3 && [CT]),
    [100, 4100, 5200],
  );
});
