# A name forgot its first purge

**Found by** a model as tester. After 33 series had been imported and purged under one name, the first was stored again.

**Cause.** A name remembers 32 ids.

**Fix.** A name whose list is full counts as taken, so the next scan gets a suffix. Keeping the ids outside the record would need a new
stored format. More than 32 replacements of one live scan can still push an id out.

**Test.** `test_no_purge_is_forgotten_however_often_a_name_is_used`, which fails on 0.6.0.

**Cost.** One more call for each new scan.
