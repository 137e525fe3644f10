#include "cluster/node.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <charconv>
#include <csignal>
#include <future>

#include "base/heap.h"
#include "base/parallel.h"
#include "base/priority.h"
#include "catalog/directory.h"
#include "catalog/etcd.h"
#include "cluster/admin.h"
#include "cluster/auditor.h"
#include "cluster/etcd/eraser.h"
#include "cluster/etcd/gated_kv.h"
#include "cluster/etcd/supervisor.h"
#include "cluster/joining/clone_guard.h"
#include "cluster/joining/deploy.h"
#include "cluster/joining/disk_lists.h"
#include "cluster/joining/enrolment.h"
#include "cluster/monitoring/folder_watch.h"
#include "cluster/monitoring/metrics_server.h"
#include "cluster/monitoring/node_log.h"
#include "cluster/name_gate.h"
#include "cluster/presentation_board.h"
#include "cluster/process.h"
#include "cluster/token_service.h"
#include "control/agent.h"
#include "control/members/cluster_view.h"
#include "node/load.h"
#include "node/planting.h"
#include "node/tile_service.h"
#include "node/transfer_service.h"
#include "store/mounts.h"
#include "wire/server.h"

namespace microtome::cluster {
namespace {

constexpr unsigned kStopSeconds = 20;
constexpr int kStartAgain = SIGUSR1;
constexpr Duration kLongestHandOver = 2s;  // A client whose other holder is away goes on asking.
constexpr Duration kClaimPeriod = 3s;
constexpr Duration kPortPatience = 3s;  // A killed process drops its lock a little before its sockets.

unsigned network_threads(const NodeConfig& config) {
  return config.threads != 0 ? config.threads : usable_cores();
}

// The limit on memory may be lower than when the node joined, or than whoever ran `join` had.
std::size_t cache_bytes(const NodeConfig& config) {
  const std::size_t usable = usable_memory_bytes();
  const std::size_t wanted = config.cache_mb ? *config.cache_mb * kMiB : usable / 4;
  if (wanted <= usable / 4 * 3) return wanted;
  spdlog::warn("a cache of {} MB is too large for the {} MB that this node may use, so it takes a quarter",
               wanted / kMiB, usable / kMiB);
  return usable / 4;
}

// A new scan takes one more node and disk for each so many bytes. With 0 even the smallest reaches them all,
// at five times the files. The tests set that, to fault wide scans cheaply. See journal/narrow-scans.md.
Result<std::uint64_t> spread_bytes() {
  const char* given = std::getenv("MICROTOME_SPREAD_MB");
  const std::string_view text = given != nullptr ? given : "8";
  std::uint32_t mb = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), mb);
  if (error != std::errc{} || end != text.end())
    return fail(Code::invalid, "MICROTOME_SPREAD_MB must be a whole number, not {}", dump(text));
  return mb * std::uint64_t{kMiB};
}

// Runs `start` on a thread of its own, from which all that it starts inherits the lower priority.
auto start_as_control(auto start) {
  return std::async(std::launch::async,
                    [&] {
                      ::pthread_setname_np(::pthread_self(), "mt-control");
                      lower_priority(Priority::control);
                      return start();
                    })
      .get();
}

// Brings a folder that was put back from a backup up to date with what its disks list.
void keep_disks(const Path& dir, const store::DiskList& list) {
  const auto save = [&]() -> Result<> {
    NodeConfig config = MT_TRY(NodeConfig::load(dir));
    if (config.disks_stamp_ms >= list.stamp_ms) return {};
    config.disks = list.paths;
    config.disks_stamp_ms = list.stamp_ms;
    return config.save(dir);
  };
  if (const auto saved = save(); !saved)
    spdlog::warn("cannot save the list of disks: {}", saved.error().message);
}

