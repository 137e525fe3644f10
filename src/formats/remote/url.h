// The parts of s3://BUCKET/KEY and of http(s)://LOGIN@HOST/KEY?QUERY.
#pragma once

#include <string>

namespace microtome::formats::remote {

struct Url {
  std::string origin;
  std::string key;  // Without "." and "..", and with no slash at either end.
  std::string login;
  std::string query;  // With its question mark.

  // It takes one slash after the scheme too, which is what std::filesystem makes of two.
  static Url parse(std::string_view text);
  // Without the login and the query, which may be credentials.
  [[nodiscard]] std::string plain() const { return key.empty() ? origin : origin + '/' + key; }
};

}  // namespace microtome::formats::remote
