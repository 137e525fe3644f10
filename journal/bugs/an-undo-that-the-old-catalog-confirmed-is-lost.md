# An undo that the old catalog confirmed is lost

**Found by** a model as tester, once, and traced by a second model on six real nodes. It is open, and is not new.

1. Four nodes, with most of the voters, are cut off. The other two restart.
2. `catalog reset`, `rebuild --force` and `drain --forget` give up the four.
3. As the cut heals, `drain --undo` reaches one of the four, and their catalog confirms it.
4. The four take up the new catalog, and stay forgotten.

No data is lost, and a second `drain --undo` works.

**Cause.** The two restarted nodes are a minority, so their clocks have not been compared with the others. `restate_decision` lets no change that was made in ignorance win against a decision with such a stamp. So the new catalog forgets the nodes again.

**Wrong guess.** A command that reaches only the old side is not enough. Without the restart the undo held in all 11 runs, also when it was sent during the cut. With the restart, an undo during the cut was lost in all 4 runs, and one just after it in 1 of 4.

**No fix was tried.** That rule is what keeps an older change with a fast clock from undoing a confirmed one, and the nodes cannot tell the two cases apart.

**Test.** `KnownIssues.AnUndoThatTheOldCatalogConfirmedOutlastsTheCut` is expected to fail. It also checks that a second undo works. With `restate_decision` switched off, the first undo holds.