// Each part uses only those above it, and they are destroyed in the reverse order.
class Node {
 public:
  Node(const Path& dir, const NodeConfig& config, const Fd& lock, const Path& etcd,
       std::unique_ptr<wire::Rpc> rpc)
      : dir_(dir),
        config_(config),
        watch_(lock),
        rpc_(std::move(rpc)),
        http_({config.ca_pem, config.identity.cert_pem, config.identity.key_pem}),
        book_(dir / "tokens.json", config.token_key, config.grants),
        supervisor_(dir, config, etcd, *rpc_, http_),
        tokens_(
            book_, config, supervisor_, *rpc_, [this] { return agent_->roster(); },
            [this] { return agent_->unix_ms(); }, [this] { return agent_->format_level(); }),
        kv_([this] { return supervisor_.check_catalog(); },
            catalog::make_etcd_kv(
                http_, [this] { return supervisor_.endpoints(); },
                [this](const std::string& endpoint, Duration timeout) {
                  return supervisor_.may_answer(endpoint, timeout);
                })),
        enrolment_(dir, kv_, *rpc_,
                   {[this] { return agent_->members(); }, [this] { return supervisor_.hubs(); },
                    [this] { return agent_->founded(); }}),
        guard_(config, *rpc_),
        disk_lists_(*rpc_, config.id, {config.disks_stamp_ms, config.disks}),
        turn_(config.id) {}
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  ~Node() {
    http_.cancel();
    if (directory_) directory_->close();  // The server waits for its handlers, and some of those call it.
    if (auditor_) auditor_->cancel();
    if (server_) server_->stop();
    if (auditor_) auditor_->stop();
    disk_lists_.stop();
    tokens_.stop();
    supervisor_.stop();
  }

  // `rumour` is the latest list of this node's disks that others have told, and must outlive the node.
  Result<> start(store::DiskList& rumour) {
    const Address address = MT_TRY(Address::parse(config_.address));
    std::set<std::string> judges = supervisor_.hubs();
    judges.insert(config_.address);
    std::ignore = MT_TRY(guard_.claim(judges));
    std::vector<Path> disks;
    disks.reserve(config_.disks.size());
    for (const std::string& disk : config_.disks) disks.push_back(dir_ / disk);
    // A local cluster's disks are inside its folder, and a copy of that must not use the original's.
    const auto stamp_ms = config_.local ? std::nullopt : std::optional(config_.disks_stamp_ms);
    if (stamp_ms) {
      const store::DiskList told = disk_lists_.tell(supervisor_.hubs());
      if (told.stamp_ms > rumour.stamp_ms) rumour = told;
    }
    store_ = MT_TRY(store::Store::open({.cluster_id = config_.cluster_id,
                                        .node = config_.id,
                                        .disks = disks,
                                        .throttle = config_.throttle,
                                        .mounts_file = dir_ / store::kMountsFile,
                                        .disks_stamp_ms = stamp_ms,
                                        .keep_list = std::bind_front(keep_disks, dir_),
                                        .rumoured_disks = {rumour.paths.begin(), rumour.paths.end()}}));
    if (const auto kept = book_.keep_on(*store_); !kept) spdlog::error("{}", kept.error().message);
    enrolment_.keep_on(*store_);
    tokens_.catch_up();
    MT_TRY(bind({config_.listen_ip, address.port}));
    MT_TRY(install_services());
    MT_TRY(check_formats());
    health_.emplace(config_, *store_, *rpc_,
                    Health::Roles{[this] { return agent_->is_controller(); },
                                  [this] { return supervisor_.hubs().contains(config_.address); }});
    auto metrics = start_as_control(
        [&] { return MetricsServer::start({config_.metrics_ip, address.port}, dir_, book_, *health_); });
    if (!metrics) spdlog::error("{}", metrics.error().message);  // Scans are served all the same.
    metrics_ = std::move(metrics).value_or(nullptr);

    supervisor_.set_agent(*agent_);
    gate_.emplace(*agent_);
    server_->start();
    start_as_control([&] {
      supervisor_.start();
      tokens_.start();
      auditor_->start();
      agent_->start();
      eraser_.emplace(dir_, *agent_, supervisor_, http_, *rpc_).start();
      if (!stamp_ms) return;
      disk_lists_.start([this] { return keepers_of(config_.id, agent_->roster(), supervisor_.hubs()); },
                        [this, &rumour](const store::DiskList& told) { heed(told, rumour); });
    });
    return {};
  }

  // Hands this node's viewers and any leadership over to other nodes, while it still answers.
  void leave() {
    const Time deadline = Clock::now() + kLongestHandOver;
    server_->announce_leaving();
    supervisor_.leave();
    agent_->leave();
    server_->await_last_ask(deadline);
  }

  [[nodiscard]] Result<> check_formats() const { return agent_->check_formats(); }

