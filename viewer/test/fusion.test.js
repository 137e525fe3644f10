import assert from "node:assert/strict";
import { test } from "node:test";
import { fusionFor } from "../src/fusion";
import { suvFactor, suvNote } from "../src/suv";
import { ct } from "./support";

const scan = (name, attributes, more) => ({
  ...ct().scan,
  name,
  attributes: { pseudonym: "1", frame_of_reference_uid: "1.2", modality: "PT", ...attributes },
  ...more,
});

test("a fusion is offered only within one patient and frame of reference", () => {
  const under = scan("ct", { modality: "CT" });
  for (const other of [
    scan("pet", { pseudonym: "2" }),
    scan("pet", { frame_of_reference_uid: "1.3" }),
    scan("pet", {}, { attributes: { modality: "PT", frame_of_reference_uid: "1.2" } }),
    scan("pet", {}, { attributes: { modality: "PT", pseudonym: "1" } }),
    scan("pet", {}, { labels: true }),
    scan("pet", {}, { dims: [9, 9, 1] }),
    scan("mr", { modality: "MR" }),
  ])
    assert.equal(fusionFor(under, [under, other]), undefined, JSON.stringify(other.attributes));
  const over = scan("corrected", { suv_factor: "1" }, { dims: [9, 9, 9] });
  const all = [scan("uncorrected", {}), over, under];
  for (const open of [under, over]) assert.deepEqual(fusionFor(open, all), { under, over });
});

test("a PET without a usable factor says why", () => {
  for (const suv_factor of ["0", "-1", "0x10", "2 kg", "1e999", " "])
    assert.equal(suvFactor(scan("pet", { suv_factor })), null, suv_factor);
  assert.equal(suvFactor(scan("pet", { suv_factor: "2.5e-05" })), 2.5e-5);
  assert.match(suvNote(scan("pet", {})), /^No SUV: it was stored without weight/);
  assert.equal(suvNote(scan("ct", { modality: "CT" })), "");
});
