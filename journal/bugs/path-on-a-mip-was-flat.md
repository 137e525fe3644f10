# A path that was traced on a MIP was flat

**Found by** a model as tester: 161 mm for a vessel of 213, with no warning. Also, a click that slipped 4 pixels moved a point of another slice.

**Cause.** A click became a point of the pane's plane, which for a slab is its middle. Any movement of 3 pixels was a drag, and a drag takes points at any depth.

**Fix.** Each point that is added or moved in a MIP or MinIP, by pointer or key, reads the line of sight through the slab, 2 pixels to each side. It goes to the middle of the highest peak, since the highest sample alone would wander across a noisy vessel and lengthen it. No length shows until then. If the read fails, the edit is undone. A mean slab takes no points, and a ruler on any slab says "projected". A point of another slice moves only in a drag of 24 pixels.

**Not chosen.** A warning alone leaves the length wrong. Never dragging another slice's point would end placing a point from two panes.

**Test.** The tests of slabs and slips in `tests/system/test_viewer_points.py`: each point is within 1 mm of a noisy, winding vessel.

**Cost.** One small HTTP request for each such point. Where two bright things overlap, the point goes to the one that the pixel shows.
