#include "formats/remote/url.h"

#include <fmt/ranges.h>

#include "formats/text.h"

namespace microtome::formats::remote {

Url Url::parse(std::string_view text) {
  Url url;
  const std::string_view scheme = text.substr(0, text.find(':'));
  text.remove_prefix(std::min(text.find_first_not_of('/', scheme.size() + 1), text.size()));
  // As for AWS's own tools, every character after a bucket is part of the key.
  if (scheme != "s3") {
    text = text.substr(0, text.find('#'));
    url.query = text.substr(std::min(text.find('?'), text.size()));
    text.remove_suffix(url.query.size());
  }
  std::string_view host = text.substr(0, text.find('/'));
  text.remove_prefix(host.size());
  if (const std::size_t at = host.rfind('@'); at != std::string_view::npos) {
    url.login = host.substr(0, at);
    host.remove_prefix(at + 1);
  }
  url.origin = fmt::format("{}://{}", scheme, host);
  std::vector<std::string_view> parts;
  for (const std::string_view part : split(text, "/")) {
    if (part == ".." && !parts.empty()) parts.pop_back();
    if (part != ".." && part != ".") parts.push_back(part);
  }
  url.key = fmt::format("{}", fmt::join(parts, "/"));
  return url;
}

}  // namespace microtome::formats::remote
