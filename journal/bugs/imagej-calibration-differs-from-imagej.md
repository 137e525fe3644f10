# ImageJ's calibration gave other values than ImageJ does

**Found by** a model as tester. Files from ImageJ 1.53t and tifffile were read by both programs. A calibration with `zeroclip` gave negative values where ImageJ gives 0. Signed and 32-bit pixels under the description of a signed 16-bit image, which converting tools copy, came out 32,768 too low. The units `\u03BCm` and `\u212B` left the spacing unknown.

**Cause.** The reader knew `cf`, `c0` and `c1`, but not the conditions under which ImageJ's `FileOpener` uses them.

**Fix.** A line that is clipped within the pixels' range is refused like any curve. As in ImageJ, 32-bit pixels get no calibration, and here a doubt. Signed pixels do not get the shift that only stands for a sign. The two spellings are known.

**Test.** `OtherReaders.ImageJsCalibrationIsOfUnsignedIntegers` and `OtherReaders.ImageJsClippedCalibrationIsNoStraightLine` and `OtherReaders.ImageJEscapesItsUnits`. Seen to fail without the fix.

**Cost.** None that was measured.

**Left different on purpose.** ImageJ ignores a calibration with no `vunit`, and applies any other to signed pixels plus 32,768. It writes neither kind of file. Whoever did meant the line as stated, so it is applied, in the second case with a doubt.
