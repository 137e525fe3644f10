#include "receiver/image_file.h"

#include <fcntl.h>

namespace microtome::receiver {

ImageFile::ImageFile(Path path)
    : path_(std::move(path)), file_(::open(path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666)) {
  expect(static_cast<bool>(file_), "make");
}

offile_off_t ImageFile::write(const void* bytes, offile_off_t count) {
  for (offile_off_t done = 0; result_ && done < count;) {
    const ssize_t written =
        TEMP_FAILURE_RETRY(::write(file_.get(), static_cast<const char*>(bytes) + done, count - done));
    expect(written > 0, "write");
    done += written;
  }
  return count;
}

Result<> ImageFile::finish() {
  if (result_) expect(::fsync(file_.get()) == 0, "sync");
  if (file_) expect(::close(file_.release()) == 0, "close");
  if (!result_) ::unlink(path_.c_str());  // The disk may be full.
  return result_;
}

void ImageFile::expect(bool succeeded, std::string_view verb) {
  if (!succeeded && result_)
    result_ = fail_errno(Code::internal, fmt::format("cannot {} {}", verb, path_.string()));
}

}  // namespace microtome::receiver
