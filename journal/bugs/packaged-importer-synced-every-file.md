# The packaged importer synced every image at every look

**Found by** a model as tester. With 3,000 old images and 10 ms a flush, a new series took over two minutes.

**Cause.** The survey used the readers' stamp, which syncs any file that it cannot lease. Only a file's owner may take a lease, and the
receiver is another user.

**Fix.** The survey only calls `stat` on a file that it knows. Readers still take the full stamp before they store or verify.

**Test.** `test_a_look_opens_no_unchanged_image`, which fails on 0.6.0.

**Cost.** A program that keeps writing through one memory map may no longer hold a file back for the quiet time.
