#include "gateway/origins.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/parse.hpp>

#include "base/json.h"

namespace microtome::gateway {
namespace {

bool is_loopback(const std::string& origin) {
  const std::string host = boost::urls::url_view(origin).host();
  return host == "localhost" || host == "127.0.0.1" || host == "[::1]";
}

}  // namespace

Result<std::string> parse_origin(std::string text) {
  boost::to_lower(text);
  const auto url = boost::urls::parse_uri(text);
  if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->encoded_host().empty() ||
      url->has_userinfo() || url->encoded_path().size() > 1 || url->has_query() || url->has_fragment() ||
      text.contains('*')) {
    return fail(Code::invalid, "an origin is https://HOST or https://HOST:PORT, not {}", dump(text));
  }
  const bool usual_port = !url->has_port() || url->port() == (url->scheme() == "http" ? "80" : "443");
  return std::string(url->scheme()) + "://" +
         std::string(usual_port ? url->encoded_host() : url->encoded_host_and_port());
}

Origins::Headers Origins::headers_for(const std::string& origin, bool by_link) const {
  const auto site = parse_origin(origin);
  if (!site) return {};
  const bool reads_links = *site == neuroglancer || is_loopback(*site);
  if (std::ranges::count(allowed, *site) == 0 && !(by_link && reads_links)) return {};
  return {{"Access-Control-Allow-Origin", *site},
          {"Access-Control-Allow-Headers", "Accept, Authorization, Range"},
          {"Access-Control-Allow-Private-Network", "true"},
          {"Access-Control-Expose-Headers", "Retry-After"},
          {"Access-Control-Max-Age", "600"}};
}

}  // namespace microtome::gateway
