#include "gateway/origins.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/url/parse.hpp>

namespace microtome::gateway {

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

void share_with(const std::vector<std::string>& allowed, std::string_view origin, Reply& reply) {
  const auto found = std::ranges::find(allowed, origin);
  if (found == allowed.end()) return;
  reply.headers.insert(reply.headers.end(), {{"Access-Control-Allow-Origin", *found},
                                             {"Access-Control-Allow-Headers", "Authorization, Range"},
                                             {"Access-Control-Allow-Private-Network", "true"},
                                             {"Access-Control-Expose-Headers", "Retry-After"},
                                             {"Access-Control-Max-Age", "600"}});
}

}  // namespace microtome::gateway
