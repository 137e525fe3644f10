#include "node/intake.h"

#include <atomic>

#include "base/metrics.h"
#include "catalog/record.h"
#include "node/load.h"
#include "ops/loan.h"
#include "wire/audit.h"

namespace microtome::node {
namespace {

constexpr geometry::Work kCopyWork = 40'000;  // To encrypt and send a blob.

struct Meters {
  metrics::Number& dropped =
      metrics::number("slices_dropped_total", "Slices that viewers skipped because the cluster was busy.");
  metrics::Number& background = metrics::number(
      "background_extents_total", "Extents asked for by exports, boxes, repair and other background work.");
};

Meters& meters() {
  static Meters all;
  return all;
}

std::uint64_t next_client() {
  static std::atomic<std::uint64_t> count = 0;
  return ++count;
}

}  // namespace

Intake::Intake(SessionHost& host, wire::Principal principal, Extents& extents,
               const ops::Operations& operations, std::string pass_key)
    : host_(host),
      principal_(std::move(principal)),
      extents_(extents),
      operations_(operations),
      pass_key_(std::move(pass_key)),
      client_(next_client()),
      account_(account_of(principal_.name)) {
  meters();  // They are listed before they first count.
}

Result<std::optional<Intake::Admitted>> Intake::admit(wire::Ask& ask, HasRoom has_room) {
  const wire::Order& order = ask.order;
  const std::string_view name = catalog::claimed_name(order.scan);
  if (const Result<> allowed = principal_.may_touch(name); !allowed) {
    wire::audit_refusal(principal_, fmt::format("{} of {}", dump(order.operation), dump(name)),
                        allowed.error());
    return std::unexpected(allowed.error());
  }
  note(ask);
  ops::Leaf leaf = MT_TRY(leaf_for(ask));
  const VersionId version = MT_TRY(version_of(order));
  if (principal_.limited()) MT_TRY(host_.check_name(name, version));
  std::shared_ptr<RayWork> rays;
  if (leaf.on_rays) rays = MT_TRY(RayWork::list(host_, leaf.on_rays, ask));
  ask.order.background |= rays != nullptr;
  Demand demand;
  demand.version = version;
  demand.type = leaf.type;
  demand.insist = ask.mode == wire::Ask::Mode::must_answer;
  demand.client = client_;
  demand.bulk = order.background;
  std::vector<ExtentId> listed;
  std::unique_ptr<CubeWork> cubes;
  if (leaf.on_cubes) cubes = MT_TRY(CubeWork::list(leaf.on_cubes, extents_, ask.extents, listed));
  const std::span<const ExtentId> needed = cubes ? listed : ask.extents;
  const bool decodes = !leaf.on_blob;
  if (!ask.spreading.lenders.empty() && !cubes) demand.lenders = std::make_shared<const ops::Lenders>(ask);
  if (decodes && !rays && ask.mode != wire::Ask::Mode::prefetch)
    popularity_ = extents_.count_ask(demand, needed, host_.now());
  const bool crowded = popularity_ >= ask.spreading.threshold;
  demand.may_borrow = crowded && demand.lenders;
  if (ask.mode == wire::Ask::Mode::prefetch) {
    if (decodes && host_.backlog() == 0) extents_.prefetch(demand, needed);
    return std::nullopt;
  }
  if (!has_room(needed.size()))
    return fail(Code::overloaded, "a node has too much work queued for this client");
  audit(order, !decodes);
  // A blob for another node's store waits for a turn of background work, which lets viewers' tiles go first.
  if (order.background && principal_.is_node() && !decodes) leaf.work = std::max(leaf.work, kCopyWork);
  (order.background ? account_->background_extents : account_->viewed_extents) += std::ssize(needed);
  if (order.background) {
    meters().background += std::ssize(needed);
  } else {
    note_viewed(version);
  }
  const bool declined = crowded && ask.spreading.threshold > 0 && !demand.lenders;
  return Admitted{std::move(demand), std::move(leaf), std::move(cubes),
                  popularity_,       declined,        std::move(rays)};
}

// Takes in what the client says of itself.
void Intake::note(const wire::Ask& ask) {
  if (ask.remarks.dropped > 0) {
    meters().dropped += ask.remarks.dropped;
    account_->dropped_slices += ask.remarks.dropped;
  }
  if (ask.remarks.lag_percent) host_.on_lag(*ask.remarks.lag_percent);
}

Result<ops::Leaf> Intake::leaf_for(wire::Ask& ask) {
  const wire::Order& order = ask.order;
  MT_TRY(wire::check_revision(order.needs));
  if (ask.mode > wire::Ask::Mode::prefetch) return fail(Code::invalid, "an ask has an unknown mode");
  MT_TRY(long_orders_.resolve(ask.id, ask.order));
  const auto operation = operations_.find(order.operation);
  if (operation == operations_.end())
    return fail(Code::invalid, "unknown operation {}", dump(order.operation));
  if (ask.extents.empty()) return fail(Code::invalid, "an ask needs an extent");
  return operation->second(bytes_of(order.parameters));
}

Result<VersionId> Intake::version_of(const wire::Order& order) {
  if (order.nonce != last_version_.nonce || order.scan != last_version_.scan) {
    const auto key = principal_.is_node() ? std::nullopt : std::optional<std::string_view>(pass_key_);
    const VersionId id = MT_TRY(catalog::identify(order.scan, order.nonce, key));
    last_version_ = {order.scan, order.nonce, id};
  }
  return last_version_.id;
}

// The log drops repeated lines itself, and this spares most asks the cost of making one. Repair is not
// logged.
void Intake::audit(const wire::Order& order, bool copies) {
  if (principal_.is_node() || principal_.token_id.empty()) return;
  const Time now = host_.now();
  if (audited_.version == last_version_.id && audited_.copies == copies && now - audited_.at < 10s) return;
  audited_ = {last_version_.id, copies, now};
  wire::audit_reading(principal_, fmt::format("{} {}", copies ? "copied" : "viewed",
                                              dump(catalog::claimed_name(order.scan))));
}

}  // namespace microtome::node
