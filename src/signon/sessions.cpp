#include "signon/sessions.h"

#include <spdlog/spdlog.h>

#include <set>

#include "access/scopes.h"
#include "base/parallel.h"
#include "signon/openid.h"
#include "wire/audit.h"

namespace microtome::signon {
namespace {

constexpr const char* kRows = "session/";
constexpr std::uint32_t kRowsAtOnce = 200;
constexpr std::size_t kRenewalsAtOnce = 16;
// Sessions count until they expire, even if they have ended. They leave half of the book to other tokens.
constexpr std::ptrdiff_t kMaxSessions = access::TokenBook::kMaxGrants / 2;
constexpr std::ptrdiff_t kMaxSessionsEach = 100;

// A session's row in the catalog.
struct Row {
  std::string issuer;
  std::string subject;
  std::string refresh_token;
  std::vector<std::string> grants;
  std::int64_t confirmed_unix_s = 0;
  std::int64_t expires_unix_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Row, issuer, subject, refresh_token, grants, confirmed_unix_s,
                                   expires_unix_s)

// One that is absent or unreadable has no issuer, and has expired.
Row row_of(const catalog::Entry& entry) {
  return decode<Row>(parse_json(entry.value).value_or(Json())).value_or(Row());
}

Result<std::map<std::string, catalog::Entry>> read_rows(catalog::Kv& kv) {
  std::map<std::string, catalog::Entry> rows;
  catalog::Range range = catalog::Range::under(kRows);
  range.limit = kRowsAtOnce;
  for (;;) {
    const auto page = MT_TRY(kv.read(range));
    for (const catalog::Entry& entry : page) rows[entry.key] = entry;
    if (page.size() < kRowsAtOnce) return rows;
    range.from = page.back().key + '\0';
  }
}

// Asks the provider whether the person still has the row's grants. Even if that fails, the row may have a new
// refresh token.
Result<> confirm(const Provider& provider, Row& row) {
  const std::int64_t asked_unix_s = access::unix_seconds();
  const Tokens tokens = MT_TRY(refresh(provider, row.refresh_token));
  if (!tokens.refresh_token.empty()) row.refresh_token = tokens.refresh_token;
  const Json claims = MT_TRY(claims_of(provider, tokens));
  if (claims.value("sub", Json()) != row.subject)
    return fail(Code::denied, "the provider named another person");
  if (!std::ranges::includes(provider.grants_for(claims), row.grants))
    return fail(Code::denied, "the person has lost a grant");
  row.confirmed_unix_s = asked_unix_s;
  return {};
}

Result<access::Grant> session_for(const Provider& provider, const Json& claims) {
  const std::string name = decode<std::string>(claims.value(provider.user_claim, Json())).value_or("");
  if (name.empty() || name.size() > access::kMaxNameBytes || !is_plain_text(name))
    return fail(Code::denied, "the provider gives no name in the claim {}", dump(provider.user_claim));
  access::Grant session = access::new_grant(name, "");
  session.session = true;
  session.expires_unix_s = access::unix_seconds() + provider.session_s;
  if (const auto granted = access::set_scopes(session, provider.grants_for(claims)); !granted)
    return fail(Code::denied, "the groups of {} give no access: {}", dump(name), granted.error().message);
  return session;
}

}  // namespace

void Sessions::install(wire::Router& router) {
  using wire::Principal;
  const auto serve = [&](const char* method, auto handle) {
    router.on(method, wire::Role::metrics, wire::Lane::control,
              [handle](const Principal& who, const wire::Message& request) -> Result<wire::Message> {
                return wire::Message{MT_TRY(handle(who, request.fields))};
              });
  };
  serve("session.offered", [this](const Principal&, const Json&) -> Result<Json> {
    return Json{{"offered", provider().has_value()}};
  });
  serve("session.begin", [this](const Principal&, const Json& fields) -> Result<Json> {
    MT_TRY(check_url("redirect_uri", fields.at("redirect_uri")));
    return begin_attempt(MT_TRY(provider()), fields.at("redirect_uri"));
  });
  serve("session.open", std::bind_front(&Sessions::open, this));
  serve("session.end", [this](const Principal& who, const Json&) { return sign_out(who); });
}

Result<Provider> Sessions::provider() const {
  const Json stored = book_.sign_on().provider;
  if (stored.is_null()) return fail(Code::invalid, "this cluster has no single sign-on; ask for a token");
  return decode<Provider>(stored);
}

Duration Sessions::tend() {
  constexpr int kRoundsPerCheck = 12;
  if (book_.sign_on().stamp_ms == 0 || book_.doubtful()) return 1s;
  const Result<> renewed = renew_all();
  if (!std::exchange(failing_, !renewed) && !renewed)
    spdlog::warn("cannot renew sessions: {}", renewed.error().message);
  return std::max<Duration>(1s, provider().value_or(Provider{.check_s = 0}).check_s * 1s / kRoundsPerCheck);
}

Result<> Sessions::check_room(const std::string& name) const {
  auto sessions = book_.grants();
  std::erase_if(sessions, std::not_fn(&access::Grant::session));
  if (std::ssize(sessions) < kMaxSessions && dump(sessions).size() < access::TokenBook::kMaxBytes / 2 &&
      std::ranges::count(sessions, name, &access::Grant::name) < kMaxSessionsEach)
    return {};
  return fail(Code::denied, "{} sessions may begin in one session's time, and {} for one person",
              kMaxSessions, kMaxSessionsEach);
}

Result<Json> Sessions::open(wire::Principal guest, const Json& fields) {
  if (book_.doubtful()) return wire::token_in_doubt();  // It may know an earlier provider, or earlier groups.
  const Provider provider = MT_TRY(this->provider());
  const std::string verifier = fields.at("verifier");
  MT_TRY(kv_.read({kRows}));  // A code works once, so leave it to a node that reaches the catalog.
  const Tokens tokens = MT_TRY(redeem(provider, fields.at("code"), verifier, fields.at("redirect_uri")));
  if (tokens.id_token.empty() || tokens.refresh_token.empty())
    return fail(Code::denied,
                "the provider gave no ID or refresh token; try the scopes openid and offline_access");
  const Json claims = MT_TRY(claims_of(provider, tokens));
  if (claims.value("nonce", Json()) != nonce_of(verifier))
    return fail(Code::denied, "the provider's ID token is of another sign-in");
  const access::Grant session = MT_TRY(session_for(provider, claims));
  MT_TRY(check_room(session.name));
  const Row row{provider.issuer,        claims.at("sub"),
                tokens.refresh_token,   provider.grants_for(claims),
                access::unix_seconds(), session.expires_unix_s};
  guest.name = session.name;
  guest.token_id = session.id;
  guest.origin = fields.value("origin", "").substr(0, wire::Caller::kMaxOriginBytes);
  wire::audit_change(guest,
                     {"signed in", "", fmt::format("as {} with {}", dump(row.subject), dump(row.grants))});
  std::ignore = MT_TRY(kv_.commit({.puts = {{kRows + session.id, dump(row)}}}));
  MT_TRY(record_({session}));
  return Json{{"name", session.name},
              {"grants", row.grants},
              {"expires_unix_s", session.expires_unix_s},
              {"token", access::sign_token(session, token_key_)}};
}

Result<Json> Sessions::sign_out(const wire::Principal& who) {
  const auto grants = book_.grants();
  const auto own = std::ranges::find(grants, who.token_id, &access::Grant::id);
  const bool is_session = own != grants.end() && own->session;
  if (is_session) MT_TRY(end(*own, "the person asked"));
  return Json{{"ended", is_session}};
}

Result<> Sessions::end(access::Grant session, std::string_view why) {
  wire::audit_change({.name = session.name, .token_id = session.id},
                     {"signed out", "", "because " + dump(why)});
  session.revoked = true;
  return record_({session});
}

Result<> Sessions::renew(const Provider& provider, const access::Grant& session,
                         const catalog::Entry& entry) {
  Row row = row_of(entry);
  if (row.issuer.empty()) return end(session, "the catalog has lost the session");
  if (row.issuer != provider.issuer) return end(session, "its provider is no longer used");
  // A clock that has been put back must not put the next check off.
  const std::int64_t age_s = std::abs(access::unix_seconds() - row.confirmed_unix_s);
  if (age_s < provider.check_s) return {};
  Result<> confirmed = confirm(provider, row);
  if (!confirmed && (confirmed.error().code == Code::denied || age_s > provider.check_s + provider.outage_s))
    return end(session, confirmed.error().message);
  if (dump(row) != entry.value)
    std::ignore =
        MT_TRY(kv_.commit({.guards = {{entry.key, entry.modified}}, .puts = {{entry.key, dump(row)}}}));
  return confirmed;
}

// A row is written before its session enters any book. So the book is read first, and a session of it that
// has no row is not just beginning.
Result<> Sessions::renew_all() {
  const auto grants = book_.grants();
  const Provider provider = this->provider().value_or(Provider());
  auto rows = MT_TRY(read_rows(kv_));
  const std::int64_t now = access::unix_seconds();
  std::vector<std::function<Result<>()>> jobs;
  std::set<std::string> revoked;
  for (const access::Grant& each : grants) {
    if (each.revoked) revoked.insert(kRows + each.id);
    if (each.session && !each.revoked && !each.expired(now))
      jobs.emplace_back([&, entry = rows[kRows + each.id]] { return renew(provider, each, entry); });
  }
  for (const auto& [key, entry] : rows) {
    if (revoked.contains(key) || row_of(entry).expires_unix_s <= now)
      jobs.emplace_back([this, key]() -> Result<> {
        std::ignore = MT_TRY(kv_.commit({.deletes = {key}}));
        return {};
      });
  }
  std::vector<Result<>> outcomes(jobs.size());
  parallel_each(jobs.size(), kRenewalsAtOnce, [&](std::size_t job) {
    if (!cancelled_) outcomes[job] = jobs[job]();
  });
  for (const Result<>& outcome : outcomes) MT_TRY(outcome);
  return {};
}

}  // namespace microtome::signon
