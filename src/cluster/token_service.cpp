#include "cluster/token_service.h"

#include <spdlog/spdlog.h>

#include "access/presentations.h"
#include "access/sessions.h"
#include "catalog/record.h"
#include "cluster/call_all.h"
#include "wire/audit.h"
#include "wire/presentation_calls.h"

namespace microtome::cluster {
namespace {

constexpr Duration kComparePeriod = 2s;
constexpr Duration kDoubtfulPeriod = 100ms;
constexpr Duration kLongestAlone = 30s;
constexpr Duration kCompareTimeout = 500ms;
constexpr Duration kRecordTimeout = 2s;
constexpr std::uint32_t kScopesLevel = 2;
constexpr std::int64_t kMaxLinkLifeS = 30LL * 24 * 3600;
constexpr std::int64_t kMaxLifeS = 100LL * 365 * 24 * 3600;

// For `import`, which names its scans within one of them.
Json storing_prefixes(wire::Principal who) {
  if (who.stores()) who.need = {wire::Role::ingest, /*open_to_add=*/true};
  const std::vector<std::string> prefixes = who.prefixes();
  return {{"prefix", prefixes.at(0)}, {"prefixes", prefixes}};
}

std::vector<access::Group> standing_groups(const access::TokenBook& book) {
  std::vector<access::Group> groups = book.groups();
  std::erase_if(groups, [](const access::Group& group) { return group.grants.empty(); });
  return groups;
}

Result<> check_exists(const access::TokenBook& book, const std::string& group) {
  if (std::ranges::count(standing_groups(book), group, &access::Group::name) > 0) return {};
  return fail(Code::invalid, "no group has the name {:?}", group);
}

// One group through which a token reads the scan, or none if its own grants let it.
std::vector<std::string> group_behind(const access::Grant& token, const std::string& scan,
                                      const access::TokenBook& book) {
  const auto reads = [&](const std::vector<std::string>& grants) {
    return wire::Principal{token.name, wire::Rights(access::parse_scopes(grants))}.has_role(wire::Role::read,
                                                                                            scan);
  };
  if (token.groups.empty() || reads(token.scopes)) return {};
  for (const access::Group& group : book.groups()) {
    if (std::ranges::count(token.groups, group.name) > 0 && reads(group.grants)) return {group.name};
  }
  return {token.groups.front()};  // It has just lost the right.
}

// A link never outlasts the token that asks.
Result<access::Grant> link_for(const wire::Principal& who, const Json& fields,
                               const access::TokenBook& book) {
  const std::string name = fields.at("name");
  const std::uint64_t version = fields.at("version");
  const std::int64_t life_s = fields.at("life_s");
  MT_TRY(check_scan_name(name));
  MT_TRY(who.may_touch(name));
  if (wire::is_presentation(who.token_id)) return fail(Code::denied, "a presentation's guests make no links");
  if (version == 0 || (who.linked_version != 0 && version != who.linked_version))
    return fail(Code::denied, "this token cannot link to version {}", version);
  if (life_s <= 0 || life_s > kMaxLinkLifeS)
    return fail(Code::invalid, "a link lasts from a second to 30 days");
  const std::int64_t expires =
      std::min(book.unix_s() + life_s, who.expires_unix_s == 0 ? INT64_MAX : who.expires_unix_s);
  const auto known = book.find(who.token_id);
  // As after a restore. The new link could not name the group and the gateway whose end must end it too.
  if (!known && who.linked_version != 0)
    return fail(Code::denied,
                "this link can make no other, since this node has not seen the token that made it");
  const access::Grant maker = known.value_or(access::Grant());
  return access::Grant{.id = who.token_id,
                       .name = who.name,
                       .role = std::string(name_of(wire::Role::read)),
                       .prefix = name,
                       .expires_unix_s = expires,
                       .linked_version = version,
                       .groups = group_behind(maker, name, book),
                       .begun_by = maker.begun_by};
}

Json describe(const access::Grant& link, const std::string& key) {
  return {{"name", link.prefix},
          {"version", link.linked_version},
          {"expires_unix_s", link.expires_unix_s},
          {"token", access::sign_token(link, key)}};
}

// A link is only signed, and not recorded, so it needs no second node.
Result<Json> make_link(const wire::Principal& who, const Json& fields, const std::string& key,
                       const access::TokenBook& book) {
  const access::Grant link = MT_TRY(link_for(who, fields, book));
  wire::audit_reading(who, fmt::format("made a link to {} version {} for {} s", dump(link.prefix),
                                       link.linked_version, dump(fields.at("life_s"))));
  return describe(link, key);
}

// For a backup, which any reader may make. So the notices do not say whose the tokens were. Sessions are
// many, so theirs come with an expiry, after which the backup drops them.
Json notices_of(const access::TokenBook& book, const std::string& key) {
  Json answer{{"notices", Json::object()}, {"session_ends", Json::object()}, {"unix_s", book.unix_s()}};
  for (const access::Grant& grant : book.grants()) {
    // A presentation's token names the session behind it, and not that session's gateway.
    if (!grant.revoked && !(wire::is_presentation(grant.id) && book.revoked(grant.begun_by))) continue;
    const std::string notice = access::sign_notice({.id = grant.id,
                                                    .name = "(from a backup)",
                                                    .role = grant.role,
                                                    .expires_unix_s = grant.expires_unix_s,
                                                    .begun_by = grant.begun_by},
                                                   key);
    if (grant.is_session()) {
      answer["session_ends"][grant.id] = std::pair(grant.expires_unix_s, notice);
    } else {
      answer["notices"][grant.id] = notice;
    }
  }
  return answer;
}

// A group as a backup keeps it. The seal stops whoever can write that folder from giving out grants.
std::string seal_of(const access::Group& group, const std::string& key) {
  return catalog::keyed_hash(key, "group " + dump(group));
}

// Only for a token that sees every name, since a prefix may name a project or a patient.
Json sealed_groups(const wire::Principal& who, const std::vector<access::Group>& groups,
                   const std::string& key) {
  Json sealed = Json::object();
  if (!who.has_role(wire::Role::read, "")) return sealed;
  for (const access::Group& group : groups) (sealed[group.name] = group)["seal"] = seal_of(group, key);
  return sealed;
}

}  // namespace

void TokenService::install(wire::Router& router) {
  using wire::Lane, wire::Message, wire::Principal, wire::Role;
  const auto in_company = [&](Role role, const char* method, auto handle) {
    router.on(method, role, Lane::control,
              [this, handle](const Principal& who, const Message& request) -> Result<Message> {
                // A node that is cut off would carry a revoked admin's changes back to the others.
                if (!catch_up()) return fail(Code::unavailable, "no second node answers");
                if (book_.revoked(who.token_id)) return fail(Code::denied, "the token has been revoked");
                return Message{MT_TRY(handle(who, request.fields))};
              });
  };
  const auto for_admins = std::bind_front(in_company, Role::admin);
  in_company(Role::metrics, "session.begin",
             [this](const Principal& who, const Json& fields) { return begin_session(who, fields); });
  in_company(Role::metrics, "session.end",
             [this](const Principal& who, const Json&) { return end_session(who); });
  in_company(Role::read, wire::kBeginPresentation,
             [this](const Principal& who, const Json& fields) { return begin_presentation(who, fields); });
  in_company(Role::read, wire::EndPresentation::kMethod,
             [this](const Principal& who, const Json& fields) { return end_presentation(who, fields); });
  for_admins("token.create",
             [this](const Principal& who, const Json& fields) { return create(who, fields); });
  for_admins("token.revoke",
             [this](const Principal& who, const Json& fields) { return revoke(who, fields); });
  for_admins("token.list", [this](const Principal&, const Json&) -> Result<Json> {
    return Json{{"tokens", book_.grants()}};
  });
  for_admins("group.set",
             [this](const Principal& who, const Json& fields) { return set_group(who, fields); });
  for_admins("group.list", [this](const Principal&, const Json&) -> Result<Json> {
    return Json{{"groups", standing_groups(book_)}};
  });
  router.on("token.link", Role::read, Lane::control,
            [this](const Principal& who, const Message& request) -> Result<Message> {
              return Message{MT_TRY(make_link(who, request.fields, config_.token_key, book_))};
            });
  router.on("token.scope", Role::read, Lane::quick,
            [](const Principal& who, const Message&) { return Message{storing_prefixes(who)}; });
  router.on("token.revocations", Role::read, Lane::bulk, [this](const Principal& who, const Message&) {
    Json answer = notices_of(book_, config_.token_key);
    answer["groups"] = sealed_groups(who, book_.groups(), config_.token_key);
    return Message{std::move(answer)};
  });
  // A gateway asks this before it shows its own metrics.
  router.on("token.scrape", Role::metrics, Lane::quick,
            [](const Principal&, const Message&) -> Result<Message> { return Message{}; });
  // A notice shows that two nodes have its revocation, so a node that is cut off may take it.
  router.on("token.notify", Role::admin, Lane::bulk,
            [this](const Principal& who, const Message& request) -> Result<Message> {
              MT_TRY(take_notices(who, request.fields));
              return Message{};
            });
  router.on("token.decide", Role::node, Lane::bulk,
            [this](const Principal&, const Message& request) -> Result<Message> {
              MT_TRY(book_.revoke(request.fields.at("grants")));
              return Message{};
            });
  router.on("token.sync", Role::node, Lane::bulk,
            [this](const Principal&, const Message& request) -> Result<Message> {
              // A node can have its own address among its seeds, in another spelling.
              if (request.fields.value("from", kAnyNode) == config_.id)
                return fail(Code::invalid, "a node is no second node to itself");
              if (request.fields.contains("grants")) {
                const access::Entries theirs = request.fields;
                MT_TRY(book_.merge(theirs.grants, theirs.groups));
              }
              const bool differs = request.fields.value("digest", book_.digest()) != book_.digest();
              if (!differs) note_company();
              return differs ? Message{book_.entries()} : Message{};
            });
}

Result<Json> TokenService::create(const wire::Principal& who, const Json& fields) {
  access::Grant grant = access::new_grant(fields.at("name"), "");
  const auto life_s = fields.value("life_s", std::int64_t{0});
  if (life_s < 0 || life_s > kMaxLifeS)
    return fail(Code::invalid, "a token lasts at most 100 years, or for ever");
  if (life_s != 0) grant.expires_unix_s = book_.unix_s() + life_s;
  auto scopes = fields.value("grants", std::vector<std::string>());
  if (!fields.contains("grants")) {
    const wire::Role role = MT_TRY(access::parse_role(fields.at("role").get<std::string>()));
    scopes = {access::scope_text(name_of(role), fields.value("prefix", ""))};
  }
  const auto groups = fields.value("groups", std::vector<std::string>());
  MT_TRY(access::set_rights(grant, scopes, groups));
  MT_TRY(access::check_name("token", grant.name));
  if (!grant.plain()) MT_TRY(check_level());
  for (const std::string& group : groups) MT_TRY(check_exists(book_, group));
  return issue(who, grant, fmt::format("created the token {}", dump(grant)));
}

// It is logged as the person's own deed.
Result<Json> TokenService::begin_session(const wire::Principal& who, const Json& fields) {
  const access::Grant maker = book_.find(who.token_id).value_or(access::Grant());
  MT_TRY(access::check_signs_on(maker));
  const access::SessionOrder order = fields;
  const access::Grant session =
      MT_TRY(access::new_session(maker, order, standing_groups(book_), book_.grants(), book_.unix_s()));
  wire::Principal person = who;
  person.name = session.name;
  person.token_id = session.id;
  return issue(person, session,
               fmt::format("signed on as the subject {} in the groups {} through {}", dump(order.subject),
                           dump(session.groups), dump(maker.name)));
}

// The other nodes hear of it as they compare books.
Result<Json> TokenService::end_session(const wire::Principal& who) {
  access::Grant session = book_.find(who.token_id).value_or(access::Grant());
  if (!session.is_session()) return Json{{"ended", false}};
  session.revoked = true;
  wire::audit_change(who, "signed out");
  MT_TRY(record({session}));
  return Json{{"ended", true}};
}

Result<Json> TokenService::begin_presentation(const wire::Principal& who, const Json& fields) {
  if (format_level_() < kScopesLevel)
    return fail(Code::invalid, "presenting needs every node to have run release 0.8.0");
  const access::Grant link =
      MT_TRY(access::new_presentation(MT_TRY(link_for(who, fields, book_)), book_.grants()));
  access::Grant entry = link;
  entry.linked_version = 0;  // No book holds these.
  entry.gateway.clear();
  MT_TRY(issue(who, entry,
               fmt::format("began the presentation {} of {} version {}", link.id, dump(link.prefix),
                           link.linked_version)));
  Json answer = describe(link, config_.token_key);
  answer.update({{"id", link.id}, {"key", access::presenter_key(link.id, config_.token_key)}});
  return answer;
}

// Every node is told at once, since the guests may be reading from any. The others hear as they compare
// books.
Result<Json> TokenService::end_presentation(const wire::Principal& who, const Json& fields) {
  MT_TRY(access::check_presenter(who, wire::EndPresentation::from_fields(fields).key, config_.token_key));
  // A restored book may lack the entry. Any `begun_by` lets books forget the new one once it has expired.
  access::Grant entry = book_.find(who.token_id)
                            .value_or(access::Grant{.id = who.token_id,
                                                    .name = who.name,
                                                    .role = "metrics",
                                                    .expires_unix_s = who.expires_unix_s,
                                                    .begun_by = who.token_id});
  entry.revoked = true;
  wire::audit_change(who, "ended the presentation");
  MT_TRY(record({entry}));
  sync(other_nodes(), {{"grants", std::vector{entry}}}, kCompareTimeout);
  return Json::object();
}

// A restore also brings groups, of which the later value wins as ever.
Result<> TokenService::take_notices(const wire::Principal& who, const Json& fields) {
  std::vector<access::Grant> grants;
  for (const Json& notice : fields.at("notices"))
    grants.push_back(MT_TRY(access::read_notice(notice, config_.token_key)));
  std::vector<access::Group> groups;
  for (const Json& sealed : fields.value("groups", Json())) {
    if (sealed.at("seal") != seal_of(groups.emplace_back(sealed), config_.token_key))
      return fail(Code::invalid, "the group {} is not as this cluster saved it", dump(groups.back().name));
  }
  if (!groups.empty())
    MT_TRY(wire::audit_or_refuse(who, fmt::format("restored {} groups, unless set since", groups.size())));
  return book_.merge(grants, groups);
}

Result<Json> TokenService::issue(const wire::Principal& who, const access::Grant& grant,
                                 const std::string& deed) {
  MT_TRY(check_room());
  if (book_.grants().size() >= access::TokenBook::kMaxGrants) {
    return fail(Code::invalid, "the cluster has its limit of {} tokens", access::TokenBook::kMaxGrants);
  }
  MT_TRY(wire::audit_or_refuse(who, deed));
  MT_TRY(record({grant}));
  Json answer = grant;
  answer["token"] = access::sign_token(grant, config_.token_key);
  return answer;
}

// No grants remove the group. Every node is told at once, since its members may be using any.
Result<Json> TokenService::set_group(const wire::Principal& who, const Json& fields) {
  access::Group group{fields.at("name"), fields.at("grants"), agreed_ms_()};
  MT_TRY(access::check_name("group", group.name));
  MT_TRY(access::check_scopes(group.grants));
  if (std::ranges::any_of(group.grants, access::names_sign_on))
    return fail(Code::invalid, "give {} to a token, and not to a group", access::kSignOn);
  MT_TRY(check_level());
  const std::vector<access::Group> groups = book_.groups();
  if (const auto known = std::ranges::find(groups, group.name, &access::Group::name); known != groups.end()) {
    group.stamp_ms = std::max(group.stamp_ms, known->stamp_ms + 1);
  } else if (group.grants.empty()) {
    MT_TRY(check_exists(book_, group.name));
  }
  if (group.grants.empty()) {  // Like a revocation, it is stopped by no full log or book.
    wire::audit_change(who, fmt::format("removed the group {}", dump(group.name)));
  } else {
    MT_TRY(check_room());
    MT_TRY(wire::audit_or_refuse(
        who, fmt::format("gave the group {} the grants {}", dump(group.name), dump(group.grants))));
  }
  MT_TRY(book_.merge({}, {group}));
  const auto told = sync(other_nodes(), access::Entries{.groups = {group}}, kRecordTimeout);
  if (told.empty()) return fail(Code::unavailable, "no second node could record the change");
  Json answer{{"groups", std::vector{group}}, {"untold_nodes", Json::array()}};
  for (const auto& node : roster_()) {
    if (node.id != config_.id && !told.contains(node.address)) answer["untold_nodes"].push_back(node.id);
  }
  return answer;
}

// A node of an earlier release would drop groups and further grants from its book.
Result<> TokenService::check_level() const {
  if (format_level_() >= kScopesLevel) return {};
  return fail(Code::unavailable,
              "several grants, groups and the role add need every node to have run release 0.8.0");
}

Result<> TokenService::check_room() const {
  if (dump(book_.entries()).size() < access::TokenBook::kMaxBytes) return {};
  return fail(Code::invalid, "the cluster's tokens and groups take their limit of {} MiB",
              access::TokenBook::kMaxBytes / kMiB);
}

std::set<std::string> TokenService::other_nodes() const {
  std::set<std::string> others;
  for (const auto& node : roster_()) others.insert(node.address);
  others.erase(config_.address);
  return others;
}

// A new token may be known to just two nodes, so it takes all nodes but one to deny that it exists.
Result<std::vector<access::Grant>> TokenService::find(const std::string& id_or_name) {
  const auto known = [&] {
    std::vector<access::Grant> grants = book_.grants();
    std::erase_if(grants, [&](const access::Grant& grant) {
      return grant.id != id_or_name && grant.name != id_or_name;
    });
    return grants;
  };
  if (auto grants = known(); !grants.empty()) return grants;
  const std::set<std::string> others = other_nodes();
  const std::size_t silent = others.size() - compare(others, kRecordTimeout);
  if (auto grants = known(); !grants.empty()) return grants;
  if (silent <= 1) return fail(Code::invalid, "no token has the id or name {:?}", id_or_name);
  return fail(Code::unavailable,
              "{} nodes are silent, and no other knows of a token with the id or name {:?}", silent,
              id_or_name);
}

Result<Json> TokenService::revoke(const wire::Principal& who, const Json& fields) {
  std::vector<access::Grant> grants = MT_TRY(find(fields.at("token")));
  // `standing` has those that were unrevoked when the command began. Once none is, this is a repeat, which a
  // paused node may take up after the name has been given a new token.
  const auto standing = fields.value("standing", std::set<std::string>());
  if (!standing.empty() && std::ranges::all_of(standing, [&](const auto& id) { return book_.revoked(id); }))
    std::erase_if(grants, [](const access::Grant& grant) { return !grant.revoked; });
  const bool of_admin = std::ranges::any_of(grants, &access::Grant::manages);
  if (of_admin) MT_TRY(book_.spares_an_admin(grants));
  for (access::Grant& grant : grants) grant.revoked = true;
  wire::audit_change(who, fmt::format("revoked the tokens {}", dump(grants)));
  if (const auto decided = of_admin ? decide(grants) : Result<>(); !decided) {
    wire::audit_change(who, fmt::format("lost a race, so has not revoked the tokens {}", dump(grants)));
    return std::unexpected(decided.error());
  }
  MT_TRY(record(grants));
  Json notices = Json::array();
  for (const access::Grant& grant : grants) notices.push_back(access::sign_notice(grant, config_.token_key));
  return Json{{"tokens", grants}, {"notices", notices}};
}

// Every node puts the question to the same one, the first of the members' nodes that answers. So two admins'
// tokens cannot each be revoked on the strength of the other.
Result<> TokenService::decide(const std::vector<access::Grant>& revoked) {
  for (const std::string& hub : supervisor_.hubs()) {
    const auto answer = rpc_.call({.address = hub}, "token.decide", {{{"grants", revoked}}}, kRecordTimeout);
    if (answer) return {};
    if (answer.error().code == Code::conflict) return std::unexpected(answer.error());
  }
  return book_.revoke(revoked);
}

// Succeeds once two nodes have synced the change.
Result<> TokenService::record(const std::vector<access::Grant>& grants) {
  MT_TRY(book_.merge(grants));
  for (const std::set<std::string>& others : {supervisor_.hubs(), supervisor_.some_nodes()}) {
    if (!sync(others, {{"grants", grants}}, kRecordTimeout).empty()) return {};
  }
  return fail(Code::unavailable, "no second node could record the change");
}

// Returns the answers of other nodes, by address.
std::map<std::string, Json> TokenService::sync(std::set<std::string> addresses, Json fields,
                                               Duration timeout) {
  addresses.erase(config_.address);
  fields["from"] = config_.id;
  return call_all(rpc_, addresses, "token.sync", fields, timeout);
}

// Returns how many nodes answered.
std::size_t TokenService::compare(const std::set<std::string>& addresses, Duration timeout) {
  const auto answers = sync(addresses, {{"digest", book_.digest()}}, timeout);
  for (const auto& [address, answer] : answers) {
    const auto theirs = decode<access::Entries>(answer.contains("grants") ? answer : Json());
    if (!theirs) continue;
    book_.absorb(theirs->grants, theirs->groups);
    saver_.hurry();
    if (const auto ours = book_.entries(); ours != *theirs) sync({address}, ours, kCompareTimeout);
  }
  if (!answers.empty()) note_company();
  return answers.size();
}

void TokenService::note_company() {
  last_company_ = Clock::now();
  book_.set_doubtful(false);
}

bool TokenService::catch_up() {
  return compare(supervisor_.hubs(), kCompareTimeout) > 0 ||
         compare(supervisor_.some_nodes(), kCompareTimeout) > 0;
}

void TokenService::step() {
  std::set<std::string> hubs = supervisor_.hubs();
  if (!hubs.contains(config_.address)) {
    hubs = {*std::next(hubs.begin(), static_cast<std::ptrdiff_t>(turn_ % hubs.size()))};
  }
  if (compare(hubs, kCompareTimeout) > 0) return;
  ++turn_;
  catch_up();
}

void TokenService::start() {
  saver_.start(
      [this, failing = false]() mutable {
        const auto saved =
            book_.merge({});  // The book or the disks may have changed, or the last save failed.
        if (!std::exchange(failing, !saved) && !saved) spdlog::error("{}", saved.error().message);
        return kComparePeriod;
      },
      [this] { std::ignore = book_.merge({}); });
  ticker_.start([this] {
    book_.set_time(agreed_ms_());
    step();
    // A revocation takes two nodes, so the survivor of two has missed none.
    if (!book_.doubtful() && Clock::now() - last_company_.load() > kLongestAlone && roster_().size() > 2) {
      book_.set_doubtful(true);  // First, since the log may hang.
      spdlog::warn("no other node answers, so tokens are refused until one does");
    }
    return book_.doubtful() ? kDoubtfulPeriod : kComparePeriod;
  });
}

}  // namespace microtome::cluster
