import assert from "node:assert/strict";
import { test } from "node:test";
import { Connection } from "../src/worker/connection";
import { fakeClock } from "./support";

/** Each socket meets the next of `fates`: a working gateway, a frozen one, or an error. A `dead` one says no more. */
function connect(...fates) {
  const [clock, sockets, events] = [fakeClock(), [], []];
  const open = () => {
    const fate = fates.shift() ?? "working";
    const answer = (message) =>
      setTimeout(() => socket.dead || socket.onmessage?.({ data: JSON.stringify(message) }), 40);
    const socket = {
      OPEN: 1,
      readyState: fate === "open" ? 1 : 0,
      close: () => (socket.readyState = 3),
      send: (text) =>
        answer(
          text.includes("ping")
            ? {}
            : fate === "working" || fate === "open"
              ? { type: "ready" }
              : { type: "error", error: fate },
        ),
    };
    const opened = () => {
      if (socket.readyState !== 0) return;
      socket.readyState = 1;
      socket.onopen();
    };
    if (fate !== "frozen") setTimeout(opened, 120);
    return sockets[sockets.push(socket) - 1];
  };
  const connection = new Connection(open, {
    greeting: () => [{ type: "hello" }],
    ready: () => events.push("ready"),
    message: () => connection.ponged(),
    lost: ({ error }) => events.push(error),
    silence: (reason) => events.push(reason ? "silent" : "heard"),
  });
  const run = (ms) => clock(ms, (now) => now % 100 || connection.tick(true));
  run(1000);
  return { run, sockets, events, live: () => sockets.filter(({ readyState }) => readyState <= 1) };
}

test("a dead socket is replaced within 2.5 s, even if the first try meets a frozen gateway", () => {
  const { run, sockets, events, live } = connect("working", "frozen");
  sockets[0].dead = true;
  run(2500);
  assert.deepEqual([events, live()], [["ready", "superseded", "ready"], [sockets[2]]]);
});

test("a socket that speaks again before another is ready is kept", () => {
  const { run, sockets, events, live } = connect("working", "overloaded", ...Array(9).fill("frozen"));
  sockets[0].dead = true;
  run(7000);
  sockets[0].dead = false;
  sockets[0].onmessage({ data: "{}" });
  run(9000);
  assert.deepEqual([events, live()], [["ready", "silent", "heard"], [sockets[0]]]);
});

test("a message that holds a slow link for 8 s gets through in the end", () => {
  const { run, sockets, events } = connect();
  for (let heldMs = 0, tries = 0; heldMs < 8000; tries++) {
    assert.ok(tries < 6);
    const before = events.filter((each) => each === "ready").length;
    sockets.at(-1).dead = true;
    for (heldMs = 0; events.filter((each) => each === "ready").length === before; heldMs += 10) run(10);
  }
  assert.ok(!events.includes("silent"));
});

test("a refused token is not tried again", () => {
  const { run, sockets, events, live } = connect("working", "denied");
  sockets[0].dead = true;
  run(60_000);
  assert.deepEqual([events, sockets.length, live()], [["ready", "denied"], 2, []]);
});

test("a socket that was opened before the token came is greeted", () => {
  const { sockets, events } = connect("open", "frozen");
  assert.deepEqual([sockets.length, events], [1, ["ready"]]);
});
