# Many zip files filled the temporary folder

**Found by** a model as tester. Of 40 zip files, of which seven fitted, six or seven were stored.

**Cause.** All jobs unpacked at once, and each checked the room alone.

**Fix.** One is unpacked at a time. If it lacks room while others hold some, it waits for them.

**Test.** `test_zip_files_wait_for_room_to_be_unpacked`, which fails on 0.6.0.

**Cost.** Zip files of one member are no longer inflated side by side. That was not measured.
