// Finds out, ahead of their turn, whether some extents can be read. Running nodes can be the holders of lost
// extents, so each is asked what it lacks. That is only a hint: a fetch of what no holder offers decides.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "client/read_host.h"

namespace microtome::client {

// One thread uses it, and never waits for a node.
class Survey {
 public:
  // The extents from which the read would make a lost one again. None if it cannot.
  using Sources = std::function<std::vector<ExtentId>(ExtentId)>;

  // The extents rise.
  Survey(const ReadHost& host, ops::Version version, flow::Deadline deadline,
         std::span<const ExtentId> extents, Sources sources);
  Survey(const Survey&) = delete;
  Survey& operator=(const Survey&) = delete;
  ~Survey();

  // Nothing until it has ended. An error is that of the fetch of `doubted`.
  std::optional<Result<>> poll();
  [[nodiscard]] const ops::Version& version() const { return version_; }
  [[nodiscard]] const std::vector<ExtentId>& doubted() const { return doubted_; }

 private:
  struct Holder {
    std::deque<std::future<Result<wire::Message>>> replies;  // Those not yet read.
    std::set<ExtentId> lacks;
    bool out_of_reach = false;
  };
  struct Fetch {
    flow::JobId job = 0;
    std::future<Result<>> outcome;
  };

  void ask_holders(std::span<const ExtentId> extents);
  void ask(const wire::Peer& peer, std::span<const ExtentId> share);
  void read_replies();
  [[nodiscard]] std::set<ExtentId> unoffered() const;
  void pursue(const std::set<ExtentId>& unoffered);
  void start_fetch(const std::vector<ExtentId>& extents);

  const ReadHost& host_;
  const ops::Version version_;
  const flow::Deadline deadline_;
  const Sources sources_;
  std::map<NodeId, Holder> holders_;
  std::set<ExtentId> pursued_;              // Those whose sources have been asked for.
  std::map<ExtentId, ExtentId> needed_by_;  // For each such source.
  std::vector<ExtentId> doubted_;
  std::deque<Fetch> fetches_;  // The read is lost if all of them fail.
};

}  // namespace microtome::client
