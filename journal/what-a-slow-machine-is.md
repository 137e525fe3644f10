# What a slow machine is

**The question, written before the run.** The simulator pauses every machine evenly, with a median pause of 10 ms, and has been wrong about slow hosts before.
How long are the real pauses, do they stop one core or the whole machine, and does a machine that has been relieved of its load still see them?
One machine cannot show this. Sixty machines of 4 cores are the fewest that are likely to have several slow ones.
