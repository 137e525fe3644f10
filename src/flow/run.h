// All that Gather knows of one job.
#pragma once

#include "flow/gather.h"

namespace microtome::flow {

struct Gather::Run {
  std::unique_ptr<Job> job;
  std::optional<Result<>> outcome;
  Time asked_at;
  Time begun_at;
  bool listed = false;
  bool begun = false;
  std::optional<std::uint64_t> screened_at;  // In departures of nodes.
  std::vector<ExtentId> extents;
  std::size_t released = 0;   // Extents before this have been through the window.
  std::size_t remaining = 0;  // Not merged.
  std::size_t in_flight = 0;
  boost::unordered_flat_map<NodeId, Lane> lanes;  // Only nodes that are up have tokens.
  std::vector<Token> again;                       // To be routed again.
  std::vector<Token> stuck;                       // With no holder to ask.
  std::size_t troubled = 0;                       // Tokens that have been stuck, and are not yet merged.
  Duration stuck_for{};
  Duration stalled_for{};
  Tail tail;

  void fail(const Error& error) {
    if (!outcome) outcome = std::unexpected(error);
  }
  // A job that cannot be whole asks for nothing more. Its tiles would only fill memory and the link.
  [[nodiscard]] bool held() const { return !stuck.empty() && !job->salvages; }
  void wake() {
    again.insert(again.end(), stuck.begin(), stuck.end());
    stuck.clear();
  }
  [[nodiscard]] Lane* lane(NodeId node) {
    const auto found = lanes.find(node);
    return found == lanes.end() ? nullptr : &found->second;
  }
  [[nodiscard]] Holders holders(const Token& token) const { return job->route({&token.extent, 1}).front(); }
  [[nodiscard]] Lane& twin_lane(const Token& token) { return *lane(holders(token)[1 - token.side]); }
  [[nodiscard]] std::uint64_t key(ExtentId extent) const { return job->order.nonce + extent; }
};

}  // namespace microtome::flow
