#include "signon/provider.h"

#include <boost/url/parse.hpp>
#include <set>

#include "access/scopes.h"

namespace microtome::signon {
namespace {

constexpr std::size_t kMaxBytes = 256 * kKiB;
constexpr std::int64_t kDayS = 24LL * 3600;
constexpr std::int64_t kLongestCheckS = 240;  // With a round's own time, a session ends within five minutes.

Result<> check_seconds(const char* name, std::int64_t seconds, std::int64_t most) {
  if (seconds >= 1 && seconds <= most) return {};
  return fail(Code::invalid, "{} must be from 1 to {}", name, most);
}

}  // namespace

Result<> check_url(std::string_view what, const std::string& text) {
  if (const auto url = boost::urls::parse_absolute_uri(text); url && !url->has_userinfo()) {
    const std::string host = url->host();
    const bool loopback = host == "127.0.0.1" || host == "[::1]" || host == "localhost";
    if (url->scheme() == "https" ? !host.empty() : url->scheme() == "http" && loopback) return {};
  }
  return fail(Code::invalid, "{} must be an https URL, not {}", what, dump(text));
}

Result<Provider> Provider::parse(const Json& written) {
  auto provider = MT_TRY(decode<Provider>(written));
  const Json known = provider;
  for (const auto& [name, value] : written.items()) {
    if (!known.contains(name)) return fail(Code::invalid, "a provider has no field {}", dump(name));
  }
  if (dump(known).size() > kMaxBytes)
    return fail(Code::invalid, "a provider is described in at most {} KiB", kMaxBytes / kKiB);
  MT_TRY(check_url("issuer", provider.issuer));
  if (provider.client_id.empty()) return fail(Code::invalid, "a provider needs a client_id");
  MT_TRY(check_seconds("session_s", provider.session_s, 7 * kDayS));
  MT_TRY(check_seconds("check_s", provider.check_s, kLongestCheckS));
  MT_TRY(check_seconds("outage_s", provider.outage_s, kDayS));
  for (auto [group, grants] : provider.groups) {
    access::Grant token;
    grants.emplace_back("metrics");  // A group may give only `identity`.
    if (const auto fits = access::set_scopes(token, grants); !fits)
      return fail(Code::invalid, "group {}: {}", dump(group), fits.error().message);
  }
  return provider;
}

std::vector<std::string> Provider::grants_for(const Json& claims) const {
  std::set<std::string> grants;
  // Some providers give a lone group as a string, over which this loop runs once.
  for (const Json& name : claims.value(groups_claim, Json())) {
    const auto group = name.is_string() ? groups.find(name) : groups.end();
    if (group != groups.end()) grants.insert(group->second.begin(), group->second.end());
  }
  return {grants.begin(), grants.end()};
}

}  // namespace microtome::signon
