#include "node/extent_reader.h"

namespace microtome::node {

Result<std::unique_ptr<ExtentReader>> ExtentReader::open(wire::Loop& loop, const ExtentSources& sources) {
  auto port = MT_TRY(sources.store.open_port());
  return std::unique_ptr<ExtentReader>(new ExtentReader(loop, sources, std::move(port)));
}

ExtentReader::ExtentReader(wire::Loop& loop, const ExtentSources& sources,
                           std::unique_ptr<store::ReadPort> port)
    : loop_(loop),
      cache_(sources.cache),
      borrower_(sources.borrower),
      popularity_(sources.popularity),
      stand_in_(sources.stand_in),
      port_(std::move(port)) {
  completions_.emplace(loop, port_->descriptor(), wire::Event::On::readable, [this] { port_->complete(); })
      .enable(true);
  submission_.emplace(loop, [this] { port_->submit(); });
  loop.at_stop([this] {
    submission_.reset();
    completions_.reset();
    port_.reset();
  });
}

void ExtentReader::get_stored(const Demand& demand, std::span<const ExtentId> extents) {
  const auto priority = demand.bulk ? store::Priority::bulk : store::Priority::slice;
  const auto done = [this, demand](std::span<const store::Found> found) {
    using Kind = Arrival::Kind;
    for (const auto& [extent, outcome, blob] : found) {
      const Kind failed = outcome == store::Outcome::late ? Kind::retry : Kind::missing;
      const Arrival arrival{
          demand.task, outcome == store::Outcome::ok ? Kind::ready : failed, {extent}, true, blob};
      deliver(demand, {&arrival, 1});
    }
  };
  port_->read({demand.version, {extents.begin(), extents.end()}, priority, false, demand.client, done});
}

// A read-ahead comes just behind its slice's ask, whose turn is queued. It goes to the disks with that turn's
// reads, and so costs no submission of its own and does not get ahead of them.
void ExtentReader::read(const Demand& demand, store::Reads reads) {
  if (demand.copy) return stand_in_.read(*demand.copy, std::move(reads), loop_);
  if (demand.lenders) borrower_.take(demand, reads, loop_);
  if (reads.extents.empty()) return;
  const bool ahead = reads.priority == store::Priority::prefetch;
  port_->add(std::move(reads));
  ahead ? submission_.value().enqueue() : port_->submit();
}

void ExtentReader::deliver(const Demand& demand, std::span<const Arrival> arrivals) {
  if (!loop_.on_own_thread()) {
    return loop_.post(
        [this, demand, own = std::vector(arrivals.begin(), arrivals.end())] { deliver(demand, own); });
  }
  const auto waiter = demand.waiter.lock();
  for (const Arrival& arrival : arrivals) {
    if (waiter) {
      waiter->arrive(arrival);
    } else if (arrival.extent.voxels != nullptr) {
      unpin({&arrival.extent, 1});
    }
  }
}

}  // namespace microtome::node
