import assert from "node:assert/strict";
import { test } from "node:test";
import { shareAFrame } from "../src/pairing";
import { byStudy, kinship, priorOf, whose } from "../src/patients";

const scan = (name, attributes, more) => ({ name, attributes, dims: [9, 9, 9], labels: false, ...more });

test("two scans are of one patient only on the word of an id", () => {
  for (const [a, b, doubt] of [
    [{ pseudonym: "1" }, { pseudonym: "1" }, /^$/],
    [{ patient_id: "1", patient_name: "LEE^ANN" }, { patient_id: "1", patient_name: "Ann Lee" }, /^$/],
    [{ patient_id: "1", patient_name: "LEE^ANN" }, { patient_id: "1", patient_name: "Bo Roe" }, /two names/],
    [{ pseudonym: "1", patient_id: "1" }, { pseudonym: "1", patient_id: "2" }, /DIFFERENT/],
    [{ patient_name: "Ann Lee" }, { patient_name: "Bo Roe" }, /DIFFERENT/],
    [{ patient_name: "Ann Lee" }, { patient_name: "Ann Lee" }, /Not known/],
    [{ pseudonym: "1" }, { patient_id: "1" }, /Not known/],
    [{}, {}, /Not known/],
  ])
    assert.match(kinship(scan("a", a), scan("b", b)).doubt, doubt, JSON.stringify([a, b]));
});

test("a scan says whose it is with what it has", () => {
  assert.equal(whose(scan("a", { patient_name: "LEE^ANN^^DR", patient_id: "7" })), "LEE, ANN DR · ID 7");
  assert.equal(whose(scan("a", { pseudonym: "f3" })), "Patient f3");
  assert.equal(whose(scan("a", {})), "Patient not recorded");
});

test("only one patient's stated frame of reference lines two scans up", () => {
  const space = (name, attributes, more) => ({ oriented: true, scan: scan(name, attributes, more) });
  const frame = { frame_of_reference_uid: "1.2", pseudonym: "1" };
  assert.ok(shareAFrame(space("a", frame), space("b", frame)));
  for (const other of [
    space("b", { ...frame, frame_of_reference_uid: "1.3" }),
    space("b", { ...frame, pseudonym: "2" }),
    space("b", frame, { space: "mni" }),
    space("b", frame, { affine: null }),
  ])
    assert.ok(!shareAFrame(space("a", frame), other));
  assert.ok(!shareAFrame(space("a", {}), space("b", {})));
});

test("studies go from the latest, and a prior is earlier and of the same kind", () => {
  const of = (name, study_date, series_number, more) =>
    scan(name, { study_date, series_number, modality: "CT", series_description: "thin", ...more });
  const scans = [
    of("oldest", "2020-01-01", "1"),
    of("now", "2024-01-01", "10"),
    scan("undated", {}),
    of("scout", "2022-01-01", "1", { series_description: "scout" }),
    of("prior", "2022-01-01", "2"),
    of("mr", "2023-01-01", "1", { modality: "MR" }),
    of("sibling", "2024-01-01", "9"),
  ];
  const names = byStudy(scans).map((study) => study.map(({ name }) => name).join());
  assert.deepEqual(names, ["sibling,now", "mr", "scout,prior", "oldest", "undated"]);
  const priors = scans.slice(0, 3).map((each) => priorOf(each, scans)?.name);
  assert.deepEqual(priors, [undefined, "prior", undefined]);
});
