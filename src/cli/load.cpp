#include "node/load.h"

#include <algorithm>
#include <future>
#include <thread>

#include "cli/admin.h"

namespace microtome::cli {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr std::size_t kUsersShown = 20;
constexpr std::size_t kLastNodesShown = 10;

// For each second.
struct UserRates {
  std::string user;
  double viewed_extents = 0;
  double background_extents = 0;
  double sent_mb = 0;
  double dropped_slices = 0;
};

void to_json(Json& out, const UserRates& rates) {
  out = {{"user", rates.user},
         {"viewed_extents", rates.viewed_extents},
         {"background_extents", rates.background_extents},
         {"sent_mb", rates.sent_mb},
         {"dropped_slices", rates.dropped_slices}};
}

// Busy shares of the time, over the nodes.
struct Use {
  double mean = 0;
  double most = 0;
  NodeId busiest_node = 0;

  void add(NodeId node, double share, std::size_t nodes) {
    mean += share / static_cast<double>(nodes);
    if (share >= most) std::tie(most, busiest_node) = std::pair(share, node);
  }
  [[nodiscard]] std::string text() const {
    return fmt::format("{:.0f}% busy on average, and {:.0f}% on node {}", 100 * mean, 100 * most,
                       busiest_node);
  }
};

void to_json(Json& out, const Use& use) {
  out = {{"mean", use.mean}, {"most", use.most}, {"busiest_node", use.busiest_node}};
}

// For each second, the slices that waited last for one node.
struct LastRates {
  NodeId node = 0;
  double slices = 0;
  std::map<std::string, double> causes;