  // Asks one of the members' nodes, and another next time if that one is silent.
  Result<> renew_claim() {
    const std::set<std::string> hubs = supervisor_.hubs();
    const auto hub = std::next(hubs.begin(), static_cast<std::ptrdiff_t>(turn_ % hubs.size()));
    if (!MT_TRY(guard_.claim({*hub})) || (*hub == config_.address && hubs.size() > 1)) ++turn_;
    return {};
  }

 private:
  // The disks are chosen only at the start.
  void heed(const store::DiskList& told, store::DiskList& rumour) {
    if (told.stamp_ms <= rumour.stamp_ms) return;
    rumour = told;
    const auto disks = store_->status();
    const auto in_use = [&](const Path& path) {
      return std::ranges::count(disks, path, &store::DiskStatus::path) > 0;
    };
    if (std::ranges::all_of(told.paths, in_use)) return;
    spdlog::warn("starting again, since another node knows of later disks: {}", dump(told.paths));
    ::kill(::getpid(), kStartAgain);
  }

  Result<> bind(const Address& listen) {
    const wire::ServerOptions options{
        .id = config_.id,
        .listen = listen.text(),
        .credentials = config_.credentials(),
        .threads = network_threads(config_),
        .authenticate = [this](const std::string& token) { return book_.authenticate(token); },
        .stalled = [this] { return watch_.hung(); }};
    Result<std::unique_ptr<wire::Server>> server;
    wait_until([&] { return (server = wire::Server::bind(options)).has_value(); }, kPortPatience, 50ms);
    server_ = MT_TRY(std::move(server));
    return {};
  }

  Result<> install_services() {
    supervisor_.install(*server_);
    Eraser::install(*server_, dir_);
    tokens_.install(*server_);
    presentations_.install(*server_, config_.token_key);
    enrolment_.install(*server_);
    disk_lists_.install(*server_, *store_);
    guard_.install(*server_, [this] { return agent_->roster(); });
    install_admin_methods(*server_, *store_);
    if (store::has_computed_disks(config_.cluster_id)) {
      spdlog::warn("this is a test cluster, whose disks compute phantoms and claim room that they lack");
      node::install_planting(*server_, *store_, config_.id);
    }
    auditor_.emplace(
        dir_ / "audit",
        audit::Service::Site{config_.id, config_.address, log_files(dir_ / "node.log"),
                             catalog::keyed_hash(config_.token_key, "audit trail"),
                             [this] { return supervisor_.hubs(); }, [this] { return agent_->roster(); }},
        *rpc_, *server_);
    directory_ = catalog::Directory::make(*rpc_, {config_.address});
    const std::size_t cache = cache_bytes(config_);
    spdlog::info("using a cache of {} MB and {} network threads", cache / kMiB, network_threads(config_));
    tiles_ = MT_TRY(
        node::TileService::install(*server_, *store_, cache, config_.token_key,
                                   {config_.id, config_.credentials(), [this] { return agent_->roster(); }},
                                   [this](const auto&... ask) { return gate_->check(ask...); }));
    transfers_ = MT_TRY(
        node::TransferService::install(*server_, *store_, config_.id, config_.credentials(), *directory_));
    control::AgentOptions options{config_.id, config_.address, config_.rack, config_.cluster_id,
                                  dir_,       config_.known};
    options.has_catalog = supervisor_.has_seat();
    options.catalog_run = [this] { return supervisor_.run(); };
    options.catalog_members = [this] { return supervisor_.hubs().size(); };
    options.catalog_replaced_at = [this] { return supervisor_.replaced_at(); };
    options.stalled = [this] { return watch_.hung(); };
    options.log_error = log_error;
    options.token_prefixes = [this] { return book_.prefixes(); };
    options.take_viewed = node::take_viewed;
    options.voters = [this] { return supervisor_.voters(); };
    if (config_.local) options.local = {{"pid", ::getpid()}, {"dir", dir_.string()}};
    options.local["release"] = MICROTOME_VERSION;
    options.pass_key = config_.token_key;
    options.spread_bytes = MT_TRY(spread_bytes());
    agent_ = MT_TRY(control::Agent::install(*server_, *store_, kv_, *rpc_, std::move(options)));
    return {};
  }

