// A node's catalog member: its folder, its seat and its etcd process.
#pragma once

#include <sys/types.h>
#include <atomic>

#include <optional>

#include "catalog/etcd_admin.h"
#include "cluster/config.h"
#include "cluster/etcd/membership.h"

namespace microtome::cluster {

inline constexpr std::uint64_t kEntriesPerSnapshot = 1000;  // Of etcd's log.

// MICROTOME_ETCD, or else ../libexec/etcd from this program's folder.
Result<Path> find_etcd();
// Fails as `invalid` if it is too old. One that does not run at all passes, since a node can serve without
// it.
Result<> check_etcd_version(const Path& etcd);

// Not thread-safe.
class LocalMember {
 public:
  // Reads the seat, and sets the folder aside if it is another node's or incomplete. `config` must outlive
  // it.
  LocalMember(Path node_dir, const NodeConfig& config, Path etcd);

  [[nodiscard]] const std::optional<Seat>& seat() const { return seat_; }
  // Different for each process that is started, and 0 until that has agreed with a quorum. Any thread may
  // ask.
  [[nodiscard]] std::uint64_t run() const { return run_; }
  [[nodiscard]] bool running() const { return pid_ != 0; }
  [[nodiscard]] bool ready() const { return running() && ready_pid_ == pid_ && !disputed_; }
  [[nodiscard]] bool unborn() const { return seat_ && !seat_->has_log && !log_exists(); }
  // A new etcd takes its id from any peer, so one that lags can give it that of a removed member. It then
  // ends once, and at its next start knows no peer and waits for ever.
  [[nodiscard]] bool failing() const { return quick_ends_ >= (joining_ ? 1 : 2) || (running() && disputed_); }
  [[nodiscard]] std::set<std::string> alarms() const { return running() ? alarms_ : std::set<std::string>(); }
  [[nodiscard]] std::string endpoint() const;  // Of its etcd, from this machine.

  // With an empty folder. It fails if an earlier one cannot be set aside.
  Result<> take_seat(Seat seat);
  // Ends etcd and renames the folder to catalog.old, in place of the last such folder.
  void give_up_seat(const std::string& reason);

  // See Seat::witness.
  void witness(const Seat& peer);
  Result<> save();
  // Raises the incarnation, unless it cannot be saved.
  Result<> beat();

  // etcd is killed when the calling thread ends.
  Result<> start();
  // Notices that etcd has ended, bounds its log, and tends the reserve of space.
  void supervise();
  // Takes etcd's latest answer, or its failure to give one.
  void note_status(const Result<catalog::EtcdStatus>& status);
  // Takes the outcome of comparing the running process with the others.
  void note_accord(Accord accord);
  void stop();

 private:
  [[nodiscard]] Path folder() const { return dir_ / "catalog"; }
  [[nodiscard]] bool log_exists() const;
  [[nodiscard]] std::vector<std::string> etcd_arguments(const Seat& seat, bool experimental_flags) const;
  void end_process(int signal);

  const Path dir_;
  const NodeConfig& config_;
  const Path etcd_;
  std::optional<Seat> seat_;
  std::atomic<std::uint64_t> run_ = 0;
  pid_t pid_ = 0;
  pid_t ready_pid_ = 0;
  std::set<std::string> alarms_;
  Time started_;
  bool skipped_ = false;  // See Seat::skip.
  bool joining_ = false;  // It has been given a learner's seat, and etcd has yet to answer.
  int quick_ends_ = 0;
  bool disputed_ = false;
};

}  // namespace microtome::cluster
