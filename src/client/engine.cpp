#include "client/engine.h"

#include <cmath>

namespace microtome::client {
namespace {

constexpr Duration kCatchUp = 20ms;  // After a pause in reading, until silence means something again.

// The fetch graph: the caller's list is the split, and its callback is the merge.
class FetchJob : public flow::Job {
 public:
  FetchJob(const catalog::ScanRecord& record, std::vector<ExtentId> extents, const Engine::OnBlob& on_blob)
      : version_(record.id()),
        placement_(catalog::Placement::of(record.layout)),
        extents_(std::move(extents)),
        on_blob_(on_blob) {
    order = order_for(record, wire::Leaf::fetch);
    answer_bytes = geometry::extent_bytes(order.shape.type);
  }

  std::vector<ExtentId> split() override { return std::move(extents_); }
  [[nodiscard]] std::vector<Holders> route(std::span<const ExtentId> extents) const override {
    return placement_->holders(version_, extents);
  }
  Result<> merge(ExtentId extent, ByteView answer) override { return on_blob_(extent, answer); }
  void finish(Result<> result) override { outcome.set_value(std::move(result)); }

  std::promise<Result<>> outcome;

 private:
  VersionId version_;
  std::shared_ptr<const catalog::Placement> placement_;
  std::vector<ExtentId> extents_;
  const Engine::OnBlob& on_blob_;
};

}  // namespace

wire::Order order_for(const catalog::ScanRecord& record, wire::Leaf leaf) {
  return {.leaf = leaf,
          .scan = record.info.name,
          .nonce = record.nonce,
          .shape = geometry::shape_of(record.info)};
}

Result<std::unique_ptr<Engine>> Engine::start(const wire::Credentials& credentials,
                                              const ClientOptions& options) {
  wire::TlsContext tls = MT_TRY(wire::make_tls_context(credentials, wire::Side::client));
  auto loop = MT_TRY(wire::Loop::start("mt-merge"));
  return std::unique_ptr<Engine>(new Engine(std::move(loop), std::move(tls), credentials.token, options));
}

Engine::Engine(std::unique_ptr<wire::Loop> loop, wire::TlsContext tls, const std::string& token,
               const ClientOptions& options)
    : loop_(std::move(loop)),
      gather_(*this, options.window_bytes, options.shift_replicas),
      context_{*loop_, gather_, std::move(tls), token, [this](std::size_t bytes) { on_activity(bytes); }},
      pump_(*loop_, [this] { pump(); }),
      tick_(*loop_, [this] { pump(); }),
      resume_reading_(*loop_, [this] { pace_reading(); }) {}

void Engine::stop() {
  loop_->post([this] {
    while (!gather_.idle()) {
      gather_.cancel_all({Code::superseded, "the client is closing"});
      gather_.pump(Clock::now());
    }
  });
  loop_->stop();
}

void Engine::set_roster(const catalog::Roster& roster) {
  loop_->post([this, roster] {
    for (const auto& node : roster) link(node.id).set_address(node.address);
  });
}

Result<> Engine::fetch(const catalog::ScanRecord& record, std::vector<ExtentId> extents,
                       const OnBlob& on_blob, const FetchOptions& options) {
  auto job = std::make_unique<FetchJob>(record, std::move(extents), on_blob);
  job->spent = options.spent;
  job->salvages = options.salvage;
  auto outcome = job->outcome.get_future();
  const flow::JobId id = loop_->run([&] { return run(std::move(job)); });
  const std::stop_callback on_stop(
      options.stop, [&] { loop_->post([this, id] { cancel(id, {Code::superseded, "cancelled"}); }); });
  return outcome.get();
}

flow::JobId Engine::run(std::unique_ptr<flow::Job> job) {
  pump_.after(0s);
  return gather_.start(std::move(job), Clock::now());
}

void Engine::cancel(flow::JobId job, const Error& reason) {
  gather_.cancel(job, reason);
  pump_.after(0s);
}

void Engine::connect(const catalog::Layout& layout) {
  for (const auto& member : layout.members) {
    if (!link(member.node).connected()) ping(member.node);
  }
  pump_.after(0s);
}

void Engine::pump() {
  const Time now = Clock::now();
  gather_.pump(now, now - read_from_ > kCatchUp && bytes_per_s_ > 0);
  for (Link* link : std::exchange(unflushed_, {})) link->flush();
  if (gather_.idle()) {
    tick_.enable(false);
  } else if (!tick_.pending()) {
    tick_.after(flow::Gather::kTick);
  }
}

Link& Engine::link(NodeId node) { return links_.try_emplace(node, context_, node).first->second; }

Bytes& Engine::outbox(NodeId node) {
  Link& to = link(node);
  if (to.outbox().empty()) unflushed_.push_back(&to);
  return to.outbox();
}

void Engine::ask(NodeId node, flow::JobId job, bool insist, const wire::Order& order,
                 std::span<const ExtentId> extents) {
  if (order.trace && order.leaf == wire::Leaf::cut) link(node).mark_asked(job);
  wire::Ask::append(outbox(node), job, insist, order, extents);
}

void Engine::withdraw(NodeId node, flow::JobId job) {
  if (link(node).connected()) outbox(node).append(wire::number_frame(wire::Kind::cancel, job).view());
}

void Engine::ping(NodeId node) { outbox(node).append(wire::number_frame(wire::Kind::ping).view()); }

void Engine::hang_up(NodeId node) { link(node).hang_up(); }

void Engine::on_activity(std::size_t bytes) {
  if (!pump_.pending()) pump_.after(0s);
  if (std::isinf(bytes_per_s_) || bytes_per_s_ <= 0) return;
  const std::chrono::duration<double> cost(static_cast<double>(bytes) / bytes_per_s_);
  read_from_ = std::max(read_from_, Clock::now() - 5ms) + std::chrono::duration_cast<Duration>(cost);
  pace_reading();
}

void Engine::limit_reading(double bytes_per_s) {
  loop_->post([this, bytes_per_s] {
    bytes_per_s_ = bytes_per_s;
    read_from_ = {};
    pace_reading();
  });
}

void Engine::pace_reading() {
  const Duration debt = read_from_ - Clock::now();
  if (debt > 0s) resume_reading_.after(debt);
  const auto burst = static_cast<std::size_t>(std::clamp(bytes_per_s_ / 200, 1024.0, 1e9));
  const std::size_t limit = debt > 0s || bytes_per_s_ <= 0 ? 0 : burst;
  if (std::exchange(context_.read_limit, limit) == limit) return;
  for (auto& [id, each] : links_) each.apply_read_limit();
}

}  // namespace microtome::client