  const Path dir_;
  const NodeConfig& config_;
  FolderWatch watch_;
  std::unique_ptr<wire::Rpc> rpc_;
  catalog::EtcdHttp http_;
  access::TokenBook book_;
  EtcdSupervisor supervisor_;
  TokenService tokens_;
  PresentationBoard presentations_;
  GatedKv kv_;
  Enrolment enrolment_;
  CloneGuard guard_;
  DiskLists disk_lists_;
  std::size_t turn_;
  std::unique_ptr<store::Store> store_;
  std::unique_ptr<wire::Server> server_;
  std::unique_ptr<catalog::Directory> directory_;
  std::unique_ptr<node::TileService> tiles_;
  std::unique_ptr<node::TransferService> transfers_;
  std::unique_ptr<control::Agent> agent_;
  std::optional<Auditor> auditor_;
  std::optional<NameGate> gate_;
  std::optional<Eraser> eraser_;
  std::optional<Health> health_;
  std::unique_ptr<MetricsServer> metrics_;
};

// etcd reads them from files.
Result<> write_certificates(const Path& dir, const NodeConfig& config) {
  for (const auto& [name, pem] :
       {std::pair(kCaFile, config.ca_pem), std::pair(kCertFile, config.identity.cert_pem),
        std::pair(kKeyFile, config.identity.key_pem)}) {
    if (read_file(dir / name).value_or("") != pem) MT_TRY(write_file_durably(dir / name, pem));
  }
  return {};
}

// Without its lock file nobody could find this process, and a second could start in the same place.
bool still_in_place(const Fd& lock, const Path& path) {
  struct stat held{};
  struct stat named{};
  if (::stat(path.c_str(), &named) != 0) return errno != ENOENT && errno != ENOTDIR;
  return ::fstat(lock.get(), &held) != 0 || (held.st_dev == named.st_dev && held.st_ino == named.st_ino);
}

// Returns whether to start again.
Result<bool> serve_once(const Path& dir, const NodeConfig& config, const Fd& lock, store::DiskList& rumour) {
  sigset_t stops;
  ::sigemptyset(&stops);
  ::sigaddset(&stops, SIGTERM);
  ::sigaddset(&stops, SIGINT);
  ::sigaddset(&stops, kStartAgain);
  ::pthread_sigmask(SIG_BLOCK, &stops, nullptr);

  separate_arenas();
  limit_arena_slack();

  const Path etcd = MT_TRY(find_etcd());
  if (!config.local) MT_TRY(check_etcd_version(etcd));  // `up` has checked once for all its nodes.
  MT_TRY(write_certificates(dir, config));
  Node node(dir, config, lock, etcd,
            MT_TRY(start_as_control([&] { return wire::Rpc::start(config.credentials()); })));
  MT_TRY(node.start(rumour));
  spdlog::info("node {} serves on {} as process {}", config.id, config.address, ::getpid());
  const timespec period{.tv_sec = 1};
  Time claim_at = Clock::now() + kClaimPeriod;
  int signal = 0;
  for (Time tidy_at; (signal = ::sigtimedwait(&stops, nullptr, &period)) < 0;) {
    if (const Time now = Clock::now(); now >= tidy_at) tidy_at = now + tidy_heap();
    if (!still_in_place(lock, dir / kNodeLock)) return fail(Code::internal, "{} was removed", dir.string());
    MT_TRY(node.check_formats());
    if (Clock::now() < claim_at) continue;
    MT_TRY(node.renew_claim());
    claim_at = Clock::now() + kClaimPeriod;
  }
  spdlog::info("stopping");
  ::alarm(kStopSeconds);  // A disk that hangs would keep the process. A node may be killed at any moment.
  node.leave();
  return signal == kStartAgain;
}

Result<> serve(const Path& dir, const NodeConfig& config, const Fd& lock) {
  for (store::DiskList rumour; MT_TRY(serve_once(dir, config, lock, rumour));) ::alarm(0);
  return {};
}

}  // namespace

Result<> run_node(const Path& dir) {
  ::umask(S_IRWXG | S_IRWXO);
  const Path folder = std::filesystem::absolute(dir);
  NodeConfig config = MT_TRY(NodeConfig::load(dir));
  const Fd lock = MT_TRY(take_lock(folder / kNodeLock));
  log_to(folder / "node.log");
  // Before any disk is opened. A node that has lost its folder learns it from its disks or the other nodes.
  Result<> outcome = control::check_readable(control::SharedView(folder, {}).get()->settings.formats);
  if (outcome) outcome = confirm_id(config);
  if (outcome) outcome = config.save(folder);  // In this release's format.
  if (outcome) outcome = serve(folder, config, lock);
  if (!outcome) spdlog::error("{}", outcome.error().message);
  return outcome;
}

}  // namespace microtome::cluster
