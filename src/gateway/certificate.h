// A gateway's TLS certificate, which follows its files.
#pragma once

#include <array>
#include <future>
#include <optional>
#include <string>

#include "base/files.h"
#include "base/pool.h"
#include "wire/tls.h"

namespace microtome::gateway {

// Not thread-safe. A connection keeps the certificate that it began with.
class Certificate {
 public:
  Certificate(Path cert_file, Path key_file)
      : cert_file_(std::move(cert_file)), key_file_(std::move(key_file)) {}

  // The first reading of the files.
  Result<> load();
  // For a new connection: what the files now hold, or else the last good pair. One that is out of date
  // does not replace one that is in date. Another thread reads them, so a disk that hangs delays only one
  // call.
  const wire::TlsContext& context();

 private:
  // A file's device, inode, and time of last change in nanoseconds. All are 0 if it is missing.
  using Stamp = std::array<std::uint64_t, 3>;

  struct Pair {
    wire::TlsContext context;
    std::string cert_pem;
  };

  bool may_have_changed();
  void serve(Pair pair);
  void collect_change();
  // Empty if the files have not changed. Fails once for each change that leaves them unusable.
  Result<Pair> read_change();

  const Path cert_file_;
  const Path key_file_;
  std::optional<std::array<Stamp, 2>> settled_;  // If the files were read well after their last change.
  std::optional<std::pair<std::string, std::string>> last_read_;
  wire::TlsContext context_;
  Pair next_;  // The files' pair, until it is served.
  std::future<Result<Pair>> reading_;
  Pool reader_{1};
};

}  // namespace microtome::gateway
