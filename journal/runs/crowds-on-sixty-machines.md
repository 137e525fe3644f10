# Crowds, a surge and a 3-D view on sixty machines

**The question, written before the run.** A fixed deal took a declared crowd's late slices to none in simulation, but the simulator has flattered designs before. Does it hold on separate machines, and should a crowd's hedges wait?
The same machines show whether moving work only off a node that stands out helps at twice the load, and what a 3-D view of 60 GB takes. Sixty are the fewest that have four cells.
