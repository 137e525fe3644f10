#include "gateway/links.h"

#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <jwt/base64.hpp>

#include "gateway/neuroglancer.h"
#include "wire/presentation_calls.h"

namespace microtome::gateway {

namespace {

// A token is a JSON Web Token: a header, claims and a signature, joined by dots.
Result<Json> claims_of(const std::string& token) {
  const std::size_t start = token.find('.') + 1;
  const std::string coded = token.substr(start, token.rfind('.') - start);
  return parse_json(jwt::base64_uri_decode(coded.data(), coded.size()));
}

}  // namespace

using boost::urls::unreserved_chars;

Result<> check_site(std::string_view what, const std::string& text) {
  const auto url = boost::urls::parse_uri(text);
  if (url && (url->scheme() == "http" || url->scheme() == "https") && !url->encoded_host().empty() &&
      !url->has_userinfo() && !url->has_query() && !url->has_fragment()) {
    return {};
  }
  return fail(Code::invalid, "the address of {} must be a URL such as https://HOST/, with no ? or #", what);
}

Result<> LinkSites::check() const {
  MT_TRY(check_site("the gateway", gateway));
  return neuroglancer == kNoNeuroglancer ? Result<>() : check_site("Neuroglancer", neuroglancer);
}

Json describe_link(Json link, const ScanInfo& scan, const LinkSites& sites) {
  const std::string path = fmt::format("/v1/links/{}/scans/{}/zarr/{}/", link.value("token", ""),
                                       boost::urls::encode(scan.name, unreserved_chars), scan.version);
  const std::string url = sites.gateway.substr(0, sites.gateway.find_last_not_of('/') + 1) + path;
  link.update({{"path", path}, {"url", url}, {"neuroglancer_url", nullptr}});
  if (sites.neuroglancer != kNoNeuroglancer) {
    link["neuroglancer_url"] =
        sites.neuroglancer + "#!" +
        boost::urls::encode(dump(neuroglancer_state(scan, url)), unreserved_chars + ":,/");
  }
  return link;
}

std::string account_of(const std::string& token) {
  const auto claims = claims_of(token);
  return claims && claims->contains("jti") ? dump(claims->at("jti")) : token;
}

bool is_guest(const std::string& token) {
  const auto claims = claims_of(token);
  return claims && claims->is_object() && wire::is_presentation(claims->value("jti", ""));
}

std::optional<std::string> prefix_of(const std::string& token) {
  const auto claims = claims_of(token);
  if (!claims || !claims->is_object() || claims->contains("link")) return std::nullopt;
  return claims->value("prefix", "");
}

}  // namespace microtome::gateway
