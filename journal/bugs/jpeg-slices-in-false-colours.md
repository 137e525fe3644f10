# JPEG slices were stored in false colours

**Found by** a model as tester. Against libjpeg-turbo, lossless RGB slices were off by up to 173 of 255. `--channel 2` of 12-bit colour slices gave the red chroma, and not blue. An arithmetic JPEG was called damaged.

**Cause.** Every JPEG picture that did not name its colours was taken for luminance and chroma, which lossless JPEG never holds unasked. The conversion silently passed over samples of two bytes, in JPEG 2000 too.

**Fix.** Lossless JPEG is not converted, and gets no doubt about loss. That also keeps an older draft, with its false colours, from being resumed. Luminance and chroma that cannot be converted are refused, and so is arithmetic coding, by name.

**Test.** `OtherReaders.ALosslessJpegHasNoColourTransform` and `OtherReaders.DeepLuminanceAndChromaAreNotTakenForChannels` and `OtherReaders.AnArithmeticJpegIsNotCalledDamaged`. Seen to fail without the fix.

**Cost.** None that was measured.
