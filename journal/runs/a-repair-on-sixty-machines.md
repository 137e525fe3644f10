# A repair and a crowd on sixty machines

**The question, written before the run.** Repair now has every taker copy at once, which only a simulation and one machine have tried. What rate does a taker reach on separate machines, and do viewers notice?
Do the new deals for whole cubes, and the new order on the disks, hold there too? Sixty machines give a rack of five, and four cells that repair side by side.
