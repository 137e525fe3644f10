# A curved reformat's PNG was black inside the scan

**Found by** a model as tester. The manual's command for straightening an aorta gave a PNG in which 6,837 of the 17,747 pixels inside the scan were black. The `.npy` of the same request was right.

**Cause.** A PNG is made black outside the scan by a mask. The mask came from `Plane::make`, which ignored the request's curve and so described the default axial plane. It was used only if some pixel was outside, which no test of a curved PNG had.

**Fix.** A curve's mask comes from the reformat that was cut. `Plane::make` now refuses a curve, so no other caller can make this mistake silently. The gateway had made it when it weighed a request.

**Test.** `test_a_curved_png_is_black_just_where_it_is_outside_the_scan`. It fails on 0.6.0.

**Cost.** The path is traced once more for such a PNG. That was not timed.
