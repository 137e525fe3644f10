#include "cluster/etcd/local_member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <sstream>

#include "base/json_file.h"
#include "base/runtime.h"
#include "cluster/etcd/reserve.h"
#include "cluster/process.h"

namespace microtome::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSeatFile = "seat.json";
constexpr const char* kReserveFile = "catalog.reserve";
constexpr std::uintmax_t kMaxLogBytes = 8 * kMiB;
constexpr Duration kSteadyAfter = 10s;
constexpr Duration kVersionTimeout = 10s;

Address address_of(const std::string& text) { return Address::parse(text).value_or(Address{}); }

using Version = std::array<int, 3>;

constexpr Version kOldestEtcd{3, 4, 16};  // No older one has been tested.
constexpr Version kRenamedFlags{3, 6,
                                0};  // It renamed the experimental flags, and 3.7 refuses the old names.

Result<Version> supported_version(const Path& etcd) {
  const Fd memory(::memfd_create("etcd-version", MFD_CLOEXEC));  // The node's file system may be full.
  const Path output = fmt::format("/proc/self/fd/{}", memory.get());
  const auto pid = launch({etcd, {"--version"}, output, {}, true});
  if (pid && !wait_until([&] { return has_ended(*pid); }, kVersionTimeout)) {
    ::kill(*pid, SIGKILL);
    ::waitpid(*pid, nullptr, 0);
  }
  const std::string text = read_file(output).value_or("");
  constexpr std::string_view kLabel = "etcd Version: ";
  const std::size_t label = text.find(kLabel);
  std::istringstream numbers(label == std::string::npos ? "" : text.substr(label + kLabel.size()));
  Version version{};
  char dot = 0;
  if (!(numbers >> version[0] >> dot >> version[1] >> dot >> version[2]))
    return fail(Code::internal, "`{} --version` gave no version", etcd.string());
  if (version >= kOldestEtcd) return version;
  return fail(Code::invalid,
              "{} is etcd {}, and {} or later is needed; unset MICROTOME_ETCD to use the bundled one",
              etcd.string(), fmt::join(version, "."), fmt::join(kOldestEtcd, "."));
}

// Moves a member's folder out of the way, if there is one. It replaces the last such folder.
Result<> set_aside(const Path& folder) {
  std::error_code error;
  if (fs::symlink_status(folder, error).type() == fs::file_type::not_found) return {};
  const Path old = folder.string() + ".old";
  fs::remove_all(old, error);
  if (error) return fail(Code::internal, "cannot remove {}: {}", old.string(), error.message());
  fs::rename(folder, old, error);
  if (error) return fail(Code::internal, "cannot set {} aside: {}", folder.string(), error.message());
  return sync_folder(folder.parent_path());
}

}  // namespace

Result<Path> find_etcd() {
  const char* given = std::getenv("MICROTOME_ETCD");
  Path etcd = given != nullptr && *given != '\0'
                  ? fs::absolute(given)
                  : MT_TRY(own_program()).parent_path().parent_path() / "libexec/etcd";
  if (::access(etcd.c_str(), X_OK) != 0) {
    return fail(Code::internal, "there is no etcd program at {}; set MICROTOME_ETCD to its path",
                etcd.string());
  }
  return etcd;
}

Result<> check_etcd_version(const Path& etcd) {
  const auto version = supported_version(etcd);
  if (!version && version.error().code == Code::invalid) return std::unexpected(version.error());
  return {};
}

LocalMember::LocalMember(Path node_dir, const NodeConfig& config, Path etcd)
    : dir_(std::move(node_dir)), config_(config), etcd_(std::move(etcd)) {
  // The last run's etcd has been sent SIGKILL, but may not have ended yet.
  std::ignore = end_holders({dir_ / kEtcdLock}, SIGKILL, 0s);
  std::error_code error;
  if (!fs::exists(folder(), error)) return;
  auto seat = load_json<Seat>(folder() / kSeatFile);
  if (!seat) {
    give_up_seat(seat.error().message);
  } else if (seat->cluster_id != config.cluster_id || seat->address != config.address) {
    give_up_seat("its folder is another node's");
  } else if (seat->has_log && !log_exists()) {
    give_up_seat("its log is missing");
  } else {
    seat_ = *std::move(seat);
  }
}

std::string LocalMember::endpoint() const {
  Address own = address_of(config_.address);
  if (Address{config_.listen_ip}.is_wildcard()) own.host = "127.0.0.1";
  return own.text(Service::catalog);
}

Result<> LocalMember::take_seat(Seat seat) {
  if (seat_) give_up_seat("it has been given a new seat");
  MT_TRY(set_aside(folder()));
  MT_TRY(make_private_folder(folder()));
  MT_TRY(save_json(folder() / kSeatFile, seat));
  spdlog::info("catalog: took a seat as a {}", seat.member_id == 0 ? "founder" : "learner");
  joining_ = seat.member_id != 0;
  seat_ = std::move(seat);
  return {};
}

void LocalMember::give_up_seat(const std::string& reason) {
  spdlog::warn("catalog: set the member aside, because {}", reason);
  end_process(SIGKILL);
  seat_.reset();
  joining_ = false;
  quick_ends_ = 0;
  std::error_code error;
  fs::remove(dir_ / kReserveFile, error);
  if (const auto moved = set_aside(folder()); !moved) spdlog::error("catalog: {}", moved.error().message);
}