  LastRates(NodeId id, const node::Load& before, const node::Load& after) : node(id) {
    for (const auto& [cause, count] : after.ended_last) {
      const auto then = before.ended_last.find(cause);
      if (then == before.ended_last.end() || count <= then->second) continue;
      slices += causes[cause] = static_cast<double>(count - then->second) / (after.clock_s - before.clock_s);
    }
  }
  [[nodiscard]] std::string text() const {
    std::vector<std::pair<std::string, double>> ranked(causes.begin(), causes.end());
    std::ranges::sort(ranked, std::greater(), [](const auto& entry) { return entry.second; });
    std::string text = fmt::format("{:>8}{:>20.1f}", node, slices);
    for (const auto& [cause, rate] : ranked)
      text += fmt::format("  {} {:.0f}%", printable(cause), 100 * rate / slices);
    return text;
  }
};

void to_json(Json& out, const LastRates& rates) {
  out = {{"node", rates.node}, {"slices", rates.slices}, {"causes", rates.causes}};
}

using Loads = std::map<NodeId, node::Load>;

// Fails only if no node answers.
Result<Loads> read_loads(Admin& admin, const catalog::Roster& roster) {
  std::map<NodeId, std::future<Result<Json>>> replies;
  for (const catalog::NodeAddress& each : roster) {
    const auto promise = std::make_shared<std::promise<Result<Json>>>();
    replies[each.id] = promise->get_future();
    admin.rpc().call_async(
        {each.id, each.address}, node::ReadLoad::kMethod, wire::message_of(node::ReadLoad()), kCallTimeout,
        [promise](Result<wire::Message> reply) { promise->set_value(wire::fields_of(std::move(reply))); });
  }
  Loads loads;
  Error failure{Code::unavailable, "the cluster has no nodes"};
  for (auto& [id, reply] : replies) {
    const auto load = wire::reply_to<node::ReadLoad>(reply.get());
    load ? void(loads.emplace(id, *load)) : void(failure = load.error());
  }
  if (loads.empty()) return std::unexpected(failure);
  return loads;
}

void add_users(const node::Load& before, const node::Load& after, std::map<std::string, UserRates>& users) {
  const auto rate = [&](std::int64_t rise) {
    return std::max(static_cast<double>(rise), 0.0) / (after.clock_s - before.clock_s);
  };
  for (const node::UserLoad& now : after.users) {
    const auto found = std::ranges::find(before.users, now.user, &node::UserLoad::user);
    const node::UserLoad then = found == before.users.end() ? node::UserLoad("", 0, 0, 0, 0) : *found;
    if (now.to_fields() == then.to_fields()) continue;
    UserRates& rates = users.try_emplace(now.user, now.user).first->second;
    rates.viewed_extents += rate(now.viewed_extents - then.viewed_extents);
    rates.background_extents += rate(now.background_extents - then.background_extents);
    rates.sent_mb += rate(now.sent_bytes - then.sent_bytes) / 1e6;
    rates.dropped_slices += rate(now.dropped_slices - then.dropped_slices);
  }
}

Result<> show_load(double seconds, const Globals& globals) {
  Admin admin = MT_TRY(Admin::connect(globals));
  const catalog::Roster roster = MT_TRY(admin.directory().roster());
  const Loads first = MT_TRY(read_loads(admin, roster));
  std::this_thread::sleep_for(seconds * 1s);
  Loads second = MT_TRY(read_loads(admin, roster));
  std::erase_if(second, [&](const auto& entry) { return !first.contains(entry.first); });

  Use threads;
  Use disks;
  std::map<std::string, UserRates> by_name;
  std::vector<LastRates> last;
  for (const auto& [id, after] : second) {
    const node::Load& before = first.at(id);
    const auto share = [&](double busy_s) {
      return std::clamp(busy_s / (after.clock_s - before.clock_s), 0.0, 1.0);
    };
    threads.add(id, share(after.thread_busy_s - before.thread_busy_s), second.size());
    disks.add(id, share(after.disk_busy_s - before.disk_busy_s), second.size());
    add_users(before, after, by_name);
    if (LastRates rates(id, before, after); rates.slices > 0) last.push_back(std::move(rates));
  }
  std::ranges::sort(last, std::greater(), &LastRates::slices);
  std::vector<UserRates> users;
  users.reserve(by_name.size());
  for (const auto& [name, rates] : by_name) users.push_back(rates);
  std::ranges::sort(users, std::greater(), &UserRates::sent_mb);

  std::string text = fmt::format("nodes    {} of {} answered\nthreads  {}\ndisks    {}", second.size(),
                                 roster.size(), threads.text(), disks.text());
  if (!users.empty()) {
    text += fmt::format("\n\n{:>8}{:>20}{:>24}{:>20}  token", "MB/s", "viewed extents/s",
                        "background extents/s", "dropped slices/s");
  }
  for (const UserRates& each : std::span(users).first(std::min(users.size(), kUsersShown))) {
    text += fmt::format("\n{:>8.1f}{:>20.0f}{:>24.0f}{:>20.1f}  {}", each.sent_mb, each.viewed_extents,
                        each.background_extents, each.dropped_slices, printable(each.user));
  }
  if (!last.empty()) text += fmt::format("\n\n{:>8}{:>20}  why", "node", "last in slices/s");
  for (const LastRates& each : std::span(last).first(std::min(last.size(), kLastNodesShown)))
    text += '\n' + each.text();
  globals.print({{"nodes", second.size()},
                 {"threads", threads},
                 {"disks", disks},
                 {"users_per_s", users},
                 {"last_nodes_per_s", last}},
                text);
  return {};
}

const Command kLoad("load",
                    "Show how busy the nodes are, whose work it is, and which of them viewers wait for",
                    [](CLI::App& app) -> Action {
                      auto seconds = std::make_shared<double>(2);
                      app.add_option("--seconds", *seconds, "How long to measure")
                          ->capture_default_str()
                          ->check(CLI::Range(0.1, 3600.0));
                      return [seconds](const Globals& globals) { return show_load(*seconds, globals); };
                    });

}  // namespace
}  // namespace microtome::cli
