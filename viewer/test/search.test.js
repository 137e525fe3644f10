import assert from "node:assert/strict";
import { test } from "node:test";
import { findScans } from "../src/search";

test("scans that are renamed between two pages are listed once", async (t) => {
  const rows = (...names) => names.map((name) => ({ name }));
  t.mock.method(globalThis, "fetch", async (path, { body }) => {
    const asked = body ?? new URLSearchParams(path.split("?")[1]);
    if (!asked.get("after")) return Response.json({ scans: rows("b", "c"), more: true, since: 7 });
    const revised = asked.get("since") === "7" ? { a: rows("a"), b: [] } : {};
    return Response.json({ scans: rows("e"), more: false, since: 9, revised });
  });
  assert.deepEqual(await findScans("token", "", 2000), { scans: rows("a", "c", "e"), more: false });
});
