// Single HTTP requests, on connections that are kept.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace microtome::formats::remote {

struct Request {
  std::string url;
  const char* method = "GET";
  std::string range{};  // Such as "0-99".
  std::vector<std::string> headers{};
  std::string user{};
  std::string password{};
  std::string signing_region{};  // If set, `user` and `password` are AWS keys, which sign the request.
  bool follows_redirects = false;
  bool is_local = false;  // It uses no proxy, and gives up after a few seconds.
};

struct Reply {
  long status = 0;
  std::map<std::string, std::string> headers;  // By lower-case name.
  Bytes body;                                  // Whatever no receiver took.

  [[nodiscard]] bool ok() const { return status == 200 || status == 206; }
  [[nodiscard]] std::string header(const std::string& name) const;  // Empty if there is none.
};

// Takes a successful reply's body piece by piece. Its error ends the request.
using Receiver = std::function<Result<>(const Reply&, ByteView)>;

// Thread-safe.
class Http {
 public:
  // A request ends within a second once `stopped` is true.
  explicit Http(std::function<bool()> stopped);
  Http(const Http&) = delete;
  Http& operator=(const Http&) = delete;
  ~Http();

  // Any status is a reply. It fails as `unavailable` if another try may succeed. No error holds the URL.
  Result<Reply> send(const Request& request, const Receiver& receiver = {});

 private:
  const std::function<bool()> stopped_;
  const std::string authorities_;
  std::mutex mutex_;
  std::vector<void*> idle_;  // curl's handles, each with its connection.
};

// Percent-encodes all but letters, digits, -._~ and the characters in `kept`.
std::string escaped(std::string_view text, std::string_view kept = "");
std::string unescaped(std::string_view text);

// The first of these environment variables that is not empty, or else an empty text.
std::string variable(std::initializer_list<const char*> names);

}  // namespace microtome::formats::remote
