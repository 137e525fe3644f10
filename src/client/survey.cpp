#include "client/survey.h"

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
               std::span<const ExtentId> extents, Sources sources)
    : host_(host), version_(std::move(version)), deadline_(deadline), sources_(std::move(sources)) {
  ask_holders(extents);
}

void Survey::ask_holders(std::span<const ExtentId> extents) {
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
  for (const Fetch& fetch : fetches_) {
    if (!fetch.outcome.valid()) continue;
    host_.engine.loop().post(
        [&engine = host_.engine, job = fetch.job] { engine.cancel(job, {Code::superseded, "cancelled"}); });
  }
}

std::optional<Result<>> Survey::poll() {
  for (; !fetches_.empty(); fetches_.pop_front()) {
    if (!is_ready(fetches_.front().outcome)) return std::nullopt;
    Result<> outcome = fetches_.front().outcome.get();
    if (outcome || outcome.error().code != Code::unavailable || fetches_.size() == 1) return outcome;
  }
  read_replies();
  pursue(unoffered());
  const auto awaited = [](const auto& entry) { return !entry.second.replies.empty(); };
  if (!fetches_.empty() || std::ranges::any_of(holders_, awaited)) return std::nullopt;
  return Result<>();
}

// A node that refuses the call gives no hint.
void Survey::read_replies() {
  for (auto& [node, holder] : holders_) {
    for (; !holder.replies.empty() && is_ready(holder.replies.front()); holder.replies.pop_front()) {
      if (const auto lacked = wire::reply_to<ops::AskLacks>(wire::fields_of(holder.replies.front().get())))
        holder.lacks.insert(lacked->extents.begin(), lacked->extents.end());
    }
  }
  host_.engine.loop().run([this] {
    for (auto& [node, holder] : holders_) holder.out_of_reach = !host_.engine.in_reach(node);
  });
}

std::set<ExtentId> Survey::unoffered() const {
  std::set<ExtentId> found;
  for (const auto& [node, holder] : holders_) {
    for (const ExtentId extent : holder.lacks) {
      const auto withholds = [&](NodeId id) {
        const auto other = holders_.find(id);
        return other != holders_.end() &&
               (other->second.out_of_reach || other->second.lacks.contains(extent));
      };
      if (std::ranges::all_of(version_->placement->holders(extent), withholds)) found.insert(extent);
    }
  }
  return found;
}

// Fetches a sample of the extents that the read cannot do without. Failing that, it follows the others to
// their sources. Such a source dooms the read only if each extent on the way to it is lost too.
void Survey::pursue(const std::set<ExtentId>& unoffered) {
  std::vector<ExtentId> needed;
  std::vector<ExtentId> further;
  std::optional<ExtentId> last_source;
  for (const ExtentId extent : unoffered) {
    if (!pursued_.insert(extent).second) continue;
    const std::vector<ExtentId> sources = sources_(extent);
    for (const ExtentId source : sources) {
      if (needed_by_.emplace(source, extent).second) further.push_back(source);
    }
    if (!sources.empty()) continue;
    if (needed_by_.contains(extent)) {
      last_source = extent;
    } else {
      needed.push_back(extent);
    }
  }
  if (!needed.empty()) {
    const std::size_t stride = (needed.size() / kMostDoubted) + 1;
    for (std::size_t index = 0; index < needed.size(); index += stride) doubted_.push_back(needed[index]);
    start_fetch(doubted_);
  } else if (last_source) {
    doubted_ = {*last_source};
    while (needed_by_.contains(doubted_.back())) doubted_.push_back(needed_by_.at(doubted_.back()));
    for (const ExtentId extent : doubted_) start_fetch({extent});
  } else if (!further.empty()) {
    std::ranges::sort(further);
    ask_holders(further);
  }
}

void Survey::start_fetch(const std::vector<ExtentId>& extents) {
  std::promise<Result<>> promise;
  Fetch& fetch = fetches_.emplace_back(0, promise.get_future());
  auto job = std::make_unique<ops::FetchJob>(
      version_, extents, [](ExtentId, ByteView) { return Result<>(); },
      [promise = std::move(promise)](Result<> outcome) mutable { promise.set_value(std::move(outcome)); });
  job->deadline = {deadline_.asked_at, flow::Deadline::kEarlier};  // Its end is seen only at the next poll.
  job->order.background = false;  // It must not wait behind the read, here or at the nodes.
  fetch.job = host_.engine.loop().run([&] {
    if (host_.prepare) host_.prepare(*job);
    return host_.engine.run(std::move(job));
  });
}

}  // namespace microtome::client
