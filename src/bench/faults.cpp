#include "bench/faults.h"

#include <sched.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <future>

#include "base/parallel.h"
#include "bench/child.h"
#include "bench/random.h"
#include "bench/segments.h"
#include "bench/timeline.h"

namespace microtome::bench {
namespace {

namespace fs = std::filesystem;

// All nodes share the loopback address, so the packet filter tells them apart by a group id.
constexpr gid_t kFirstGroup = 60'000;
constexpr std::uintmax_t kBytesPerFlip = 256 * kKiB;
constexpr double kRottenShare = 0.1;

Result<> run_tool(std::vector<std::string> arguments) {
  const std::string tool = arguments.front();
  const Finished finished = MT_TRY(run_child(std::move(arguments)));
  if (!finished.succeeded)
    return fail(Code::internal, "{}: {}", tool, finished.output.substr(0, finished.output.find('\n')));
  return {};
}

// Packets are marked as they leave and dropped as they arrive, so that the sender notices nothing.
Result<> cut(NodeId node, bool one_way) {
  return run_tool(
      {"nft", fmt::format("table ip cut{0} {{ chain out {{ type filter hook output priority 0; "
                          "meta skgid {0} {1} mark set {0}; }}; "
                          "chain in {{ type filter hook input priority 0; {1} mark {0} drop; }}; }}",
                          kFirstGroup + node, one_way ? "meta" : "ct")});
}

void flip_bit(std::fstream& stream, std::uint64_t at, Random& random) {
  const auto offset = static_cast<std::streamoff>(at);
  const int byte = stream.seekg(offset).get();
  stream.seekp(offset).put(static_cast<char>(byte ^ (1 << random.below(8))));
}

void rot_blobs(const Path& node_dir, std::uint64_t seed) {
  Random random(seed);
  for_each_stored_blob(node_dir, [&](const StoredBlob& blob) {
    if (!blob.intact || !random.chance(kRottenShare)) return;
    std::fstream stream(blob.file, std::ios::in | std::ios::out | std::ios::binary);
    flip_bit(stream, blob.offset, random);
  });
}

void flip_bits_in(const Path& file, Random& random) {
  std::error_code gone;
  const std::uintmax_t size = fs::file_size(file, gone);
  std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
  for (std::uintmax_t done = 0; !gone && stream && done < size; done += kBytesPerFlip) {
    flip_bit(stream, random.next() % size, random);
  }
}

// In every file of every disk: blobs, indexes, labels and markers.
void flip_bits(const Path& node_dir, std::uint64_t seed) {
  Random random(seed);
  for (const Path& folder : fs::directory_iterator(node_dir)) {
    if (!folder.filename().string().starts_with("disk")) continue;
    std::error_code gone;
    for (fs::recursive_directory_iterator entry(folder, gone); entry != fs::end(entry);
         entry.increment(gone)) {
      flip_bits_in(entry->path(), random);
    }
  }
}

}  // namespace

Result<> enter_private_network() {
  if (::unshare(CLONE_NEWNET) != 0) return fail_errno(Code::denied, "cutting the network needs root");
  return run_tool({"ip", "link", "set", "lo", "up"});
}

Result<> limit_private_network(double mbit_per_s) {
  return run_tool({"tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate",
                   fmt::format("{}mbit", mbit_per_s), "burst", "256kb", "latency", "500ms"});
}

Result<> Faults::start(NodeId node) const {
  (void)set_paused(node, false);  // It may have been killed in a pause.
  if (!cuttable_) return cluster_.start_node(node);
  // The system call, unlike the C library's wrapper, changes only the calling thread and its children.
  return std::async(std::launch::async,
                    [&]() -> Result<> {
                      const gid_t group = kFirstGroup + node;
                      if (::syscall(SYS_setresgid, group, group, group) != 0) {
                        return fail_errno(Code::denied, "cannot give a node its own group");
                      }
                      return cluster_.start_node(node);
                    })
      .get();
}

Result<> Faults::on_all_but(NodeId spared, const std::function<Result<>(NodeId)>& act) const {
  std::vector<Result<>> results(cluster_.settings().nodes);
  parallel_each(results.size(), results.size(), [&](std::size_t node) {
    if (node != spared) results[node] = act(static_cast<NodeId>(node));
  });
  for (const Result<>& result : results) MT_TRY(result);
  return {};
}

Result<> Faults::start_all() const {
  if (cuttable_) {
    // Only `up` gives a node its ports, and only `start` its group.
    MT_TRY(cluster_.up());
    MT_TRY(cluster_.down());
    MT_TRY(on_all_but(kAnyNode, [&](NodeId node) { return start(node); }));
  }
  const std::vector<std::string> troubles = MT_TRY(cluster_.up());
  if (!troubles.empty()) return fail(Code::unavailable, "{}", troubles.front());
  return {};
}

Result<> Faults::signal(NodeId node, int number) const {
  const std::optional<pid_t> pid = cluster_.node_pid(node);
  if (!pid) return fail(Code::invalid, "node {} is not running", node);
  ::kill(*pid, number);
  if (const std::optional<pid_t> etcd = cluster_.etcd_pid(node)) ::kill(*etcd, number);
  return {};
}

Result<> Faults::set_paused(NodeId node, bool paused) const {
  const std::scoped_lock lock(mutex_);
  paused_.erase(node);
  MT_TRY(signal(node, paused ? SIGSTOP : SIGCONT));
  if (paused) paused_.insert(node);
  return {};
}

void Faults::hold(NodeId node, const std::function<void()>& wait) const {
  (void)signal(node, SIGSTOP);
  wait();
  const std::scoped_lock lock(mutex_);
  if (!paused_.contains(node)) (void)signal(node, SIGCONT);
}

Result<> Faults::change_folders(const Event& event) const {
  if (cluster_.node_pid(event.node)) return fail(Code::invalid, "node {} is running", event.node);
  const Path dir = cluster_.node_dir(event.node);
  const Path copy = cluster_.dir() / fmt::format("snapshot-{}", event.node);
  if (event.action == Action::snapshot) {
    fs::remove_all(copy);
    fs::copy(dir, copy, fs::copy_options::recursive);
  } else if (event.action == Action::roll_back) {
    if (!fs::exists(copy)) return fail(Code::invalid, "node {} has no snapshot", event.node);
    fs::remove_all(dir);
    fs::rename(copy, dir);
  } else {
    fs::remove_all(dir);
  }
  return {};
}

Result<> Faults::inject(const Event& event) const {
  switch (event.action) {
    case Action::kill:
      return cluster_.kill_node(event.node);
    case Action::stop:
      return cluster_.stop_node(event.node);
    case Action::restart:
      return start(event.node);
    case Action::pause:
      return set_paused(event.node, true);
    case Action::resume:
      return set_paused(event.node, false);
    case Action::cut:
      MT_CHECK(cuttable_);
      return cut(event.node, event.one_way);
    case Action::heal:
      if (!cuttable_) return {};
      return run_tool({"nft", fmt::format("delete table ip cut{}", kFirstGroup + event.node)});
    case Action::flip_bits:
      flip_bits(cluster_.node_dir(event.node), std::bit_cast<std::uint64_t>(event.t_ms));
      return {};
    case Action::rot_blobs:
      rot_blobs(cluster_.node_dir(event.node), std::bit_cast<std::uint64_t>(event.t_ms));
      return {};
    case Action::kill_all:
      return on_all_but(kAnyNode, [&](NodeId node) { return cluster_.kill_node(node); });
    case Action::restart_all:
      return on_all_but(event.node, [&](NodeId node) { return start(node); });
    case Action::wipe:
    case Action::snapshot:
    case Action::roll_back:
      return change_folders(event);
    default:
      return fail(Code::internal, "{} is not a fault", action_name(event.action));
  }
}

}  // namespace microtome::bench
