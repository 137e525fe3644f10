# ITK's microns got no doubt

**Found by** a model that checked the doubts of [inputs that mean two things](../inputs-that-mean-two-things.md). A microscope's stack that
ITK wrote as NRRD or MetaImage became millimetres without a word.

**Cause.** A NRRD in a patient's space was trusted, and so was any MetaImage. But ITK writes that space for every image.

**Fix.** Such a file gets the doubt if it has no unit, no turn and no origin, which a scanner's file hardly ever lacks together.

**Test.** `HeededFields.WhatItkWritesForAMicroscopeGetsADoubtAboutItsUnit`. Seen to fail without the fix.

**Cost.** Made-up volumes in millimetres get the doubt too. A microscope's stack that has an origin still gets none.
