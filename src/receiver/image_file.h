// The file that an image is written to as it arrives. DCMTK's own drops the result of `close`, and after a
// failed write DCMTK waits for bytes that the sender has already sent.
#pragma once

#include <dcmtk/config/osconfig.h>
#include <dcmtk/dcmdata/dcostrma.h>

#include "base/files.h"

namespace microtome::receiver {

// It takes every byte, and keeps the first error for `finish`.
class ImageFile final : private DcmConsumer {
 public:
  explicit ImageFile(Path path);

  DcmOutputStream& stream() { return stream_; }
  // Syncs and closes the file. Succeeds only if every step since its creation has.
  Result<> finish();

 private:
  struct Stream : DcmOutputStream {
    explicit Stream(DcmConsumer* consumer) : DcmOutputStream(consumer) {}
  };

  [[nodiscard]] OFBool good() const override { return OFTrue; }
  [[nodiscard]] OFCondition status() const override { return EC_Normal; }
  [[nodiscard]] OFBool isFlushed() const override { return OFTrue; }
  [[nodiscard]] offile_off_t avail() const override { return INT32_MAX; }
  offile_off_t write(const void* bytes, offile_off_t count) override;
  void flush() override {}

  void expect(bool succeeded, std::string_view verb);

  const Path path_;
  Fd file_;
  Result<> result_;
  Stream stream_{this};
};

}  // namespace microtome::receiver
