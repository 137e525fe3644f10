# Zip files with one image of each of several series were ignored

**Found by** a model as tester. Every image was listed as ignored, with exit 0.

**Cause.** The lone images of a folder are one item, since some programs give each slice a series of its own. Only an item of one series was joined with other zip files.

**Fix.** If such images make no volume together, each is a part of its own series.

**Test.** `test_zip_files_with_one_image_of_each_of_several_series_are_joined`, which was an expected failure.

**Cost.** Their headers are read twice.
