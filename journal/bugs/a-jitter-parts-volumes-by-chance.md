# A jittering Trigger Time that parted the volumes by chance mixed or shuffled time points

**Found by** a model as tester, with files that it made with pydicom. 0.3.0 is wrong on them too.

**How it showed.** Gated repeats of 3 slices and 2 time points, with 5 ms of jitter, were mixed for 7 of 20 seeds, with a doubt. Gated 3-D volumes with no Acquisition Time and one trigger for each volume were
stored in the order of the jitter, for 10 of 10 seeds, half of them with no doubt.

**Cause.** The fix of bug 61 took a trigger that varies by under 20 ms for jitter only if it did not part the volumes cleanly, so as to keep the close phases of a small heart. But a few slices are often parted
by chance, and a jitter from volume to volume always parts them.

**Fix.** Such a trigger is followed only if each volume has one value of it, and no other clue can make the same volumes for it. If it parts the slices into other volumes than the chosen clue, the series is refused.

**Test.** `TimePointsTest.ATriggerThatJittersByTheVolumeDoesNotOrderTheVolumes` and `AJitterThatPartsTheVolumesByChanceDoesNotOverruleTheClock`. Both fail without the fix.

**Cost.** The 7 of 20 are now refused, though their clock is right: close phases that were taken slice by slice look the same. So are close phases that vary a little between slices, if no clue agrees with them.

**Rejected.** Telling phases from jitter by their even steps. Two time points are always even, and rounding makes true phases uneven.

**Tried afterwards** by another model as tester, on 179 random series, none of them worse. By design it made one that is: true phases within 20 ms whose Instance Numbers run backwards now follow those numbers,
with a doubt. The same files could come from a jitter, which we judge the commoner, as whole heartbeats are longer.

**That was a guess, and is now refused.** If a close trigger makes the same volumes in another order, and runs backwards or has even steps, only a clue to the acquisition may overrule it. Instance Number and Content Time may not.
The same tester suspected the ties of a coarse Acquisition Time, and they were indeed broken by the jitter, since every sort fell back on the trigger before the Instance Number. A jittering trigger now comes last, and a series
in which it alone orders two frames is refused. Even steps tell nothing about two time points, but do about four: a close trigger is now followed only if it has four or more evenly spaced values.

`TimePointsTest.InstanceNumbersAloneDoNotOverruleWhatMayBeClosePhases`, `AJitteringTriggerBreaksNoTieOfACoarseClock` and `UnevenCloseTriggersAreNotTakenForPhases` fail without these changes.
Of 8,000 generated series, two thirds of them with a close trigger, 0.4.0 stored 210 wrongly. Now 7 are. The three that we read have a jumbled Content Time and no clock, so the files' best clue is false.
The cost is that 96 which 0.4.0 stored rightly are refused. Of those, 71 are two or three close phases with no Instance Numbers.

**What failed.** A first version refused any two or three triggers that ran backwards. Another model as tester showed that this refused half of the sound gated series of two time points and no clock. So few values now
pass for phases only if they begin with the heartbeat (`AFewCloseTriggersAfterADelayAreJitter`).

**Still open** if a jitter has four or more even steps by chance, and nothing else orders the volumes or makes the same ones. Close phases can have the very same files.
So can a jitter and two or three close phases that follow a delay and are numbered backwards.
`AJitterThatFallsInEvenStepsIsNotTakenForPhases` and `AFewClosePhasesAfterADelayDoNotFollowBackwardNumbers` are marked as expected to fail.

**Since 0.5.0** what was left to a doubt here is refused, with an option that settles it. See [A doubt never excuses a wrong scan](../never-a-wrong-scan.md).
