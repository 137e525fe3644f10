#include "cluster/etcd/eraser.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/json_file.h"
#include "base/sleep.h"
#include "cluster/call_all.h"
#include "cluster/etcd/supervisor.h"

namespace microtome::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kErasedFile = "erased.json";  // In a member's folder: the last purge that it is rid of.
constexpr Duration kTick = 500ms;
constexpr int kLooksPerGrace = 4;
constexpr int kRestInGraces = 10;  // Between two rounds, so that many purges share one.
constexpr std::size_t kFillerBytes = 128 * kKiB;
constexpr int kMostFillers = 8192;                    // etcd starts a file each 64 MB.
constexpr std::uintmax_t kLogRoomBytes = 512 * kMiB;  // Five members may share a file system.
constexpr Duration kAskTime = 5s;
constexpr std::uint64_t kCopiedPerSecond = 20 * kMiB;

// etcd's logs are named NUMBER-INDEX, in hex. The index is that of the log's first entry.
Result<std::uint64_t> start_of_last_log(const Path& folder) {
  std::uint64_t last = 0;
  std::error_code error;
  for (fs::directory_iterator file(folder, error); !error && file != fs::end(file); file.increment(error)) {
    if (file->path().extension() != ".wal") continue;
    const std::string name = file->path().stem();
    std::uint64_t index = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), index, 16);
    last = std::max(last, index);
  }
  if (error) return fail(Code::internal, "{}: {}", folder.string(), error.message());
  return last;
}

// etcd keeps a copy of a log that it has repaired after a power cut.
Result<> remove_broken_logs(const Path& folder) {
  std::error_code error;
  for (fs::directory_iterator file(folder, error); !error && file != fs::end(file); file.increment(error)) {
    if (file->path().extension() == ".broken" && !fs::remove(file->path(), error) && error) break;
  }
  if (error) return fail(Code::internal, "{}: {}", folder.string(), error.message());
  return {};
}

bool has_room(const Path& folder, std::uintmax_t bytes) {
  std::error_code error;
  return fs::space(folder, error).available >= bytes && !error;
}

}  // namespace

Eraser::Eraser(Path node_dir, control::Agent& agent, EtcdSupervisor& supervisor, catalog::EtcdHttp& http,
               wire::Rpc& rpc)
    : dir_(std::move(node_dir)),
      agent_(agent),
      supervisor_(supervisor),
      rpc_(rpc),
      etcd_(http, supervisor.own_endpoint()) {}

void Eraser::install(wire::Router& router, const Path& node_dir) {
  router.on(
      "catalog.room", wire::Role::node, wire::Lane::bulk,
      [folder = node_dir / "catalog"](const auto&, const auto&) -> Result<wire::Message> {
        std::error_code error;
        return wire::Message{{{"cramped", fs::exists(folder, error) && !has_room(folder, kLogRoomBytes)}}};
      });
}

void Eraser::start() {
  ticker_.start([this] { return step(); });
}

Duration Eraser::step() {
  const Duration grace = agent_.grace();
  if (Clock::now() < looked_at_ + (grace / kLooksPerGrace)) return kTick;
  looked_at_ = Clock::now();
  if (!look() || seen_.purge.value.id == 0) return kTick;
  const bool member_due = seen_.run != 0 && lacks(dir_ / "catalog");
  if (!member_due && !lacks(dir_ / "catalog.old") && replaced_ == seen_.purge.value.id) {
    due_since_.reset();
    return kTick;
  }
  if (!due_since_) due_since_ = looked_at_;
  if (looked_at_ < std::max(*due_since_ + grace, rest_until_)) return kTick;
  const Result<> replaced = replaced_ == seen_.purge.value.id ? Result<>() : agent_.replace_outdated();
  if (replaced) replaced_ = seen_.purge.value.id;
  bool whole = true;
  for (const Result<>& done : {replaced, erase_set_aside(), member_due ? erase_member() : Result<>()}) {
    if (!done) spdlog::warn("cannot yet erase what was purged: {}", done.error().message);
    whole &= done.has_value();
  }
  rest_until_ = Clock::now() + (grace * (whole ? kRestInGraces : 2));
  return kTick;
}

