// One S3 bucket or web server: what its answers mean, and which of them are worth another try.
#pragma once

#include <atomic>
#include <optional>

#include "formats/remote/aws.h"

namespace microtome::formats::remote {

// What a server says of one key.
struct Object {
  enum class Kind : std::uint8_t {
    absent,
    denied,  // It may be there or not.
    page,    // HTML, such as the index of a folder.
    file,
  };

  Kind kind = Kind::absent;
  bool versioned = false;  // Its `version` covers an ETag or a time, and not only its size.
  std::uint64_t size = 0;
  std::uint64_t version = 0;

  bool operator==(const Object&) const = default;
};

// The bytes from `first` to before `end`.
struct Span {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

// Where a body goes, if anywhere. Each try begins anew, with the part of the object that the server has
// chosen to send.
struct Destination {
  std::function<Result<>(const Span&)> begin;
  std::function<Result<>(ByteView)> add;
};

struct Page {
  std::vector<std::pair<std::string, Object>> files;
  std::vector<std::string> folders;  // Each ends with a slash.
  std::string next;                  // The token of the next page. Empty on the last.
};

// Errors do not name the object, and hold no credential. Thread-safe.
class Server {
 public:
  // `origin` is s3://BUCKET or http(s)://HOST. `login` and `query` are those of a web server's URL.
  Server(std::string origin, std::string login, std::string query, std::function<bool()> stopped);
  Result<> prepare();

  // Without a span it asks for the whole object.
  Result<Object> get(std::string_view key, std::optional<Span> span, const Destination& destination);
  // Nothing if the server does not give the size.
  Result<std::optional<Object>> head(std::string_view key);
  // Nothing if this server does not list its keys for us.
  Result<std::optional<Page>> list(std::string_view prefix, bool recursive, std::string_view token);

  [[nodiscard]] bool is_bucket() const { return origin_.starts_with("s3:"); }

 private:
  using Attempt = std::function<Result<Reply>(Request)>;
  // Repeats `attempt` until its reply is a success, an absence or a denial.
  Result<Reply> persist(std::string_view key, std::string_view query, const Attempt& attempt);
  Result<Request> request_for(std::string_view key, std::string_view query);

  const std::string origin_;
  const std::string login_;
  const std::string query_;
  const std::function<bool()> stopped_;
  const unsigned most_attempts_;
  std::atomic<bool> answered_ = false;
  Http http_;
  Aws aws_;
};

}  // namespace microtome::formats::remote
