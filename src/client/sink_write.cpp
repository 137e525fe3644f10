#include "client/sink_write.h"

#include <condition_variable>
#include <future>

#include "base/result.h"
#include "base/threads.h"
#include "base/types.h"
#include "flow/group.h"

namespace microtome::client {
namespace {

constexpr Duration kGrace = 100ms;  // For an interrupted write to return. It comes out of the promised 2 s.
// A write that is left behind keeps its draft from being removed, so one that is only slow is awaited.
constexpr Duration kCancelGrace = 3s;

struct Write {
  std::shared_ptr<Sink> sink;
  Bytes voxels;
  std::mutex mutex;
  std::condition_variable_any changed;
  bool ended = false;
};

}  // namespace

Result<> write_to_sink(const std::shared_ptr<Sink>& sink, std::uint32_t level, const Box& box, Bytes& voxels,
                       const std::stop_token& outage, const std::stop_token& cancel) {
  if (!sink->self_contained()) return sink->write(level, box, voxels.view());
  const auto write = std::make_shared<Write>(sink, std::move(voxels));
  std::packaged_task task(
      [level, box, &own = *write] { return own.sink->write(level, box, own.voxels.view()); });
  std::future outcome = task.get_future();
  auto started = try_start_thread([write, task = std::move(task)]() mutable {
    task();
    const std::scoped_lock lock(write->mutex);
    write->ended = true;
    write->changed.notify_one();
  });
  std::jthread writer = MT_TRY(std::move(started));
  std::stop_source unwanted;
  const std::stop_callback on_outage(outage, [&] { unwanted.request_stop(); });
  const std::stop_callback on_cancel(cancel, [&] { unwanted.request_stop(); });
  std::unique_lock lock(write->mutex);
  const auto ended = [&] { return write->ended; };
  if (!write->changed.wait(lock, unwanted.get_token(), ended) &&
      !write->changed.wait_for(lock, outage.stop_requested() ? kGrace : kCancelGrace, ended)) {
    writer.detach();
    if (!outage.stop_requested()) return flow::cancelled();
    return fail(Code::unavailable, "extents of the scan are unavailable, and the output does not answer");
  }
  voxels = std::move(write->voxels);
  return outcome.get();
}

}  // namespace microtome::client
