#include "ops/engine.h"

#include <cmath>

#include "base/runtime.h"
#include "wire/last_node.h"

namespace microtome::ops {
namespace {

constexpr Duration kCatchUp = 20ms;  // After a pause in reading, until silence means something again.

}  // namespace

Result<std::unique_ptr<Engine>> Engine::start(const wire::Credentials& credentials,
                                              const ClientOptions& options) {
  wire::TlsContext tls = MT_TRY(wire::make_tls_context(credentials, wire::Side::client));
  auto loop = MT_TRY(wire::Loop::start("mt-merge"));
  return std::unique_ptr<Engine>(new Engine(std::move(loop), std::move(tls), credentials.hello(), options));
}

Engine::Engine(std::unique_ptr<wire::Loop> loop, wire::TlsContext tls, wire::Hello hello,
               const ClientOptions& options)
    : loop_(std::move(loop)),
      gather_(*this, {options.window_bytes, options.shift_replicas, Runtime::real().random()}),
      context_{*loop_, gather_, std::move(tls), std::move(hello),
               [this](std::size_t bytes) { on_activity(bytes); }},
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

void Engine::set_roster(const catalog::Roster& roster, Duration round_trip) {
  loop_->post([this, roster, round_trip] {
    gather_.set_round_trip(round_trip);
    roster_ = roster;
    std::vector<NodeId> members;
    for (const auto& node : roster) link(members.emplace_back(node.id)).set_address(node.address);
    gather_.set_members(members);
  });
}

Result<> Engine::fetch(const catalog::ScanRecord& record, std::vector<ExtentId> extents,
                       const OnBlob& on_blob, const FetchOptions& options) {
  std::promise<Result<>> promise;
  auto outcome = promise.get_future();
  auto job = std::make_unique<FetchJob>(
      std::make_shared<const OpenVersion>(record), std::move(extents), on_blob,
      [promise = std::move(promise)](Result<> result) mutable { promise.set_value(std::move(result)); });
  job->deadline = options.deadline.value_or(flow::Deadline{Clock::now()});
  job->salvages = options.salvage;
  return await(std::move(job), std::move(outcome), options.stop);
}

Result<> Engine::await(std::unique_ptr<flow::Job> job, std::future<Result<>> outcome,
                       const std::stop_token& stop, const std::function<void(flow::Job&)>& prepare) {
  const flow::JobId id = loop_->run([&] {
    if (prepare) prepare(*job);
    return run(std::move(job));
  });
  const std::stop_callback on_stop(
      stop, [&] { loop_->post([this, id] { cancel(id, {Code::superseded, "cancelled"}); }); });
  return outcome.get();
}

flow::JobId Engine::run(std::unique_ptr<flow::Job> job) {
  pump_.after(0s);
  return gather_.start(std::move(job));
}

void Engine::cancel(flow::JobId job, const Error& reason) {
  gather_.cancel(job, reason);
  pump_.after(0s);
}

void Engine::connect(std::span<const NodeId> nodes) {
  gather_.connect(nodes);
  pump_.after(0s);
}

void Engine::greet(NodeId node) {
  gather_.greet(node, Clock::now());
  pump_.after(0s);
}

std::vector<NodeId> Engine::watch(std::span<const NodeId> nodes, const flow::Deadline& deadline) {
  pump();
  pump_.after(0s);
  return gather_.watch(nodes, deadline, Clock::now());
}

void Engine::pump() {
  const Time now = Clock::now();
  gather_.pump(now, now - read_from_ > kCatchUp && bytes_per_s_ > 0);
  for (Link* link : std::exchange(unflushed_, {})) link->flush();
  for (const auto& [node, purpose] : std::exchange(to_dial_, {})) link(node).dial(purpose);
  if (gather_.working()) pump_.after(0s);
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

// A notice is not worth a new connection.
void Engine::on_timed(const Phases& phases) {
  const auto last = wire::LastNode::of(phases);
  if (last && link(last->node).connected()) outbox(last->node).append(last->frame().view());
}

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

}  // namespace microtome::ops
