#include "client/survey.h"

#include <set>

#include "ops/lacks.h"

namespace microtome::client {
namespace {

constexpr Duration kCallTimeout = 3s;
constexpr std::size_t kMostDoubted = 16;  // A sample, since what is found will be read again in its turn.

template <class T>
bool is_ready(const std::future<T>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

}  // namespace

Survey::Survey(const ReadHost& host, ops::Version version, flow::Deadline deadline,
               std::span<const ExtentId> extents)
    : host_(host), version_(std::move(version)), deadline_(deadline) {
  std::map<NodeId, std::vector<ExtentId>> shares;
  for (const ExtentId extent : extents) {
    for (const NodeId node : version_->placement->holders(extent)) shares[node].push_back(extent);
  }
  std::vector<wire::Peer> peers;
  host_.engine.loop().run([&] {
    for (const auto& [node, share] : shares) peers.push_back(host_.engine.peer(node));
  });
  for (const wire::Peer& peer : peers) ask(peer, shares[peer.id]);
}

void Survey::ask(const wire::Peer& peer, std::span<const ExtentId> share) {
  // A gateway's new connection takes only short frames until one has brought a good token.
  for (std::size_t count = 1; !share.empty(); count = ops::AskLacks::kMostExtents) {
    const auto most = share.first(std::min(share.size(), count));
    const auto end = std::ranges::upper_bound(most, std::uint64_t{most.front()} + ops::AskLacks::kMostSpan);
    const ops::AskLacks request{version_->record.claim(), version_->record.nonce, {most.begin(), end}};
    share = share.subspan(request.extents.size());
    std::promise<Result<wire::Message>> promise;
    holders_[peer.id].replies.push_back(promise.get_future());
    host_.rpc.call_async(peer, ops::AskLacks::kMethod, {request.to_fields()}, kCallTimeout,
                         [promise = std::move(promise)](Result<wire::Message> reply) mutable {
                           promise.set_value(std::move(reply));
                         });
  }
}

Survey::~Survey() {
  if (!fetched_.valid()) return;
  host_.engine.loop().post(
      [&engine = host_.engine, job = job_] { engine.cancel(job, {Code::superseded, "cancelled"}); });
}

std::optional<Result<>> Survey::poll() {
  if (is_ready(fetched_)) return fetched_.get();
  if (fetched_.valid()) return std::nullopt;
  read_replies();
  choose_doubted();
  if (!doubted_.empty()) start_fetch();
  const auto awaited = [](const auto& entry) { return !entry.second.replies.empty(); };
  if (fetched_.valid() || std::ranges::any_of(holders_, awaited)) return std::nullopt;
  return Result<>();
}

// A node that refuses the call, as one of release 0.6 does, gives no hint.
void Survey::read_replies() {
  for (auto& [node, holder] : holders_) {
    for (; !holder.replies.empty() && is_ready(holder.replies.front()); holder.replies.pop_front()) {
      if (const auto lacked = wire::reply_to<ops::AskLacks>(wire::fields_of(holder.replies.front().get())))
        holder.lacks.insert(holder.lacks.end(), lacked->extents.begin(), lacked->extents.end());
    }
  }
  host_.engine.loop().run([this] {
    for (auto& [node, holder] : holders_) holder.out_of_reach = !host_.engine.in_reach(node);
  });
}

void Survey::choose_doubted() {
  std::set<ExtentId> unoffered;
  for (const auto& [node, holder] : holders_) {
    for (const ExtentId extent : holder.lacks) {
      const auto withholds = [&](NodeId id) {
        const Holder& other = holders_.at(id);
        return other.out_of_reach || std::ranges::binary_search(other.lacks, extent);
      };
      if (std::ranges::all_of(version_->placement->holders(extent), withholds)) unoffered.insert(extent);
    }
  }
  const std::size_t stride = (unoffered.size() / kMostDoubted) + 1;
  for (std::size_t index = 0; const ExtentId extent : unoffered) {
    if (index++ % stride == 0) doubted_.push_back(extent);
  }
}

void Survey::start_fetch() {
  std::promise<Result<>> promise;
  fetched_ = promise.get_future();
  auto job = std::make_unique<ops::FetchJob>(
      version_, doubted_, [](ExtentId, ByteView) { return Result<>(); },
      [promise = std::move(promise)](Result<> outcome) mutable { promise.set_value(std::move(outcome)); });
  job->deadline = {deadline_.asked_at, flow::Deadline::kEarlier};  // Its end is seen only at the next poll.
  job->order.background = false;  // It must not wait behind the read, here or at the nodes.
  job_ = host_.engine.loop().run([&] {
    if (host_.prepare) host_.prepare(*job);
    return host_.engine.run(std::move(job));
  });
}

}  // namespace microtome::client
