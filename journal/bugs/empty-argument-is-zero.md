# An empty argument was taken for 0

**Found by** a model as tester. With an unset variable in a script, `drain "$node"` drained node 0, and `settings --keep-deleted-s "$s"` ended every undo.

**Cause.** CLI11 converts an empty string to a zero or to an absent option.

**Fix.** Every option refuses an empty value, except the searches of `ls`. Looking for the same mistake showed a worse case among the texts: `token create --prefix "$p"` made a token for all scans.

**Test.** `test_an_empty_value_is_refused`. It fails on 0.6.0.

**Cost.** A script that passes an empty value to mean the default must leave the option out.
