// Finds out, ahead of their turn, whether some extents can be read. Running nodes can be the holders of lost
// extents, so each is asked what it lacks. That is only a hint: a fetch of what no holder offers decides.
#pragma once

#include <deque>
#include <map>

#include "client/read_host.h"

namespace microtome::client {

// One thread uses it, and never waits for a node.
class Survey {
 public:
  // The extents rise.
  Survey(const ReadHost& host, ops::Version version, flow::Deadline deadline,
         std::span<const ExtentId> extents);
  Survey(const Survey&) = delete;
  Survey& operator=(const Survey&) = delete;
  ~Survey();

  // Nothing until it has ended. An error is that of the fetch of `doubted`.
  std::optional<Result<>> poll();
  [[nodiscard]] const ops::Version& version() const { return version_; }
  [[nodiscard]] const std::vector<ExtentId>& doubted() const { return doubted_; }

 private:
  struct Holder {
    std::deque<std::future<Result<wire::Message>>> replies;  // Those not yet read, by rising extents.
    std::vector<ExtentId> lacks;
    bool out_of_reach = false;
  };

  void ask(const wire::Peer& peer, std::span<const ExtentId> share);
  void read_replies();
  void choose_doubted();
  void start_fetch();

  const ReadHost& host_;
  const ops::Version version_;
  const flow::Deadline deadline_;
  std::map<NodeId, Holder> holders_;
  std::vector<ExtentId> doubted_;
  flow::JobId job_ = 0;
  std::future<Result<>> fetched_;
};

}  // namespace microtome::client
