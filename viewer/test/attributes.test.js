import assert from "node:assert/strict";
import { test } from "node:test";
import { otherPatients } from "../src/attributes";

test("a name agrees with its other ways of writing", () => {
  for (const [a, b, other] of [
    ["OBRIEN^PAT^M", "Pat O’Brien", false],
    ["VANDERBERG^JO", "Jo van der Berg", false],
    ["LEE^ANN^MARIE", "Ann M. Lee", false],
    ["Yamada^Tarou=山田^太郎", "山田太郎", false],
    ["WALESA^LECH", "Lech Wałęsa", false],
    ["LEE^ANN^MARIE", "Ann B. Lee", true],
    ["Ann Lee", "Joanna Lee", true],
    ["Subject S", "Subject B", true],
    ["Subject 1", "Subject 12", true],
    ["Mouse 1-12", "Mouse 11-2", true],
  ]) {
    const [one, two] = [a, b].map((patient_name) => ({ attributes: { patient_name } }));
    assert.equal(otherPatients(one, two), other, `${a}, ${b}`);
    assert.equal(otherPatients(two, one), other, `${b}, ${a}`);
  }
});

test("names tell patients apart where no ids do", () => {
  for (const [a, b, other] of [
    [{ patient_name: "Ann Lee" }, { patient_name: "Bea Lee" }, true],
    [{ patient_name: "Lee^Ann", pseudonym: "1" }, { patient_name: "Bea Lee", patient_id: "2" }, true],
    [{ patient_name: "LEE^ZOE^M" }, { patient_name: "Zoë Lee" }, false],
    [{ patient_name: "Ann Lee" }, {}, false],
    [{ patient_name: "Ann Lee", patient_id: "1" }, { patient_name: "Ann Roe", patient_id: "1" }, false],
    [{ patient_name: "Ann Lee", patient_id: "1" }, { patient_name: "Ann Lee", patient_id: "2" }, true],
  ]) {
    assert.equal(otherPatients({ attributes: a }, { attributes: b }), other, JSON.stringify([a, b]));
    assert.equal(otherPatients({ attributes: b }, { attributes: a }), other, JSON.stringify([b, a]));
  }
});