// The index is taken at first sight, so that one member's filling serves them all.
Result<> Eraser::look() {
  Sighting now{MT_TRY(agent_.last_purge()), supervisor_.run()};
  if (now.purge.value.id == seen_.purge.value.id && now.run == seen_.run) return {};
  if (now.run != 0) {
    const catalog::EtcdStatus status = MT_TRY(etcd_.status());
    if (std::cmp_less(status.revision, now.purge.modified)) return fail(Code::unavailable, "the member lags");
    now.index = status.committed;
  }
  seen_ = std::move(now);
  return {};
}

bool Eraser::lacks(const Path& folder) const {
  std::error_code error;
  return fs::exists(folder, error) &&
         load_json<control::Purge>(folder / kErasedFile).value_or(control::Purge()).id !=
             seen_.purge.value.id;
}

Result<> Eraser::erase_set_aside() {
  const Path folder = dir_ / "catalog.old";
  std::error_code error;
  if (lacks(folder)) fs::remove_all(folder, error);
  if (error) return fail(Code::internal, "{}: {}", folder.string(), error.message());
  return {};
}

Result<> Eraser::erase_member() {
  const Path folder = dir_ / "catalog";
  MT_TRY(check_room());
  MT_TRY(renew_log(folder / "member"));
  MT_TRY(renew_database());
  if (supervisor_.run() != seen_.run) return fail(Code::unavailable, "the catalog's member has restarted");
  spdlog::info("catalog: erased what was purged");
  return save_json(folder / kErasedFile, seen_.purge.value);
}

// etcd ends when a write fails, and the filling goes to every member's log. So a member that runs holds up
// the round until its node has said that it has room.
Result<> Eraser::check_room() {
  const Path folder = dir_ / "catalog";
  const std::uintmax_t needed = kLogRoomBytes + (2 * MT_TRY(etcd_.status()).used_bytes);
  if (!has_room(folder, needed))
    return fail(Code::unavailable, "{} needs {} MB of free space", folder.string(), needed / kMiB);
  const std::set<std::string> members = supervisor_.hubs();
  const auto answers = call_all(rpc_, members, "catalog.room", Json::object(), kAskTime);
  for (const std::string& address : members) {
    if (!answers.contains(address)) {
      if (etcd_.at(MT_TRY(Address::parse(address)).text(Service::catalog)).status())
        return fail(Code::unavailable,
                    "the member on {} runs, but its node does not say how much room it has", address);
    } else if (answers.at(address).value("cramped", false)) {
      return fail(Code::unavailable, "the member on {} needs {} MB of free space", address,
                  kLogRoomBytes / kMiB);
    }
  }
  return {};
}

// Within 30 s of a snapshot, etcd deletes the logs that end before it. Later releases of etcd write no file
// for a snapshot, so only the number of entries shows that one has been taken.
Result<> Eraser::renew_log(const Path& member) {
  for (int count = 0; count < kMostFillers && !stopping_.stop_requested(); ++count) {
    const std::uint64_t first = MT_TRY(start_of_last_log(member / "wal"));
    const bool cut = first > seen_.index;
    if (cut && MT_TRY(etcd_.status()).applied > first + kEntriesPerSnapshot + 1)
      return remove_broken_logs(member / "wal");
    MT_TRY(etcd_.fill_log(cut ? 0 : kFillerBytes));
  }
  return fail(Code::unavailable, "etcd has not yet begun a new log");
}

// A member answers nothing while it is copied, so the voters take turns.
Result<> Eraser::renew_database() {
  const auto copy_s = static_cast<std::int64_t>(1 + (MT_TRY(etcd_.status()).used_bytes / kCopiedPerSecond));
  const Duration turn = (1s * copy_s) + (agent_.grace() / kLooksPerGrace);
  if (!sleep_for(turn * supervisor_.place(), stopping_.get_token()))
    return fail(Code::superseded, "the node stops");
  MT_TRY(etcd_.compact(10s * copy_s));
  supervisor_.excuse_member(true);
  Result<> copied = etcd_.defragment(10s * copy_s);
  supervisor_.excuse_member(false);
  return copied;
}

}  // namespace microtome::cluster
