// The real planner, scheduler and painter, with a model of a gateway, its link and a screen of 60 Hz.

import assert from "node:assert/strict";
import { test } from "node:test";
import { isScroll, planShot } from "../src/shot";
import { initialView, scrub, viewsAhead } from "../src/view";
import { Painter } from "../src/worker/painter";
import { Scheduler } from "../src/worker/scheduler";
import { ct, fakeClock } from "./support";

const BYTES_PER_MS = 2500; // 20 Mbit/s. At a byte a pixel, a slice takes 105 ms.

class Reader {
  clock = fakeClock();
  space = ct({ dims: [512, 512, 200] });
  view = initialView(this.space);
  queue = [];
  asked = [];
  frames = [];
  undrawn = [];
  shots = {};
  orders = 0;
  refuse = () => null; // The error for a request, if any.
  frozenUntilMs = 0; // The page draws nothing until then.
  starve = false; // The cluster leaves nothing for bulk work.

  constructor(...panes) {
    this.panes = panes;
    const stream = {
      ready: true,
      roundTripMs: 40,
      bandwidth: { measured: true, bytesPerMs: BYTES_PER_MS, windowBytes: () => 90 * BYTES_PER_MS },
      open() {},
      unfinished() {},
      request: (lane, scan, request, { urgency = "foreground" }) => {
        const [width, height] = request.viewport;
        const asked = {
          id: this.asked.length + 1,
          scan,
          urgency,
          width,
          height,
          left: width * height,
          dueMs: performance.now() + 40,
        };
        return this.queue.push(asked) && this.asked.push(asked);
      },
      cancel: (id) => (this.queue = this.queue.filter((each) => each.id !== id)),
      hurry: (id) => (this.asked[id - 1].urgency = "foreground"),
    };
    this.painter = new Painter((picture) => this.undrawn.push(picture));
    this.painter.shader = { configure() {}, shade() {} };
    const events = { status: (status) => (this.status = status), failure: assert.fail };
    this.scheduler = new Scheduler(stream, { resample: () => ({}) }, this.painter, events);
    this.scheduler.described(this.space.scan);
    this.open();
    this.run(1000);
  }

  open() {
    this.scheduler.open(this.space.scan);
    this.painter.setGreys({});
    this.scheduler.activate(0);
    this.order(null);
  }

  order(from) {
    this.panes.forEach((name, pane) => {
      const plan = (view) => planShot(view, this.space, name, [800, 700], 1);
      const [last, shot] = [this.shots[name], (this.shots[name] = plan(this.view))];
      const ahead = viewsAhead(this.view, this.space, this.panes[0], from).map(
        (view) => plan(view).qualities,
      );
      this.scheduler.order({
        ...shot,
        id: ++this.orders,
        pane,
        ahead,
        scrolled: !!last && isScroll(last, shot),
      });
    });
  }

  run(ms) {
    this.clock(ms, (now) => {
      const first = (urgency) => this.queue.find((each) => each.urgency === urgency && each.dueMs <= now);
      const sent = first("foreground") ?? first("background") ?? (!this.starve && first("bulk"));
      const error = sent && this.refuse(sent);
      if (sent && (error || (sent.left -= BYTES_PER_MS) <= 0)) this.queue.splice(this.queue.indexOf(sent), 1);
      const slice = sent && {
        ...sent,
        version: 1,
        tile_bytes: sent.width * sent.height,
        pixels: new Uint8Array(),
        inside: new Int32Array(),
      };
      if (error) this.scheduler.fail({ id: sent.id, error });
      else if (sent) this.scheduler.progress(slice, sent.left);
      if (sent && sent.left <= 0) this.scheduler.receive(slice);
      const frame = (now * 60) % 1000 < 60 && now >= this.frozenUntilMs;
      for (const { id, pane, quality, rgba } of frame ? this.undrawn.splice(0) : []) {
        if (pane === 0 && id !== this.frames.at(-1)?.id) this.frames.push({ id, quality, ms: now });
        this.painter.drawn(pane, rgba);
      }
    });
  }

  /** Returns how many of the steps were shown, and how many of those were coarse at first. */
  scroll(steps, ...pausesMs) {
    const before = this.frames.length;
    for (let step = 0; step < Math.abs(steps); step++) {
      const from = this.view.cursor;
      scrub(this.view, this.space, this.panes[0], Math.sign(steps));
      this.order(from);
      this.run(pausesMs[step % pausesMs.length]);
    }
    this.run(800);
    const shown = this.frames.slice(before);
    return [shown.length, shown.filter(({ quality }) => quality > 1).length];
  }
}

