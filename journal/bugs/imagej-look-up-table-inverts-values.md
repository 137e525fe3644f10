# ImageJ's inverting table was applied to the values

**Found by** a model as tester. ImageJ 1.53t wrote an 8-bit stack after Invert LUT, and read it back unchanged. We stored 255 minus each value, with a doubt about a palette. ImageJ shows its binary masks that way.

**Cause.** ImageJ saves any table but the default as a TIFF palette, and a falling grey palette is one that we apply. In ImageJ the table is only for display.

**Fix.** Under an ImageJ description, one palette for all slices leaves the values alone. A falling grey one makes the scan inverted for display.

**Test.** `OtherReaders.ImageJsLookUpTableChangesNoValue`. Seen to fail without the fix.

**Cost.** None that was measured.
