#include "access/token_book.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/checksum.h"
#include "base/json_file.h"

namespace microtome::access {

// A node whose clock is behind still accepts an expired token, so it stays listed for a while.
constexpr std::int64_t kKeepExpiredS = 7LL * 24 * 3600;

constexpr std::int64_t kKeepSessionS = 3600;  // They are many, and nodes exchange whole books.

constexpr const char* kNote = "tokens";

// None shows a scan or its name, or lets a token make a change that outlasts the news that it was revoked.
constexpr std::array<std::string_view, 7> kRecoveryMethods{
    "cluster.hello",  "cluster.status", "cluster.rebuild", "catalog.card",
    "catalog.health", "catalog.reset",  "token.notify"};

namespace {

// The audit log learns whose token it was from the message.
std::unexpected<Error> refused(const Grant& grant, const char* why) {
  return fail(Code::denied, "the {} {} (name {}, id {})", grant.linked_version == 0 ? "token" : "link", why,
              dump(grant.name), grant.id);
}

}  // namespace

TokenBook::TokenBook(Path file, std::string key, const std::vector<Grant>& first, Duration patience)
    : file_(std::move(file)), key_(std::move(key)), patience_(patience) {
  absorb(first);
  if (const auto text = read_file(file_)) recall(*text);
}

void TokenBook::recall(const std::string& text) {
  const Json saved = parse_json(text).value_or(Json());
  const auto book = decode<Entries>(saved.contains("grants") ? saved : Json());
  if (!book) return spdlog::warn("ignoring an unreadable copy of the tokens");
  absorb(book->grants, book->groups);
}

Result<> TokenBook::keep_on(store::Store& store) {
  {
    const std::scoped_lock lock(saving_);
    store_ = &store;
  }
  return merge({});
}

void TokenBook::set_time(std::int64_t unix_ms) {
  ahead_of_steady_ms_ = unix_ms - (Clock::now().time_since_epoch() / 1ms);
}

std::int64_t TokenBook::unix_s() const {
  const std::int64_t ahead_ms = ahead_of_steady_ms_;
  return ahead_ms == 0 ? unix_seconds() : (ahead_ms + (Clock::now().time_since_epoch() / 1ms)) / 1000;
}

Result<wire::Principal> TokenBook::authenticate(const std::string& token) {
  const Grant claimed = MT_TRY(read_token(token, key_));
  Grant grant = claimed;
  if (grant.linked_version != 0) grant.groups.clear();  // They are its maker's, and give the link nothing.
  if (grant.plain() && !parse_role(grant.role)) return refused(grant, "has an unknown role");
  if (grant.expired(unix_s())) return refused(grant, "has expired");
  const bool of_node = grant.role == name_of(wire::Role::node);
  if (!of_node && grant.linked_version == 0 && !lists(grant.id)) absorb({grant});
  const bool doubted = doubtful_ && !of_node;  // Read first: a merge comes before the doubt's end.
  if (revoked(grant.id) || revoked(grant.begun_by) || revoked(grant.gateway))
    return refused(grant, "has been revoked");
  if (doubted && grant.role != name_of(wire::Role::admin)) return wire::token_in_doubt();
  wire::Principal who{grant.name, rights_of(grant), grant.id};
  if (who.rights.scopes.empty()) return refused(grant, "is only in groups that no longer exist");
  if (grant.linked_version != 0 && !maker_reads(claimed))
    return refused(grant, "was made by a token that no longer reads its scan");
  who.expires_unix_s = grant.expires_unix_s;
  who.linked_version = grant.linked_version;
  if (doubted) who.only_methods = kRecoveryMethods;
  return who;
}

wire::Rights TokenBook::rights_of(const Grant& grant) const {
  std::vector<std::string> texts = scopes_of(grant);
  for (const std::string& name : grant.groups) {
    const std::scoped_lock lock(mutex_);
    if (const auto group = groups_.find(name); group != groups_.end())
      texts.insert(texts.end(), group->second.grants.begin(), group->second.grants.end());
  }
  wire::Rights rights(parse_scopes(texts));
  rights.by_group = !grant.groups.empty();
  return rights;
}

// Only a group can take a right away from a token. After a restore the book may lack the maker, so a link
// that rests on a group names it.
bool TokenBook::maker_reads(const Grant& link) const {
  const Grant maker = find(link.id).value_or(link);
  if (maker.groups.empty()) return true;
  return wire::Principal{maker.name, rights_of(maker)}.has_role(wire::Role::read, link.prefix);
}

bool TokenBook::lists(const std::string& id) const {
  const std::scoped_lock lock(mutex_);
  return grants_.contains(id);
}

bool TokenBook::revoked(const std::string& id) const {
  const std::scoped_lock lock(mutex_);
  const auto known = grants_.find(id);
  if (known == grants_.end()) return false;
  const auto gateway = known->second.is_session() ? grants_.find(known->second.begun_by) : grants_.end();
  return known->second.revoked || (gateway != grants_.end() && gateway->second.revoked);
}

std::optional<Grant> TokenBook::find(const std::string& id) const {
  const std::scoped_lock lock(mutex_);
  const auto known = grants_.find(id);
  return known == grants_.end() ? std::nullopt : std::optional(known->second);
}

Result<> TokenBook::merge(const std::vector<Grant>& grants, const std::vector<Group>& groups) {
  absorb(grants, groups);
  // By the system clock, because ThreadSanitizer does not know the call that waits by the steady one.
  const std::unique_lock lock(saving_, std::chrono::system_clock::now() + patience_);
  if (!lock) return fail(Code::unavailable, "an earlier save of the tokens has not ended");
  if (store_ != nullptr && loss_stamp_ != store_->loss_stamp()) {
    loss_stamp_ = store_->loss_stamp();
    for (const auto& [key, text] : store_->notes_under(kNote)) {
      if (key == kNote) recall(text);
    }
    unsaved_ = true;
  }
  if (!unsaved_.exchange(false)) return {};
  const Json book = entries();
  const Result<> filed = save_json(file_, book);
  const bool noted = store_ != nullptr && store_->put_note(kNote, dump(book));
  if (!filed || (store_ != nullptr && !noted)) unsaved_ = true;
  return noted ? Result<>() : filed;
}

Result<> TokenBook::spares_an_admin(const std::vector<Grant>& revoked) const {
  for (const Grant& grant : grants()) {
    const bool valid = !grant.revoked && !grant.expired(unix_s());
    if (grant.manages() && valid && std::ranges::count(revoked, grant.id, &Grant::id) == 0) return {};
  }
  return fail(Code::conflict, "that would leave no admin token; create another first");
}

Result<> TokenBook::revoke(const std::vector<Grant>& revoked) {
  const std::scoped_lock lock(revoking_);
  MT_TRY(spares_an_admin(revoked));
  absorb(revoked);
  return {};
}

// This clock may be wrong, and a revocation that it dropped would be gone when it is put right. So those go
// only to make room for a new token, the oldest first. A session's is not worth its room.
void TokenBook::forget_expired() {
  const std::int64_t long_ago = unix_s() - kKeepExpiredS;
  const std::int64_t sessions_end = unix_s() - kKeepSessionS;
  std::erase_if(grants_, [&](const auto& entry) {
    const Grant& grant = entry.second;
    return grant.is_session() ? grant.expired(sessions_end) : grant.expired(long_ago) && !grant.revoked;
  });
  if (grants_.size() < kMaxGrants) return;
  std::set<std::pair<std::int64_t, std::string>> expired;
  for (const auto& [id, grant] : grants_) {
    if (grant.expired(long_ago)) expired.emplace(grant.expires_unix_s, id);
  }
  for (const auto& [time, id] : expired) {
    if (grants_.size() >= kMaxGrants) grants_.erase(id);
  }
}

void TokenBook::absorb(const std::vector<Grant>& grants, const std::vector<Group>& groups) {
  const std::scoped_lock lock(mutex_);
  for (const Grant& grant : grants)
    grants_.try_emplace(grant.id, grant).first->second.revoked |= grant.revoked;
  for (const Group& group : groups) {
    Group& known = groups_.try_emplace(group.name, group).first->second;
    if (std::tie(group.stamp_ms, group.grants) > std::tie(known.stamp_ms, known.grants)) known = group;
  }
  forget_expired();
  std::uint64_t digest = 0;
  for (const auto& [name, group] : groups_) digest = mix64(digest + crc32(bytes_of(dump(group))));
  for (const auto& [id, grant] : grants_)
    digest = mix64(digest + crc32(bytes_of(id))) + (grant.revoked ? 1 : 0);
  if (std::exchange(digest_, digest) != digest) unsaved_ = true;
}

std::vector<Grant> TokenBook::grants() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Grant> all;
  all.reserve(grants_.size());
  for (const auto& [id, grant] : grants_) all.push_back(grant);
  return all;
}

std::vector<Group> TokenBook::groups() const {
  const std::scoped_lock lock(mutex_);
  const auto all = groups_ | std::views::values;
  return {all.begin(), all.end()};
}

std::set<std::string> TokenBook::prefixes() const {
  std::set<std::string> all;
  const auto add = [&](const std::vector<std::string>& texts) {
    for (const wire::Scope& scope : parse_scopes(texts)) all.insert(scope.prefix);
  };
  for (const Grant& grant : grants()) {
    if (!grant.is_session()) add(scopes_of(grant));  // Any reader can choose a presentation's prefix.
  }
  for (const Group& group : groups()) add(group.grants);
  return all;
}

std::uint64_t TokenBook::digest() const {
  const std::scoped_lock lock(mutex_);
  return digest_;
}

}  // namespace microtome::access
