microtome_tests(formats mt_formats gdcmMSFF gdcmDSED gdcmCommon blosc bz2 png tiff z zstd)
target_include_directories(formats_test SYSTEM PRIVATE ${GDCM_INCLUDE_DIR} ${NIFTI_INCLUDE_DIR})
