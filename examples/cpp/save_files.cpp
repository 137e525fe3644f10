// Saves a slab through the whole of a scan as slab.nii, and its coarsest level as coarse.nrrd.
// MICROTOME_CLUSTER names the cluster. Here `value` turns each error into an exception.
#include <microtome/files.h>
#include <microtome/plane.h>

#include <cstdio>

int main(int argc, char** argv) try {
  const auto client = microtome::Client::connect(microtome::ClientConfig::load("").value()).value();
  const auto scan = client->open(argc == 2 ? argv[1] : "").value();

  const microtome::PlaneSpec plane{.normal = {{0, 0, 1}}, .mm = true, .pixel = 2, .slab = "max"};
  const auto slab = client->slice(scan.name, plane.resolve(scan.volume).value()).value();
  microtome::save_slice("slab.nii", slab).value();

  microtome::ExportOptions options;
  options.level = scan.levels - 1;
  microtome::export_file(*client, scan.name, "coarse.nrrd", options).value();
} catch (const std::bad_expected_access<microtome::Error>& failure) {
  (void)std::fprintf(stderr, "save_files: %s\n", failure.error().message.c_str());
  return 1;
}