void LocalMember::witness(const Seat& peer) {
  if (seat_) seat_->witness(peer);
}

Result<> LocalMember::save() { return seat_ ? save_json(folder() / kSeatFile, *seat_) : Result<>(); }

Result<> LocalMember::beat() {
  if (!seat_) return {};
  Seat next = *seat_;
  if (!skipped_) next.skip(Runtime::real().random());
  ++next.mark.beat;
  next.has_log |= log_exists();
  MT_TRY(save_json(folder() / kSeatFile, next));
  seat_ = std::move(next);
  skipped_ = true;
  return {};
}

bool LocalMember::log_exists() const {
  std::error_code error;
  const bool empty = fs::is_empty(folder() / "member/wal", error);
  return error ? error != std::errc::no_such_file_or_directory : !empty;
}

std::vector<std::string> LocalMember::etcd_arguments(const Seat& seat, bool experimental_flags) const {
  const Address own = address_of(config_.address);
  Address listen{config_.listen_ip, own.port};
  if (listen.is_wildcard())
    listen.host = "0.0.0.0";  // etcd then listens in each family that the machine has.
  std::vector<std::string> peers;
  peers.reserve(seat.first_peers.size());
  for (const std::string& peer : seat.first_peers) {
    peers.push_back(peer + "=" + address_of(peer).url(Service::catalog_peer));
  }
  std::vector<std::string> arguments{
      "--name=" + config_.address, "--data-dir=" + folder().string(),
      "--listen-client-urls=" + listen.url(Service::catalog),
      "--listen-peer-urls=" + listen.url(Service::catalog_peer),
      "--advertise-client-urls=" + own.url(Service::catalog),
      "--initial-advertise-peer-urls=" + own.url(Service::catalog_peer),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-token={}-{}", seat.cluster_id, seat.mark.generation),
      fmt::format("--initial-cluster-state={}", seat.member_id == 0 ? "new" : "existing"),
      "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote=true",
      "--strict-reconfig-check=false",  // It delays each change by 5 s. The reconciler makes the same check.
      "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
      fmt::format("--snapshot-count={}", kEntriesPerSnapshot),
      "--max-wals=1",                      // See Eraser. Those that the last snapshot needs always stay.
      "--quota-backend-bytes=8589934592",  // Past its quota etcd takes no writes until space is freed.
      "--logger=zap", "--log-outputs=stderr", "--log-level=warn",
      fmt::format("--peer-cert-allowed-cn={}",
                  access::kNodeName),  // etcd also checks the peers that it calls.
      // A node's certificate is enough; reverse DNS often does not match.
      fmt::format("--{}peer-skip-client-san-verification=true", experimental_flags ? "experimental-" : "")};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth=true");
    arguments.push_back(prefix + "trusted-ca-file=" + (dir_ / kCaFile).string());
    arguments.push_back(prefix + "cert-file=" + (dir_ / kCertFile).string());
    arguments.push_back(prefix + "key-file=" + (dir_ / kKeyFile).string());
  }
  return arguments;
}

Result<> LocalMember::start() {
  if (!seat_ || running()) return {};
  if (seat_->has_log && !log_exists()) {
    give_up_seat("its log is missing");
    return {};
  }
  const auto pid = [&]() -> Result<pid_t> {
    const Version version = MT_TRY(supported_version(etcd_));
    return launch(
        {etcd_, etcd_arguments(*seat_, version < kRenamedFlags), dir_ / "etcd.log", dir_ / kEtcdLock, true});
  }();
  if (!pid) ++quick_ends_;
  pid_ = MT_TRY(pid);
  disputed_ = false;
  started_ = Clock::now();
  spdlog::info("catalog: started etcd as process {}", pid_);
  return {};
}

void LocalMember::supervise() {
  if (seat_) tend_reserve(dir_ / kReserveFile);
  if (!running()) return;
  if (!joining_ && Clock::now() - started_ > kSteadyAfter) quick_ends_ = 0;
  if (has_ended(pid_)) {
    pid_ = 0;
    run_ = 0;
    ++quick_ends_;
    spdlog::warn("catalog: etcd ended by itself; see etcd.log");
  }
  std::error_code error;
  if (const Path log = dir_ / "etcd.log"; fs::file_size(log, error) > kMaxLogBytes && !error) {
    fs::copy_file(log, dir_ / "etcd.1.log", fs::copy_options::overwrite_existing, error);
    fs::resize_file(log, 0, error);
  }
}

void LocalMember::note_status(const Result<catalog::EtcdStatus>& status) {
  ready_pid_ = status ? pid_ : 0;
  if (status) alarms_ = status->alarms;
  if (status) joining_ = false;
}

void LocalMember::note_accord(Accord accord) {
  if (!running() || accord == Accord::unknown) return;
  if (accord == Accord::outvoted) return give_up_seat("it holds something else than the other members");
  if (run_ != 0) return;  // One that differs later may itself be the wrong one.
  disputed_ = accord == Accord::disputed;
  if (!disputed_) run_ = Runtime::real().random() | 1;
}

// On SIGTERM a leader hands over, which spares the others an election.
void LocalMember::stop() { end_process(SIGTERM); }

void LocalMember::end_process(int signal) {
  if (!running()) return;
  run_ = 0;
  ::kill(pid_, signal);
  if (!wait_until([this] { return has_ended(pid_); }, 300ms)) {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }
  pid_ = 0;
}

}  // namespace microtome::cluster
