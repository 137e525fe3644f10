# A node's only disk, when slow, held up every slice

**Found by** a model as tester. With one of six disks at 20%, p99 was 2.8 s.

**Cause.** A lone disk has no others to be compared with, so it declines nothing. A client halved the weight for each slice, and forgot that within the second before its next.

**Fix.** If a node's disks keep an ask for 150 ms, and three times as long as the others' do, its share falls in proportion. It recovers e-fold in 10 s.

**Test.** `Peers.ANodeWithSlowDisksGetsLittleOfTheNextSlicesAndRecoversLater`. It was not run without the fix; the tester's script failed before it and passed after. Its p99 was 705 ms in one run on busy cores.

**Cost.** A node with a cold cache and hard disks gets its share back more slowly. That was not measured.
