# Statistics gave scaled labels the wrong numbers

**Found by** a model as tester. nibabel saves a mask of floats under an `int16` header as -32768, 0 and 32767 with a scaling. Statistics then called organ 1 "label 0", which scripts drop as the background.

**Cause.** Labels were stored values, though every other figure is of real values.

**Fix.** A label is its real value. The call is refused if one is over 0.05 from a whole number, or two round to the same.

**Test.** `test_scaled_labels_have_their_real_numbers`. It fails on 0.6.0.

**Cost.** A program that looked up scaled labels by stored value must change.
