#include "sim/world.h"

namespace microtome::sim {
namespace {

constexpr Duration kSilence = 3s;  // As the real Rpc's probes give.

struct Call {
  NodeId from;
  NodeId to;
  wire::Principal who;
  std::string method;
  wire::Message request;
  wire::Rpc::Done done;

  void finish(Result<wire::Message> reply) {
    if (done) std::exchange(done, nullptr)(std::move(reply));
  }
};

// Fails the call at its timeout, or sooner if its node is out of reach.
void watch(World& world, const std::shared_ptr<Call>& call, Duration left) {
  const Duration step = std::min(left, kSilence);
  world.scheduler.after(step, [&world, call, left = left - step] {
    if (!call->done) return;
    if (left > 0s && world.reaches(call->from, call->to)) return watch(world, call, left);
    call->finish(fail(Code::unavailable, "node {} is silent", call->to));
  });
}

void break_off(World& world, const std::shared_ptr<Call>& call) {
  world.scheduler.after(kSilence, [call] { call->finish(fail(Code::unavailable, "the connection broke")); });
}

Result<wire::Message> handle(Incarnation& run, Call& call) {
  const auto& method = run.methods.at(call.method);
  const wire::Principal who = MT_TRY(call.who.may_call(call.method, method.role));
  try {
    return method.handler(who, std::move(call.request));
  } catch (const Json::exception& error) {
    return fail(Code::invalid, "{}", error.what());
  }
}

void deliver(World& world, const std::shared_ptr<Call>& call) {
  const bool cut = world.weather.cuts.contains({call->from, call->to});
  if (cut && !world.weather.cuts_refuse) return break_off(world, call);
  const auto machine = world.machines.find(call->to);
  if (cut || machine == world.machines.end() || !machine->second.running) {
    return call->finish(
        std::unexpected(Error{Code::unavailable, fmt::format("node {} refuses", call->to), ECONNREFUSED}));
  }
  const auto run = machine->second.running;
  ++run->running_handlers;
  run->process.launch([&world, call, run] {
    auto reply = run->process.dead ? wire::Message() : handle(*run, *call);
    --run->running_handlers;
    if (run->process.dead) reply = fail(Code::unavailable, "node {} closed the connection", call->to);
    if (world.weather.cuts.contains({call->to, call->from}) ||
        world.scheduler.chance(world.weather.lost_reply)) {
      return break_off(world, call);
    }
    world.scheduler.after(world.scheduler.between(100us, 2ms),
                          [call, reply = std::move(reply)]() mutable { call->finish(std::move(reply)); });
  });
}

class Rpc final : public wire::Rpc {
 public:
  Rpc(World& world, Process& process, NodeId from) : world_(world), process_(process), from_(from) {}

  void call_async(const wire::Peer& peer, const std::string& method, wire::Message request, Duration timeout,
                  Done done) override {
    Scheduler& scheduler = world_.scheduler;
    const auto client = world_.principals.find(&process_);
    const auto who =
        client == world_.principals.end() ? wire::Principal{"node", wire::Role::node} : client->second;
    const auto to = peer.address.empty() ? kAnyNode : static_cast<NodeId>(std::stoul(peer.address));
    const auto call =
        std::make_shared<Call>(Call{from_, to, who, method, std::move(request), std::move(done)});
    if (process_.dead) return watch(world_, call, 1ms);
    ++world_.counts[method];
    watch(world_, call, timeout);
    const bool frees = method == "holdings.trim" || method == "holdings.discard";
    const bool late = scheduler.chance(frees ? world_.weather.slow_free : world_.weather.late_request);
    if (late) break_off(world_, call);
    scheduler.after(late ? scheduler.between(1s, 20s) : scheduler.between(100us, 2ms),
                    [&world = world_, call] { deliver(world, call); });
  }

  Result<wire::Message> call(const wire::Peer& peer, const std::string& method, wire::Message request,
                             Duration timeout) override {
    const auto answered = process_.signal();
    Result<wire::Message> reply;
    call_async(peer, method, std::move(request), timeout, [&](Result<wire::Message> result) {
      reply = std::move(result);
      answered->notify();
    });
    answered->wait_until(Time::max());
    return reply;
  }

 private:
  World& world_;
  Process& process_;
  NodeId from_;
};

}  // namespace

std::unique_ptr<wire::Rpc> make_rpc(World& world, Process& process, NodeId from) {
  return std::make_unique<Rpc>(world, process, from);
}

}  // namespace microtome::sim
