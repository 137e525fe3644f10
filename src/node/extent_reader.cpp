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
      port_(std::move(port)) {
  completions_.emplace(loop, port_->descriptor(), wire::Event::On::readable, [this] { port_->complete(); })
      .enable(true);
  loop.at_stop([this] {
    completions_.reset();
    port_.reset();
  });
}

void ExtentReader::get_stored(const Demand& demand, std::span<const ExtentId> extents) {
  const auto priority = demand.bulk ? store::Priority::bulk : store::Priority::slice;
  std::vector<store::Read> reads;
  for (const ExtentId extent : extents) {
    const auto done = [this, demand, extent](store::Outcome outcome, ByteView blob) {
      using Kind = Arrival::Kind;
      const Kind failed = outcome == store::Outcome::late ? Kind::retry : Kind::missing;
      deliver(demand,
              {demand.task, outcome == store::Outcome::ok ? Kind::ready : failed, {extent}, true, blob});
    };
    reads.push_back({demand.version, extent, priority, false, demand.client, done});
  }
  port_->read(std::move(reads));
}

void ExtentReader::read(std::vector<store::Read> reads) {
  if (asking_->lenders) borrower_.take(*asking_, reads, loop_);
  if (!reads.empty()) port_->read(std::move(reads));
}

void ExtentReader::deliver(const Demand& demand, const Arrival& arrival) {
  if (!loop_.on_own_thread()) return loop_.post([=, this] { deliver(demand, arrival); });
  if (const auto waiter = demand.waiter.lock()) return waiter->arrive(arrival);
  if (arrival.extent.voxels != nullptr) unpin({&arrival.extent, 1});
}

}  // namespace microtome::node
