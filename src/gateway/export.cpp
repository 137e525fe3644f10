// A file lists its voxels plane by plane, and an extent holds parts of 31 planes. So a download reads a slab
// of up to that many planes at a time, as bands of rows that the lanes fetch side by side. It reads the next
// slabs while it sends one.
#include <fmt/ranges.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/frame_info.h"
#include "base/pages.h"
#include "client/box_reader.h"
#include "client/voxel_summary.h"
#include "formats/flat_file.h"
#include "gateway/lookout.h"
#include "gateway/plane_params.h"
#include "gateway/voxels.h"

namespace microtome::gateway {
namespace {

using formats::FlatFile;
using formats::FlatFormat;
using geometry::kExtentStep;

constexpr std::size_t kBandVoxels = 1 << 22;
constexpr std::size_t kLeastSlabBytes = kMiB;
// A connection holds back so many bytes to show a proxy that it lives, so an answer begins with them at hand.
constexpr std::uint64_t kLeastFirstBytes = 256;
// Beyond two slabs, a download reads ahead until it holds this many bands.
constexpr std::size_t kBandsAhead = 8;
constexpr Duration kPatience = 30s;  // For a busy gateway or cluster, once the file has begun.

// The length of a run that starts at `start` and ends with the last of so many extents.
std::uint32_t to_edge(std::uint32_t start, std::uint32_t extents = 1) {
  return (extents * kExtentStep) - (start % kExtentStep);
}

// The part of `box` that follows so many of its rows in the file: whole planes if one fits, and otherwise
// rows.
Box slab_after(const Box& box, std::uint64_t rows_done, std::size_t most_voxels) {
  const auto [width, height, depth] = box.size;
  const auto y = static_cast<std::uint32_t>(rows_done % height);
  const auto z = static_cast<std::uint32_t>(rows_done / height);
  const std::uint32_t rows = std::clamp<std::size_t>(most_voxels / width, 1, UINT32_MAX);
  Box slab{{box.start[0], box.start[1] + y, box.start[2] + z}, {width, std::min(rows, height - y), 1}};
  if (slab.size[1] == height) slab.size[2] = std::min({rows / height, depth - z, to_edge(slab.start[2])});
  return slab;
}

// Bands meet at the edges of extents, so that no two fetch the same.
std::vector<Box> bands_of(const Box& slab) {
  const auto extents = static_cast<std::uint32_t>(
      std::max<std::size_t>(1, kBandVoxels / (std::size_t{slab.size[0]} * kExtentStep * slab.size[2])));
  std::vector<Box> bands;
  for (std::uint32_t y = 0; y < slab.size[1]; y += bands.back().size[1]) {
    Box& band = bands.emplace_back(slab);
    band.start[1] += y;
    band.size[1] = std::min(slab.size[1] - y, to_edge(band.start[1], extents));
  }
  return bands;
}

// Reads a band of a reduced level as a direct export does, which makes its lost extents again. It blocks.
Result<Reply> rebuild_band(const std::shared_ptr<User>& user, const ops::Version& version,
                           const SliceOrder& order, const Encode& encode) {
  const geometry::Selection band = MT_TRY(order.box->select(version->record.info));
  const Box box{band.start, band.size};
  client::BoxReader reader(read_host_for(user), version, order.asked_at);
  const auto voxels = std::make_shared<Bytes>(client::box_bytes(reader.shape().type, box));
  MT_TRY(reader.rebuild(version->record.info.volume.number_of(band.frame), band.level, box, *voxels,
                        order.stop));
  Slice read;
  read.pixels = voxels->span();
  read.storage = std::shared_ptr<std::byte>(voxels, voxels->data());
  return encode(read);
}

// As read_box, but it tries again after `overloaded` until the time is up. `reduced` is the version, if the
// band is of a reduced level.
Async<Result<Reply>> read_band(Commons& commons, std::shared_ptr<Readers> readers, std::uint64_t connection,
                               SliceOrder order, Encode encode, Time give_up_at, ops::Version reduced) {
  boost::asio::steady_timer timer(co_await own_executor());
  for (;; order.asked_at = Clock::now()) {
    Result<Reply> band = co_await read_box(commons, readers, connection, order, encode);
    if (!band && band.error().code == Code::unavailable && reduced) {
      const auto rebuild = [=] { return rebuild_band(readers->user(), reduced, order, encode); };
      band = co_await on_pool(commons.rebuilders, Time::max(), rebuild);
    }
    if (band || band.error().code != Code::overloaded || Clock::now() > give_up_at) co_return band;
    timer.expires_after(1s);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
}

// The voxels of a box of one version, in the order and the form that a file has. It lives on its connection's
// thread. Destroying it cancels its reads.
class Download {
 public:
  Download(const Call& call, Executor executor, ScanInfo scan, std::uint32_t level, const Box& box,
           FlatFile file, std::vector<FrameIndex> frames)
      : commons_(call.commons),
        readers_(call.readers),
        connection_(call.connection),
        executor_(std::move(executor)),
        scan_(std::move(scan)),
        frames_(std::move(frames)),
        level_(level),
        box_(box),
        file_(std::make_shared<FlatFile>(std::move(file))),
        asked_at_(call.request.asked_at()),
        on_leaving_(call.request.stop, [this] { stop_.request_stop(); }) {
    if (level == 0 && box.size == scan_.volume.dims && frames_.size() == scan_.volume.frames())
      crc_ = std::make_shared<std::atomic<std::uint32_t>>();
    const ops::Version opened = readers_->user()->opened(scan_.name);
    if (!opened || opened->record.info.version != scan_.version) return;
    if (level > 0) reduced_ = opened;
    look_ahead(call, opened);
  }
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;
  ~Download() { stop_.request_stop(); }

  [[nodiscard]] ByteView header() const { return file_->header(); }
  [[nodiscard]] std::uint64_t voxel_bytes_in_all() const {
    return frames_.size() * box_.voxels() * file_->bytes_per_voxel();
  }

  // Waits until the next piece is at hand.
  Async<Result<>> prepare() {
    const Result<> ready = co_await read_next();
    MT_CO_TRY(*outlook_);
    co_return ready;
  }

  // Reads `skip` bytes and drops them, since the checksum needs every voxel. Then it waits until `least` more
  // are at hand. It returns the first of those, and `next` gives the rest with no wait.
  Async<Result<Reply>> begin(std::uint64_t skip, std::size_t least) {
    const auto first = std::make_shared<std::vector<std::byte>>();
    for (ByteView piece = header();;) {
      const std::size_t dropped = std::min<std::uint64_t>(skip, piece.size());
      skip -= dropped;
      piece = piece.subspan(dropped);
      if (first->size() + piece.size() >= least) {
        at_hand_ = piece;
        co_return Reply{.body = *first, .storage = first};
      }
      first->insert(first->end(), piece.begin(), piece.end());
      piece = MT_CO_TRY(co_await next()).body;
    }
  }

  // One plane of one band. It is valid until the next call.
  Async<Result<Reply>> next() {
    if (!at_hand_.empty())
      co_return Reply{.lease = slabs_.front().lease, .body = std::exchange(at_hand_, {})};
    MT_CO_TRY(co_await prepare());
    const Slab& slab = slabs_.front();
    const std::size_t piece = pieces_sent_++;
    const ByteView band = slab.bands[piece % slab.bands.size()].body;
    const std::size_t bytes = band.size() / slab.box.size[2];
    co_return Reply{.lease = piece == 0 ? slab.lease : nullptr,
                    .body = band.subspan(piece / slab.bands.size() * bytes, bytes)};
  }

 private:
  struct Slab {
    Box box;
    std::shared_ptr<Budget::Lease> lease;  // Outlives the bands.
    std::size_t bytes = 0;
    std::vector<Future<Result<Reply>>> coming{};  // One for each band.
    std::vector<Reply> bands{};                   // Those that have come.
    std::uint64_t planes_before = 0;              // In earlier frames.

    [[nodiscard]] std::size_t pieces() const { return coming.size() * box.size[2]; }
  };

  Async<Result<>> read_next() {
    if (!slabs_.empty() && pieces_sent_ == slabs_.front().pieces()) {
      slabs_.pop_front();
      pieces_sent_ = 0;
    }
    if (slabs_.empty()) {
      Slab slab = plan();
      const Time until = Clock::now() + (asked_at_ ? kMemoryPatience : kPatience);
      MT_CO_TRY(co_await wait_for_memory(*slab.lease, slab.bytes, until, stop_.get_token()));
      start(std::move(slab));
    }
    if (pieces_sent_ == 0) read_ahead();
    Slab& first = slabs_.front();
    while (first.bands.size() < first.coming.size())
      first.bands.push_back(MT_CO_TRY(co_await first.coming[first.bands.size()].get()));
    asked_at_.reset();
    if (lookout_ && client::end_of(first.box, 1) == client::end_of(box_, 1))
      lookout_->pass_planes(first.planes_before + client::end_of(first.box, 2) - box_.start[2]);
    // The last slab is withheld, so a file with a wrong voxel is never whole.
    if (crc_ && all_started() && slabs_.size() == 1 && *crc_ != scan_.voxels_crc32)
      co_return fail(Code::damaged, "the voxels of {} do not match the checksum taken at ingest", scan_.name);
    co_return Result<>();
  }

  void look_ahead(const Call& call, const ops::Version& version) {
    lookout_ = std::make_shared<Lookout>(call, version, frames_, level_, box_, /*rebuilds=*/level_ > 0);
    boost::asio::co_spawn(
        executor_, Lookout::keep(lookout_, Time::max(), stop_.get_token()),
        [outlook = outlook_, stop = stop_](const std::exception_ptr&, const Result<>& seen) {
          *outlook = seen;
          if (!seen) stop.request_stop();
        });
  }

  [[nodiscard]] std::uint64_t rows_per_frame() const { return std::uint64_t{box_.size[1]} * box_.size[2]; }
  [[nodiscard]] bool all_started() const { return rows_started_ == frames_.size() * rows_per_frame(); }

  // A thin slab fetches extents for only some of their planes, so a slab takes half of the spare memory.
  [[nodiscard]] Slab plan() const {
    const std::size_t stored = voxel_bytes(scan_.volume.type);
    const std::size_t converted = file_->converts() ? file_->bytes_per_voxel() : 0;
    const std::size_t most_bytes = std::max(kLeastSlabBytes, commons_.budget.spare() / 2);
    Slab slab{
        slab_after(box_, rows_started_ % rows_per_frame(), most_bytes / (stored + converted)),
        std::make_shared<Budget::Lease>(commons_.budget, Party{readers_->user()->account(), connection_})};
    for (const Box& band : bands_of(slab.box))
      slab.bytes += mapped_bytes(band.voxels() * stored) + (band.voxels() * converted);
    return slab;
  }

  void read_ahead() {
    while (!all_started() &&
           (slabs_.size() < 2 || slabs_.size() * slabs_.back().coming.size() < kBandsAhead)) {
      Slab slab = plan();
      if (slab.bytes > commons_.budget.spare() || !slab.lease->grow(slab.bytes)) return;
      start(std::move(slab));
    }
  }

  void start(Slab slab) {
    const std::uint64_t nth = rows_started_ / rows_per_frame();
    const FrameIndex frame = frames_[nth];
    slab.planes_before = nth * box_.size[2];
    for (const Box& band : bands_of(slab.box)) {
      const geometry::Selection selection{level_, band.start, band.size, {1, 1, 1}, frame};
      const SliceOrder order{
          .scan = scan_.name,
          .asked_at = asked_at_.value_or(Clock::now()),
          .stop = stop_.get_token(),
          .box = ops::BoxOrder{.version = scan_.version,
                               .select = [selection](const ScanInfo&) { return selection; },
                               .bulk = true},
          .box_voxels = band.voxels(),
          .lease = slab.lease};
      const Time give_up_at = asked_at_.value_or(Clock::now() + kPatience);
      boost::asio::co_spawn(
          executor_,
          read_band(commons_, readers_, connection_, order, encoder(band, frame), give_up_at, reduced_),
          [done = slab.coming.emplace_back(executor_).setter()](const std::exception_ptr& error,
                                                                Result<Reply> result) {
            done(error ? fail(Code::internal, "the read failed") : std::move(result));
          });
    }
    rows_started_ += std::uint64_t{slab.box.size[1]} * slab.box.size[2];
    slabs_.push_back(std::move(slab));
  }

  [[nodiscard]] Encode encoder(const Box& band, FrameIndex frame) const {
    const Volume shape{.dims = scan_.volume.dims,
                       .type = scan_.volume.type,
                       .time_points = scan_.volume.time_points,
                       .channels = scan_.volume.channels};
    return [file = file_, crc = crc_, shape, band, frame](const Slice& read) -> Result<Reply> {
      if (crc) {
        client::VolumeCrc own(shape);
        own.add(read.pixels, band, band);
        *crc ^= client::crc_in_frame(shape, shape.number_of(frame), own.value());
      }
      if (!file->converts()) return bare_voxels(read);
      const auto room = std::make_shared<Bytes>();
      return Reply{.body = file->convert(read.pixels, *room), .storage = room};
    };
  }

  Commons& commons_;
  const std::shared_ptr<Readers> readers_;
  const std::uint64_t connection_;
  const Executor executor_;
  const ScanInfo scan_;
  const std::vector<FrameIndex> frames_;
  const std::uint32_t level_;
  const Box box_;
  const std::shared_ptr<const FlatFile> file_;
  std::shared_ptr<std::atomic<std::uint32_t>> crc_;  // Null unless the box is the whole scan.
  std::optional<Time> asked_at_;  // Until the first slab has come, the request's deadline holds.
  std::stop_source stop_;
  std::stop_callback<std::function<void()>> on_leaving_;
  std::shared_ptr<Lookout> lookout_;  // Null if the version has just been replaced.
  const std::shared_ptr<Result<>> outlook_ = std::make_shared<Result<>>();  // What that has found.
  ops::Version reduced_;                                                    // As for read_band.
  std::deque<Slab> slabs_;
  std::uint64_t rows_started_ = 0;  // In all frames.
  std::size_t pieces_sent_ = 0;     // Of the first slab.
  ByteView at_hand_;                // What `begin` has left of a piece.
};

}  // namespace

Async<Result<Pieces>> download_frame(Call call, ScanInfo scan, FrameIndex frame, Box box) {
  FlatFile file(FlatFormat::raw, scan, scan.volume);
  const auto download = std::make_shared<Download>(call, co_await own_executor(), std::move(scan), 0, box,
                                                   std::move(file), std::vector{frame});
  MT_CO_TRY(co_await download->prepare());
  co_return Pieces([download] { return download->next(); });
}

Async<Result<Reply>> export_scan(Call call) {
  constexpr std::array kExtensions{"raw", "nii", "nrrd"};  // By FlatFormat.
  Params& params = call.request.params;
  const auto format = params.choice<FlatFormat>("format", {kExtensions[0], kExtensions[1], kExtensions[2]});
  const auto level = params.number<std::uint32_t>("level").value_or(0);
  const auto start = params.numbers<std::uint32_t, 3>("start");
  const auto size = params.numbers<std::uint32_t, 3>("size");
  const auto skip = params.number<std::uint64_t>("skip").value_or(0);
  const bool versioned = params.has("version");
  if (skip > 0 && !versioned) params.reject("skip needs a version, or the file could mix two");
  const FramePick frames = read_frames(params);
  if (!format) params.reject("an export needs a format: nii, nrrd or raw");
  if (start && !size) params.reject("start needs a size");
  const ScanInfo scan = MT_CO_TRY(co_await call.open_expected());
  MT_CO_TRY(call.request.check_resumption(scan, versioned));

  Box box{start.value_or(Dims{}), size.value_or(Dims{})};
  const Volume part = MT_CO_TRY(formats::part_of(scan, level, size ? std::optional(box) : std::nullopt));
  const Volume volume = MT_CO_TRY(picked_volume(part, frames));
  box.size = volume.dims;
  const FlatFormat chosen = format.value_or(FlatFormat::raw);
  FlatFile file(chosen, scan, volume);
  std::vector<FrameIndex> in_order = frames_in_order(volume, frames, file.time_runs_fastest());
  const auto download = std::make_shared<Download>(call, co_await own_executor(), scan, level, box,
                                                   std::move(file), std::move(in_order));
  MT_CO_TRY(co_await download->prepare());  // So an outage gets a status, and not a short body.
  const std::uint64_t file_bytes = download->header().size() + download->voxel_bytes_in_all();
  if (skip >= file_bytes)
    co_return fail(Code::invalid, "skip must be less than the file's {} bytes", file_bytes);
  const Reply first =
      MT_CO_TRY(co_await download->begin(skip, std::min(kLeastFirstBytes, file_bytes - skip)));
  co_return Reply{
      .content_type = "application/octet-stream",
      .headers = {{"Content-Disposition",
                   fmt::format("attachment; filename=scan.{}", kExtensions.at(std::to_underlying(chosen)))},
                  {"Microtome-Version", std::to_string(scan.version)},
                  {"Microtome-Size", fmt::format("{}", fmt::join(box.size, ","))}},
      .body = first.body,
      .storage = first.storage,
      .more_bytes = file_bytes - skip - first.body.size(),
      .more = [download] { return download->next(); }};
}

}  // namespace microtome::gateway
