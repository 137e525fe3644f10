#include "control/view.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace microtome::control {
namespace {

std::uint64_t hash_text(std::string_view text) {
  std::uint64_t hash = 0;
  for (const unsigned char byte : text) hash = mix64(hash + byte + 1);
  return hash;
}

std::shared_ptr<const View> sealed(View view) {
  view.digest = hash_text(dump(describe(view)));
  return std::make_shared<View>(std::move(view));
}

std::vector<NodeId> first_for(const View& view, const std::string& name, std::size_t count, auto eligible) {
  const std::uint64_t seed = hash_text(name);
  std::vector<std::pair<std::uint64_t, NodeId>> scores;
  scores.reserve(view.members.size());
  for (const auto& [id, member] : view.members) {
    if (eligible(member)) scores.emplace_back(mix64(seed + id), id);
  }
  std::vector<NodeId> first(std::min(count, scores.size()));
  std::ranges::partial_sort(scores, scores.begin() + std::ssize(first));
  for (std::size_t k = 0; k < first.size(); ++k) first[k] = scores[k].second;
  return first;
}

}  // namespace

wire::Peer View::peer(NodeId node) const {
  const auto found = members.find(node);
  return {node, found == members.end() ? "" : found->second.address};
}

bool View::forgotten(NodeId node) const {
  const auto found = members.find(node);
  return found != members.end() && found->second.duty == Duty::forgotten;
}

NodeSet View::nodes() const {
  NodeSet all;
  for (const auto& node : roster()) all.insert(all.end(), node.id);
  return all;
}

bool View::all_read_sides() const {
  return std::ranges::all_of(members | std::views::values, [](const Member& member) {
    return member.duty == Duty::unregistered || member.duty == Duty::forgotten ||
           member.layout_format >= catalog::Layout::kFormat;
  });
}

catalog::Roster View::roster() const {
  catalog::Roster nodes;
  for (const auto& [id, member] : members) {
    if (member.duty != Duty::forgotten) nodes.push_back({id, member.address});
  }
  return nodes;
}

std::vector<NodeId> View::keepers(const std::string& name, std::size_t count, const NodeSet& skip) const {
  return first_for(*this, name, count,
                   [&](const Member& member) { return member.serves() && !skip.contains(member.id); });
}

std::vector<NodeId> View::witnesses(const std::string& name, std::size_t count) const {
  auto order = first_for(*this, name, count, [](const Member& member) {
    return member.duty <= Duty::active && member.witnesses();
  });
  if (order.size() == count) return order;
  const auto draining = [](const Member& member) {
    return member.duty == Duty::draining && member.witnesses();
  };
  std::ranges::copy(first_for(*this, name, count - order.size(), draining), std::back_inserter(order));
  return order;
}

NodeSet View::witnesses() const {
  NodeSet all;
  for (const auto& [id, member] : members) {
    if (member.duty != Duty::unregistered && member.witnesses()) all.insert(all.end(), id);
  }
  return all;
}

NodeSet View::present() const {
  NodeSet all = witnesses();
  std::erase_if(all, [&](NodeId node) { return members.at(node).lost; });
  return all;
}

Json describe(const View& view) {
  Json members = Json::array();
  for (const auto& [id, member] : view.members) members.push_back(member);
  return {{"format", kFormat}, {"members", std::move(members)}, {"settings", view.settings}};
}

SharedView::SharedView(const Path& dir, const catalog::Roster& known)
    : file_(dir.empty() ? Path() : dir / "roster.json"), view_(std::make_shared<View>()) {
  if (const auto text = read_file(file_)) {
    try {
      const Json saved = Json::parse(*text);
      merge(saved.at("members"), saved.at("settings").get<Settings>());
    } catch (const Json::exception& error) {
      spdlog::warn("ignoring {}: {}", file_.string(), error.what());
    }
  }
  View view = *view_;
  for (const auto& node : known)
    view.members.try_emplace(node.id, Member{node.id}).first->second.address = node.address;
  view_ = sealed(std::move(view));
}

std::shared_ptr<const View> SharedView::get() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

void SharedView::merge(const std::vector<Member>& members, const std::optional<Settings>& settings) {
  const std::scoped_lock lock(mutex_);
  View view = *view_;
  for (Member member : members) {
    Member& known = view.members.try_emplace(member.id, member).first->second;
    member.catch_up(known);
    if (member.duty != Duty::unregistered || known.duty == Duty::unregistered) known = member;
  }
  view.settings = settings.value_or(view.settings);
  if (view.members != view_->members || view.settings != view_->settings) {
    view_ = sealed(std::move(view));
  }
}

void SharedView::merge_unknown(std::vector<Member> members) {
  const auto view = get();
  std::erase_if(members, [&](const Member& member) {
    const auto known = view->members.find(member.id);
    return known != view->members.end() && known->second.duty != Duty::unregistered;
  });
  merge(members);
}

Result<> SharedView::save() {
  const std::scoped_lock lock(save_mutex_);
  auto view = get();
  if (file_.empty() || view == saved_) return {};
  MT_TRY(write_file_durably(file_, dump(describe(*view))));
  saved_ = std::move(view);
  return {};
}

void SharedView::hear(Verdict verdict, Time now) {
  const std::scoped_lock lock(mutex_);
  ever_verified_ |= verdict.verified;
  verdict_ = std::move(verdict);
  last_heard_ = now;
}

Verdict SharedView::verdict() const {
  const std::scoped_lock lock(mutex_);
  return verdict_;
}

std::optional<Time> SharedView::last_heard() const {
  const std::scoped_lock lock(mutex_);
  return last_heard_;
}

bool SharedView::ever_verified() const {
  const std::scoped_lock lock(mutex_);
  return ever_verified_;
}

}  // namespace microtome::control
