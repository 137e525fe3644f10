import assert from "node:assert/strict";
import { test } from "node:test";
import { otherPatients } from "../src/attributes";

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
