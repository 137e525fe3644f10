#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/admin.h"
#include "cli/seeds.h"
#include "cluster/joining/deploy.h"
#include "store/file_system.h"
#include "store/store.h"

namespace microtome::cli {
namespace {

Result<> give_node(const Path& dir, const cluster::NodeConfig& node, uid_t user, gid_t group) {
  // An operator may name a disk by a link. The user can replace the others with links, so those are not
  // followed.
  std::vector<Path> folders{dir};
  for (const std::string& disk : node.disks) folders.push_back(std::filesystem::canonical(disk));
  std::vector<Path> made{dir / cluster::kNodeFile, dir / store::kMountsFile};
  made.insert(made.end(), folders.begin(), folders.end());
  for (const Path& path : made) {
    if (::lchown(path.c_str(), user, group) != 0 && errno != ENOENT)
      return fail_errno(Code::internal, fmt::format("cannot give {} to user {}", path.string(), user));
  }
  for (const std::string& disk : node.disks) MT_TRY(store::give_files(disk, node.cluster_id, user, group));
  for (const Path& folder : folders) {
    const Fd handle(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!handle || ::syncfs(handle.get()) != 0) return fail_errno(Code::internal, folder.string());
  }
  return {};
}

Result<> join(const cluster::JoinOptions& options, const std::string& user, std::uint32_t wait_s,
              const Globals& globals) {
  passwd entry{};
  passwd* owner = nullptr;
  std::array<char, 16384> strings{};
  if (!user.empty()) {
    ::getpwnam_r(user.c_str(), &entry, strings.data(), strings.size(), &owner);
    if (owner == nullptr) return fail(Code::invalid, "there is no user {:?}", user);
    if (::geteuid() != 0 && ::geteuid() != owner->pw_uid) return fail(Code::invalid, "--user needs root");
  }
  for (const std::string& disk : options.disks) {
    if (std::error_code error; std::filesystem::exists(Path(disk) / "label", error)) continue;
    const auto mount = store::FileSystem::real()->mount_of(std::filesystem::absolute(disk));
    if (const auto mounted = mount ? store::check_mounted(*mount) : Result<>(); !mounted)
      return fail(Code::invalid, "{}: {}", disk, mounted.error().message);
  }
  // The node's user must be able to pass through the folders that root makes above its own.
  if (::geteuid() == 0) ::umask(::umask(0) & ~(S_IXGRP | S_IXOTH));
  const cluster::NodeConfig node = MT_TRY(cluster::join_cluster(options, waiting_for(wait_s)));
  struct stat folder{};
  if (owner != nullptr) {
    MT_TRY(give_node(options.dir, node, owner->pw_uid, owner->pw_gid));
  } else if (::geteuid() == 0 && ::stat(options.dir.c_str(), &folder) == 0 && folder.st_uid != 0) {
    MT_TRY(give_node(options.dir, node, folder.st_uid, folder.st_gid));
  }
  std::string text = fmt::format("This is node {}. Start its service, or run: microtome node --dir {}",
                                 node.id, options.dir);
  if (node.id < node.founders.size()) {
    text += fmt::format(
        "\nIf the cluster is new, then run this on one of its first machines: microtome catalog found --dir "
        "{}",
        options.dir);
  }
  globals.print({{"id", node.id}, {"address", node.address}, {"dir", options.dir}}, text);
  return {};
}

Action declare(CLI::App& app) {
  auto wait_s = std::make_shared<std::uint32_t>(kWaitS);
  auto user = std::make_shared<std::string>();
  auto options = std::make_shared<cluster::JoinOptions>();
  app.add_option("JOIN_FILE", options->join_file, "The join.json that `init` made")->required();
  app.add_option("--dir", options->dir, "The node's folder, for its settings, logs and catalog member")
      ->required();
  app.add_option("--address", options->address, "HOST[:PORT] at which others reach this node")->required();
  app.add_option("--disk", options->disks, "A folder on each of its disks")->required();
  app.add_option("--user", *user,
                 "For root: give the node's folder and disks to the user that will run it; by default the "
                 "folder's owner");
  add_seeds(app, options->seeds, "Another node, if the first three have gone or moved");
  app.add_option("--rack", options->rack, "A number from 1; replicas go to different racks. 0 clears it");
  app.add_option("--cache-mb", options->cache_mb, "The extent cache; by default a quarter of the memory");
  app.add_option("--threads", options->threads, "Network threads; by default one for each core")
      ->check(CLI::Range(0, 1024));
  app.add_option("--listen", options->listen_ip, "The IP to listen on, if it is not the address's");
  app.add_option("--metrics-listen", options->metrics_ip, "The IP to serve metrics on; by default loopback");
  app.add_option("--disk-mb-per-s", options->throttle.mb_per_s, "For tests: each disk's bandwidth");
  app.add_option("--disk-latency-ms", options->throttle.latency_ms,
                 "For tests: added to each disk operation");
  app.option_defaults()->always_capture_default();
  app.add_option("--replace-after-s", options->replace_after_s,
                 "Silence after which a catalog member is replaced; by default 120");
  app.add_option("--wait-s", *wait_s, "How long to wait for the cluster to be founded");
  return [options, user, wait_s](const Globals& globals) { return join(*options, *user, *wait_s, globals); };
}

const Command kJoin("join", "Make this machine a node of a cluster", declare);

}  // namespace
}  // namespace microtome::cli
