import assert from "node:assert/strict";
import { test } from "node:test";
import { hintFor } from "../src/query";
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

/** Stands for the gateway's listing of these scans, with its stars. */
function serve(t, scans, fails = () => null) {
  const rows = Object.entries(scans).map(([name, attributes]) => ({ name, attributes }));
  const holds = ({ name, attributes }, condition) => {
    const [, key, value] = /^(.*?)=(.*)$/.exec(condition);
    const pattern = new RegExp(`^${value.replace(/[^\w*]/g, "\\$&").replaceAll("*", ".*")}$`, "i");
    const texts = key === "*" ? [name, ...Object.values(attributes)] : [attributes[key.toLowerCase()] ?? ""];
    return texts.some((text) => pattern.test(text));
  };
  t.mock.method(globalThis, "fetch", async (_, { body }) => {
    const error = fails(body);
    if (error) return Response.json({ error, message: error }, { status: 400 });
    const found = rows
      .filter(({ name }) => name > body.get("after") && name.startsWith(body.get("prefix") ?? ""))
      .filter(({ name }) => name.toLowerCase().includes(body.get("contains").toLowerCase()))
      .filter((row) => body.getAll("where").every((condition) => holds(row, condition)))
      .sort((a, b) => (a.name < b.name ? -1 : 1));
    return Response.json({
      scans: found.slice(0, body.get("limit")),
      more: found.length > body.get("limit"),
    });
  });
  return async (search, count = 100) =>
    (await findScans("token", search, count)).scans.map(({ name }) => name);
}

test("a scan's own name lists it first, whatever else the text can mean", async (t) => {
  const odd = ["rat07 dose=5", "dose=5", "dose = 5", '"rat07" ctrl', "rat07, ctrl", "rat*", "site=", "t"];
  const others = { "rat07 ctrl": { dose: "5" }, at: {}, bt: {}, ct: {} };
  const find = serve(t, { ...others, ...Object.fromEntries(odd.map((name) => [name, {}])) });
  for (const name of odd) for (const text of [name, `${name} `]) assert.equal((await find(text, 2))[0], name);
  assert.deepEqual(await find("RAT07 DOSE=5"), ["rat07 ctrl", "rat07 dose=5"]);
});

test("a reading that fails is not taken to have found nothing", async (t) => {
  let error = "unavailable";
  const find = serve(t, { "a date=1": {} }, (asked) => asked.has("where") && error);
  await assert.rejects(find("date=1"));
  error = "invalid";
  assert.deepEqual(await find("date=1"), ["a date=1"]);
  await assert.rejects(find("date=2"));
});

test("a star is itself, except unquoted in a condition", async (t) => {
  const plain = Array.from({ length: 1200 }, (_, i) => [`a${i}`, { series: "T2 map" }]);
  const find = serve(t, { ...Object.fromEntries(plain), star: { series: "T2* map" }, "x t2*": {} });
  for (const text of ['"T2*"', "T2*", "“t2*”", "*"])
    assert.deepEqual(await find(text), ["star", "x t2*"], text);
  for (const text of ['series="T2* map"', 'series=*"2*"*'])
    assert.deepEqual(await find(text), ["star"], text);
  assert.equal((await find("series=T2*")).length, 100);
});

test("days, people and conditions are found as readers write them", async (t) => {
  const find = serve(t, {
    john: { study_date: "2024-03-03", patient_name: "SMITH^JOHN", modality: "CT" },
    jane: { study_date: "2024-03-30", patient_name: "Jane Smith", modality: "MR", note: "CT 03" },
    late: { note: "2024-03-13 03h", study_uid: "1.2.20240303", field: "1,5 T" },
  });
  const days = ["20240303", "2024/03/03", "2024.3.3", "2024-03-03"];
  const people = ["Smith, John", "Smith,John", "John^Smith", "john smith;"];
  for (const text of [...days, ...people, "modality = CT", "modality =CT", 'smith modality = "ct"'])
    assert.deepEqual(await find(text), ["john"], text);
  assert.deepEqual(await find("1,5"), ["late"]);
  assert.deepEqual(await find("modality= 03h"), ["late"]);
});

test("a search that finds nothing says how it was read", () => {
  for (const [text, hint] of [
    ["Smith, Jo", /“Smith” and “Jo”.*--keep-patient/],
    ["03/03/2024", /year first/],
    ["modality:CT", /modality=CT/],
    ["modality= CT", /no modality and “CT”/],
    ["rat*ctrl", /only in a condition/],
    ["2024..2025", /needs its key/],
  ])
    assert.match(hintFor(text), hint);
});
