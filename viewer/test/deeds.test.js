import assert from "node:assert/strict";
import { test } from "node:test";
import { Refusal } from "../src/api";
import { Deeds } from "../src/marks/deeds";
import { History } from "../src/undo";
import { initialView } from "../src/view";
import { ct } from "./support";

/** One mark, changed as docs/marks.md says, and a reader with a history. */
function desk() {
  const states = [{ revision: 0, removed: true }];
  const site = { down: false, refusals: 0, mark: () => states.at(-1) };
  site.apply = ({ do: action, revision = 0, text }) => {
    const last = site.mark();
    if (site.down) throw new Refusal("unavailable", "");
    if (revision !== last.revision) throw new Refusal("conflict", "");
    const edited = { text: text ?? last.text, removed: action === "remove", before: last };
    states.push({
      ...(action === "undo" ? { text: last.text, ...last.before } : edited),
      revision: revision + 1,
    });
    return site.mark();
  };
  const deeds = new Deeds({ change: async (make) => site.apply(make()) }, () => site.refusals++);
  const history = new History(initialView(ct()));
  site.make = (action, text) =>
    history.add(deeds.make({ do: action, id: "a", revision: site.mark().revision, text }).deed);
  site.after = async (...steps) => {
    const seen = [];
    for (const by of steps) {
      history.step(by);
      await new Promise(setImmediate);
      seen.push(site.mark().removed ? null : site.mark().text);
    }
    return seen;
  };
  return site;
}

test("changes to a stored mark are undone and redone, again and again", async () => {
  const site = desk();
  site.make("add", "a");
  site.make("edit", "b");
  site.make("remove");
  for (let round = 0; round < 3; round++)
    assert.deepEqual(await site.after(-1, -1, -1, -1, 1, 1, 1), ["b", "a", null, null, "a", "b", null]);
  assert.equal(site.refusals, 0);
});

test("undoing never passes over another reader's change", async () => {
  const site = desk();
  site.make("add", "mine");
  site.apply({ do: "edit", revision: 1, text: "theirs" });
  site.make("edit", "mine again");
  assert.deepEqual(await site.after(-1, -1), ["theirs", "theirs"]);
  assert.equal(site.refusals, 1);
});

test("a step that an outage has stopped can be taken again", async () => {
  const site = desk();
  site.make("add", "a");
  site.make("remove");
  site.down = true;
  assert.deepEqual(await site.after(-1), [null]);
  site.down = false;
  assert.deepEqual(await site.after(-1), ["a"]);
});
