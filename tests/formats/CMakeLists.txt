microtome_tests(formats mt_formats gdcmMSFF gdcmDSED gdcmCommon png tiff z)
target_include_directories(formats_test SYSTEM PRIVATE ${GDCM_INCLUDE_DIR} ${NIFTI_INCLUDE_DIR})
