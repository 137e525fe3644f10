#include "gateway/lookout.h"

#include "base/frame_info.h"
#include "formats/flat_file.h"
#include "gateway/plane_params.h"
#include "gateway/voxels.h"

namespace microtome::gateway {
namespace {

constexpr Duration kFollowPeriod = 1s;
constexpr Duration kLookInterval = 100ms;
constexpr Duration kLongestWatch = 20s;  // Well within the patience of proxies.
constexpr Dims kExtentUnit{geometry::kExtentStep, geometry::kExtentStep, geometry::kExtentStep};
constexpr std::uint64_t kBlockVoxels = 1 << 26;

Result<ops::Version> newest_for(const std::shared_ptr<User>& user, const ops::Version& used, bool may_wait) {
  const std::string& name = used->record.info.name;
  if (may_wait) return user->open(name, Clock::now());
  if (!user->opened_since(name, Clock::now() - kFollowPeriod)) user->open_ahead(name, UINT64_MAX);
  const ops::Version known = user->opened(name);
  return known ? known : used;
}

}  // namespace

client::ReadHost read_host_for(const std::shared_ptr<User>& user) {
  Lane& least = *std::ranges::min_element(user->cluster().lanes(Weight::heavy), {},
                                          [](const Lane& each) { return each.load.load(); });
  ++least.load;
  const std::shared_ptr<Lane> lane(&least, [](Lane* used) { --used->load; });
  // A watch connects before any job has run, and nodes close a connection that brings no token.
  ops::Engine& engine = *lane->engine;
  engine.loop().post([&engine, token = user->caller()->token] { engine.vouch(token); });
  return {.engine = engine,
          .rpc = user->rpc(),
          .newest = std::bind_front(newest_for, user),
          .prepare = [user, lane](flow::Job& job) {
            job.order.caller = user->caller();
            job.user = user->account();
            lane->engine->vouch(user->caller()->token);
          }};
}

Lookout::Lookout(const Call& call, const ops::Version& version, std::span<const FrameIndex> frames,
                 std::uint32_t level, const Box& box, bool rebuilds)
    : pool_(call.commons.lookouts),
      box_(box),
      watch_(read_host_for(call.readers->user()), version, call.request.asked_at()) {
  for (const FrameIndex frame : frames) {
    passes_.push_back(&watch_.plan(version->record.info.volume.number_of(frame), level,
                                   {box, {}, kExtentUnit, kBlockVoxels}));
    passes_.back()->rebuilds = rebuilds;
  }
}

void Lookout::pass_planes(std::uint64_t count) {
  const client::Blocks& blocks = passes_[0]->blocks;
  for (; passed_ < passes_.size() * blocks.size(); ++passed_) {
    const std::size_t nth = passed_ / blocks.size();
    const std::size_t block = passed_ % blocks.size();
    if ((nth * box_.size[2]) + client::end_of(blocks[block], 2) - box_.start[2] > count) return;
    passes_[nth]->fetched[block] = true;
  }
}

// A look that gets no thread is only left out.
Async<Result<>> Lookout::keep(std::shared_ptr<Lookout> self, Time until, std::stop_token stop) {
  boost::asio::steady_timer timer(co_await own_executor());
  const auto look = [self] { return self->watch_.look_ahead(); };
  for (;;) {
    timer.expires_after(kLookInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
    if (stop.stop_requested() || Clock::now() >= until) co_return Result<>();
    const Result<> seen = co_await on_pool(self->pool_, Time::max(), look);
    if (!seen && seen.error().code != Code::overloaded) co_return seen;
  }
}

Async<Result<Reply>> watch_box(Call call) {
  Params& params = call.request.params;
  const auto level = params.number<std::uint32_t>("level").value_or(0);
  const auto start = params.numbers<std::uint32_t, 3>("start");
  const auto size = params.numbers<std::uint32_t, 3>("size");
  const auto wanted = params.number<std::uint64_t>("version");
  const FramePick pick = read_frames(params);
  MT_CO_TRY(params.finish());
  if (!wanted || !size) co_return fail(Code::invalid, "a box needs a version and a size");
  ops::Version version = call.readers->user()->opened(call.request.path[2], *wanted);
  if (!version) version = MT_CO_TRY(co_await call.open());
  MT_CO_TRY(ops::require_version(version->record.info, *wanted));
  const Box box{start.value_or(Dims{}), *size};
  MT_CO_TRY(formats::part_of(version->record.info, level, box));
  const std::vector<FrameIndex> frames =
      frames_in_order(MT_CO_TRY(picked_volume(version->record.info.volume, pick)), pick, false);
  const auto lookout = std::make_shared<Lookout>(call, version, frames, level, box, /*rebuilds=*/false);
  MT_CO_TRY(co_await Lookout::keep(lookout, Clock::now() + kLongestWatch, call.request.stop));
  co_return json_reply({{"ok", true}});
}

}  // namespace microtome::gateway
