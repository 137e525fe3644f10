# A stopped run and blank tiles were called damage

**Found by** a model as tester, in 0.7.2.

**A run that was stopped early** keeps its plan in its OME description, and was refused for lacking pages even when the chosen time point was whole. Now only the chosen
volumes must be whole. Some writers count planes from 1. With pages missing, that could join two volumes unseen, so such a file is still refused. We do not store the whole time points
unasked, since `import` may then delete the file with the rest.

**Tiles with an offset and a length of 0** are how tifffile and GDAL leave out blank ones. A list of tiles that a copy has not reached is zeros too, so they need `--absent-is-blank`.

**Tests.** The last two TIFF cases of `mixing_test.cpp`.
