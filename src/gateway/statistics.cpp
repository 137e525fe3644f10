// A measurement blocks a thread of its own pool, and runs its jobs on a heavy lane with the caller's token.
#include "client/statistics.h"

#include "catalog/marks.h"
#include "client/mark_region.h"
#include "gateway/lookout.h"
#include "gateway/mark_routes.h"
#include "gateway/plane_params.h"
#include "gateway/voxels.h"

namespace microtome::gateway {
namespace {

constexpr std::size_t kThreads = 4;
constexpr std::size_t kTableBytes = 256 * kMiB;

// A proxy's repeat comes before the try that it gave up has ended, so a request waits a moment for its turn.
Async<Turns::Turn> await_turn(Turns& turns, std::string account) {
  constexpr Duration kPatience = 1s;
  constexpr Duration kLookInterval = 50ms;
  for (const Time until = Clock::now() + kPatience;;) {
    if (Turns::Turn turn = turns.take(account); turn || Clock::now() >= until) co_return turn;
    boost::asio::steady_timer timer(co_await own_executor(), kLookInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
}

std::unexpected<Error> too_many_statistics() {
  return fail(Code::overloaded, "the gateway is taking too many statistics at once");
}

Result<Reply> measure_for(User& user, const std::string& name, const StatisticsOptions& options,
                          const std::shared_ptr<Budget::Lease>& lease) {
  const client::StatisticsHost host{
      .reads = read_host_for(user.shared_from_this()),
      .threads = kThreads,
      .open =
          [&](const std::string& scan) { return user.open(scan, options.asked_at.value_or(Clock::now())); },
      .grow = [&](std::size_t bytes) { return lease->grow(bytes); }};
  Reply reply = json_reply(statistics_json(MT_TRY(client::measure(host, name, options))));
  reply.lease = lease;
  return reply;
}

}  // namespace

Async<Result<Reply>> measure_scan(Call call) {
  Params& params = call.request.params;
  StatisticsOptions options;
  options.memory_bytes = kTableBytes;
  options.stop = call.request.stop;
  options.asked_at = call.request.asked_at();
  options.labels = params.text("labels");
  options.level = params.number<std::uint32_t>("level").value_or(0);
  options.frame = read_frames(params).in_scan();
  options.bins = params.number<std::uint32_t>("bins").value_or(0);
  options.range = params.numbers<double, 2>("range");
  options.expected_version = params.number<std::uint64_t>("version").value_or(0);
  options.box = read_box(params);
  MT_CO_TRY(params.finish());

  const std::shared_ptr<User> user = call.readers->user();
  const Turns::Turn turn = co_await await_turn(call.commons.measurements, user->account());
  if (!turn) co_return too_many_statistics();
  const auto lease =
      std::make_shared<Budget::Lease>(call.commons.budget, Party{user->account(), call.connection});
  const auto work = [user, name = call.request.path[2], options, lease] {
    return measure_for(*user, name, options, lease);
  };
  co_return co_await on_pool(call.commons.measurers, Time::max(), work);
}

Async<Result<Reply>> measure_region(Call call) {
  Params& params = call.request.params;
  const std::string points = params.text("points").value_or("[]");
  const FrameIndex frame{params.number<std::uint32_t>("time").value_or(0),
                         params.number<std::uint32_t>("channel").value_or(0)};
  const std::uint64_t expected = expected_version(params);
  MT_CO_TRY(params.finish());
  const auto corners = MT_CO_TRY(decode<std::vector<Vec3>>(MT_CO_TRY(parse_json(points))));
  MT_CO_TRY(check_points(MarkKind::region, corners));
  const ops::Version version = MT_CO_TRY(co_await call.open());
  MT_CO_TRY(check_version(version->record.info, expected));

  const std::shared_ptr<User> user = call.readers->user();
  const Turns::Turn turn = co_await await_turn(call.commons.measurements, user->account());
  if (!turn) co_return too_many_statistics();
  const auto work = [=, stop = call.request.stop]() -> Result<Reply> {
    MarkStatistics statistics =
        MT_TRY(client::measure_region(read_host_for(user), version, corners, frame, stop, Clock::now()));
    statistics.unit = version->record.info.volume.unit;
    return json_reply(statistics);
  };
  co_return co_await on_pool(call.commons.measurers, Time::max(), work);
}

}  // namespace microtome::gateway
