// The settings that AWS's tools take from variables and from ~/.aws.
#pragma once

#include "base/types.h"
#include "formats/remote/http.h"

namespace microtome::formats::remote {

struct Keys {
  std::string id;  // Empty for anonymous requests.
  std::string secret;
  std::string token;
};

// Thread-safe.
class Aws {
 public:
  // Reads the settings, and sends nothing.
  Result<> load();

  // The request for an object, or with an empty key for the bucket. `query` is sorted and escaped.
  Result<Request> request(Http& http, std::string_view bucket, std::string_view key, std::string_view query);

  // Returns whether the reply to `request` says that the bucket is in another region, and then goes there.
  bool follow(const Request& request, const Reply& reply);

 private:
  std::mutex mutex_;
  std::string endpoint_;  // Empty for AWS itself.
  std::string region_;
  Keys keys_;
  std::string metadata_endpoint_;  // Set if the keys are the machine's own.
  Time asked_at_;
};

}  // namespace microtome::formats::remote
