# The order of an N5 transform was ignored

**Found by** a model as tester. A dataset whose transform says "F" was stored with x and z exchanged.

**Cause.** Its lists were always reversed.

**Fix.** They are reversed only for "C", and any other order is refused.

**Test.** `HeededFields.N5TransformsComeInEitherOrder`. Seen to fail without the fix.

**Cost.** None.
