# GDCM's and nifti_clib's own CMake files name programs that Debian packages separately.
find_path(GDCM_INCLUDE_DIR gdcmjpeg/16/jpeglib.h PATH_SUFFIXES gdcm-3.0 REQUIRED)
find_path(NIFTI_INCLUDE_DIR nifti2_io.h PATH_SUFFIXES nifti REQUIRED)
find_path(OPENJPEG_INCLUDE_DIR openjpeg.h PATH_SUFFIXES openjpeg-2.5 REQUIRED)

microtome_module(formats mt_base mt_geometry)
target_include_directories(mt_formats SYSTEM PRIVATE ${GDCM_INCLUDE_DIR} ${NIFTI_INCLUDE_DIR} ${OPENJPEG_INCLUDE_DIR})
target_link_libraries(mt_formats PRIVATE mt_reference CURL::libcurl
  blosc bz2 charls gdcmjpeg8 gdcmjpeg12 gdcmjpeg16 jpeg lz4 lzma nifti2 openjp2 png tiff utf8proc zip zstd)