test("a stack takes the whole link, and then every slice is shown at 60 uneven steps a second", () => {
  const reader = new Reader("axial");
  reader.run(200 * 105);
  assert.deepEqual(reader.status.stack, { loaded: 200, wanted: 200, count: 200 });
  const asked = reader.asked.length;
  assert.deepEqual(reader.scroll(90, 3, 9, 38), [90, 0]);
  assert.equal(reader.asked.length, asked);
});

test("frames that the browser drops cost no slice at 60 steps a second", () => {
  const reader = new Reader("axial");
  reader.run(200 * 105);
  reader.frozenUntilMs = performance.now() + 200;
  assert.deepEqual(reader.scroll(90, 17, 17, 16), [90, 0]);
});

for (const [pauseMs, frozenMs, mostBehind] of [
  [4, 0, 8],
  [17, 1400, 18],
]) {
  test(`a pane stays near a reader who steps each ${pauseMs} ms, after ${frozenMs} ms with no frame`, () => {
    const reader = new Reader("axial");
    reader.run(200 * 105);
    const startMs = performance.now();
    reader.frozenUntilMs = startMs + frozenMs;
    reader.scroll(90, pauseMs);
    assert.ok(reader.frames.filter(({ ms }) => ms > startMs + 90 * pauseMs).length <= mostBehind);
    assert.equal(reader.frames.at(-1).id, reader.orders);
  });
}

for (const starve of [false, true]) {
  for (const [pauseMs, ...panes] of [
    [115, "axial"],
    [125, "axial"],
    [400, "axial"],
    [150, "axial", "oblique"],
    [200, "oblique"],
  ]) {
    test(`no frame is coarse or skipped at a step each ${pauseMs} ms in ${panes}${starve ? ", with no bulk work" : ""}`, () => {
      const reader = Object.assign(new Reader(...panes), { starve });
      assert.deepEqual(reader.scroll(60, pauseMs), [60, 0]);
    });
  }
}

test("a reader who outruns the link gets coarse frames, and none on coming back slowly", () => {
  const reader = new Reader("axial");
  const [shown, coarse] = reader.scroll(90, 33);
  assert.ok(shown > 75 && coarse > 50, `${shown} ${coarse}`);
  assert.deepEqual(reader.scroll(-60, 125), [60, 0]);
});

test("what is loaded outlasts a connection, and is shown once the next has named its version", () => {
  const reader = new Reader("axial");
  reader.run(22_000);
  reader.scheduler.disconnected();
  const frames = reader.frames.length;
  reader.open();
  reader.queue = { find() {}, push: () => 1, filter: () => reader.queue }; // Nothing is answered.
  reader.run(500);
  assert.equal(reader.frames.length, frames);
  reader.scheduler.described(reader.space.scan);
  reader.run(100);
  assert.deepEqual(reader.scroll(50, 20), [50, 0]);
});

for (const [change, apply] of Object.entries({
  replaced: (scheduler) => scheduler.described(ct({ version: 2 }).scan),
  removed: (scheduler) => scheduler.withdrawn({ scan: "ct", version: 1 }),
  denied: (scheduler) => scheduler.withdrawn(),
  closed: (scheduler) => scheduler.open(null),
})) {
  test(`nothing is kept of a scan that is ${change}`, () => {
    const { scheduler } = new Reader("axial");
    const bytes = () => scheduler.kept.stacks.bytes + scheduler.kept.recent.bytes;
    assert.ok(bytes() > 0);
    apply(scheduler);
    assert.equal(bytes(), 0);
  });
}

test("a busy service is named, is not hurried, and gives the exact slice in the end", () => {
  const reader = new Reader("oblique");
  reader.refuse = () => "overloaded";
  const asked = reader.asked.length;
  reader.scroll(60, 20);
  assert.ok(reader.status.busy && reader.asked.length - asked < 25, `${reader.asked.length - asked}`);
  reader.refuse = () => null;
  reader.run(2500);
  const { order, quality } = reader.painter.shown(0);
  assert.deepEqual([order.id, quality, reader.status.busy], [reader.orders, 0, false]);
});

test("a new connection carries only first pictures, the active pane's before the others", () => {
  const reader = new Reader("axial", "oblique");
  reader.scheduler.open(null);
  reader.scheduler.stream.bandwidth.measured = false;
  const before = reader.asked.length;
  reader.open();
  assert.deepEqual(
    reader.asked.slice(before).map(({ urgency }) => urgency),
    ["foreground", "background"],
  );
});
