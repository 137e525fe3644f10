#include "control/members/cluster_view.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "control/kv/seal.h"

namespace microtome::control {
namespace {

std::uint64_t hash_text(std::string_view text) {
  std::uint64_t hash = 0;
  for (const unsigned char byte : text) hash = mix64(hash + byte + 1);
  return hash;
}

std::shared_ptr<const ClusterView> sealed(ClusterView view) {
  view.digest = hash_text(dump(describe(view)));
  return std::make_shared<ClusterView>(std::move(view));
}

constexpr const char* kRosterNote = "roster";

struct Saved {
  std::uint64_t serial = 0;
  std::vector<Member> members;
  Settings settings;
  bool in_doubt = false;
};

void from_json(const Json& in, Saved& saved) {
  saved = {in.value("serial", std::uint64_t{0}), in.at("members"), in.at("settings"),
           in.value("in_doubt", false)};
}

bool has_only_new_disks(store::Store& store) {
  auto disks = store.status();
  std::erase_if(disks, std::not_fn(&store::DiskStatus::readable));
  return !disks.empty() && std::ranges::all_of(disks, &store::DiskStatus::first_use);
}

}  // namespace

std::vector<NodeId> ClusterView::first_for(const std::string& name, std::size_t count,
                                           const std::function<bool(const Member&)>& eligible) const {
  struct Candidate {
    std::uint32_t turn = 0;  // How many nodes of its rack have been chosen.
    std::uint64_t score = 0;
    NodeId id = 0;
    std::uint32_t rack = 0;
    auto operator<=>(const Candidate&) const = default;
  };
  const std::uint64_t seed = hash_text(name);
  std::vector<Candidate> left;
  left.reserve(members.size());
  for (const auto& [id, member] : members) {
    if (eligible(member)) left.push_back({0, mix64(seed + id), id, member.rack});
  }
  std::vector<NodeId> first;
  while (first.size() < count && !left.empty()) {
    const Candidate chosen = std::exchange(*std::ranges::min_element(left), left.back());
    left.pop_back();
    first.push_back(chosen.id);
    for (Candidate& other : left) other.turn += other.rack == chosen.rack ? 1 : 0;
  }
  return first;
}

wire::Peer ClusterView::peer(NodeId node) const {
  const auto found = members.find(node);
  return {node, found == members.end() ? "" : found->second.address};
}

bool ClusterView::forgotten(NodeId node) const {
  const auto found = members.find(node);
  return found != members.end() && found->second.duty == Duty::forgotten;
}

NodeSet ClusterView::nodes() const {
  NodeSet all;
  for (const auto& node : roster()) all.insert(all.end(), node.id);
  return all;
}

catalog::Roster ClusterView::roster() const {
  catalog::Roster nodes;
  for (const auto& [id, member] : members) {
    if (member.duty != Duty::forgotten) nodes.push_back({id, member.address});
  }
  return nodes;
}

std::vector<NodeId> ClusterView::replicas(const std::string& name, std::size_t count,
                                          const NodeSet& skip) const {
  return first_for(name, count,
                   [&](const Member& member) { return member.serves() && !skip.contains(member.id); });
}

std::vector<NodeId> ClusterView::witnesses(const std::string& name, std::size_t count) const {
  auto order = first_for(
      name, count, [](const Member& member) { return member.duty <= Duty::active && member.witnesses(); });
  if (order.size() == count) return order;
  const auto draining = [](const Member& member) {
    return member.duty == Duty::draining && member.witnesses();
  };
  std::ranges::copy(first_for(name, count - order.size(), draining), std::back_inserter(order));
  return order;
}

NodeSet ClusterView::witnesses() const {
  NodeSet all;
  for (const auto& [id, member] : members) {
    if (member.duty != Duty::unregistered && member.witnesses()) all.insert(all.end(), id);
  }
  return all;
}

NodeSet ClusterView::present() const {
  NodeSet all = witnesses();
  std::erase_if(all, [&](NodeId node) { return members.at(node).lost; });
  return all;
}

Json describe(const ClusterView& view) {
  Json members = Json::array();
  for (const auto& [id, member] : view.members) members.push_back(member);
  return {{"format", kFormat}, {"members", std::move(members)}, {"settings", view.settings}};
}

SharedView::SharedView(const Path& dir, const catalog::Roster& known, const catalog::Roster& sure,
                       store::Store* store, bool has_catalog)
    : file_(dir.empty() ? Path() : dir / kRosterFile),
      store_(store),
      has_catalog_(has_catalog),
      view_(std::make_shared<ClusterView>()) {
  recall();
  ClusterView view = *view_;
  for (const auto& node : known) view.members.try_emplace(node.id, Member{node.id, node.address});
  for (const auto& node : sure)
    view.members.try_emplace(node.id, Member{node.id}).first->second.address = node.address;
  view_ = sealed(std::move(view));
}

void SharedView::recall() {
  std::vector<Saved> copies;
  const auto add = [&](const std::string& text) {
    if (!is_intact(kRosterNote, text)) return spdlog::warn("ignoring a damaged copy of the roster");
    auto copy = decode<Saved>(parse_json(text).value_or(Json(text)));
    if (copy) return copies.push_back(*std::move(copy));
    spdlog::warn("ignoring a copy of the roster: {}", copy.error().message);
  };
  if (store_ != nullptr) {
    loss_stamp_ = store_->loss_stamp();
    for (const auto& [key, text] : store_->notes_under(kRosterNote)) {
      if (key == kRosterNote) add(text);
    }
  }
  const bool blank = store_ != nullptr && std::ranges::all_of(copies, &Saved::in_doubt) &&
                     store_->versions().empty() && store_->records().list().empty();
  if (const auto text = read_file(file_)) add(*text);
  // Releases that kept no serial kept no roster on the disks, so only disks that were never used speak
  // against their folders.
  const auto needs_disks = [](const Saved& copy) {
    return copy.in_doubt || (copy.serial > 0 && copy.settings.stamp_ms != 0);
  };
  doubted_ =
      blank && (copies.empty() ? has_catalog_
                               : needs_disks(copies.back()) || (has_catalog_ && has_only_new_disks(*store_)));
  if (copies.empty()) return;
  // Until a disk bears it out, the folder may be a backup of any age, and so lack any number of members.
  if (blank) copies.back().settings.stamp_ms = 0;
  std::ranges::sort(copies, std::greater(), &Saved::serial);
  serial_ = std::max(serial_, copies.front().serial);
  for (const Saved& copy : copies) {
    merge_unknown(copy.members);
    learn_settings({{"settings", copy.settings}});
  }
}

std::shared_ptr<const ClusterView> SharedView::get() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

void SharedView::merge(const std::vector<Member>& members, const std::optional<Settings>& settings) {
  const std::scoped_lock lock(mutex_);
  ClusterView view = *view_;
  for (Member member : members) {
    Member& known = view.members.try_emplace(member.id, member).first->second;
    member.catch_up(known);
    if (member.duty != Duty::unregistered || known.duty == Duty::unregistered) known = member;
  }
  if (settings) {
    view.settings = *settings;
    view.settings.catch_up(view_->settings);
  }
  if (view.members != view_->members || view.settings != view_->settings) {
    view_ = sealed(std::move(view));
  }
}

void SharedView::merge_unknown(const std::vector<Member>& members) {
  const std::scoped_lock lock(mutex_);
  ClusterView view = *view_;
  for (const Member& member : members) {
    Member& known = view.members.try_emplace(member.id, member).first->second;
    if (known.duty == Duty::unregistered) known = member;
    known.catch_up(member);
  }
  if (view.members != view_->members) view_ = sealed(std::move(view));
}

void SharedView::learn_settings(const Json& account) {
  const auto settings = decode<Settings>(account.value("settings", Json()));
  if (Settings known = get()->settings; settings && known.catch_up(*settings)) merge({}, known);
}

void SharedView::adopt(const Quorums& quorums, const FormatLevels& formats) {
  const std::scoped_lock lock(mutex_);
  Settings settings = view_->settings;
  settings.adopt(quorums, formats);
  if (settings != view_->settings) view_ = sealed({view_->members, std::move(settings)});
}

void SharedView::heed_catalog(Settings settings, bool proven) {
  // With no more than one witness, the proof can do without any.
  if (get()->settings.stamp_ms == 0 && (!proven || in_doubt())) settings.stamp_ms = 0;
  merge({}, settings);
}

Result<> SharedView::save() {
  const std::scoped_lock lock(save_mutex_);
  if (store_ != nullptr && store_->loss_stamp() != loss_stamp_) {
    recall();
    saved_.reset();
  }
  auto view = get();
  if (view == saved_) return {};
  Json copy = describe(*view);
  copy["serial"] = ++serial_;
  if (doubted_ && view->settings.stamp_ms == 0) copy["in_doubt"] = true;
  const std::string text = seal(kRosterNote, copy);
  // Disks that cannot take the note are offered it again when their loss stamp or the view changes.
  const bool noted = store_ != nullptr && store_->put_note(kRosterNote, text);
  if (!file_.empty()) {
    if (const auto written = write_file_durably(file_, text); !written && !noted) return written;
  }
  saved_ = std::move(view);
  return {};
}

void SharedView::hear(Heartbeat heartbeat, Time now) {
  const std::scoped_lock lock(mutex_);
  const bool is_news =
      heartbeat.catalog != heartbeat_.catalog || heartbeat.controller != heartbeat_.controller;
  if (is_news && heartbeat.catalog == CatalogState::proven) verified_at_ = now;
  heartbeat_ = std::move(heartbeat);
  last_heard_ = now;
}

Heartbeat SharedView::last_heartbeat() const {
  const std::scoped_lock lock(mutex_);
  return heartbeat_;
}

std::optional<Time> SharedView::last_heard() const {
  const std::scoped_lock lock(mutex_);
  return last_heard_;
}

std::optional<Time> SharedView::verified_at() const {
  const std::scoped_lock lock(mutex_);
  return verified_at_;
}

}  // namespace microtome::control
