#include <fmt/ranges.h>

#include <boost/asio/steady_timer.hpp>

#include "formats/flat_file.h"
#include "gateway/voxels.h"

namespace microtome::gateway {
namespace {

using formats::FlatFile;
using formats::FlatFormat;
using geometry::kExtentStep;

constexpr std::size_t kMostPartVoxels = 1 << 26;
constexpr std::size_t kPartsInBudget = 8;
constexpr Duration kPatience = 30s;  // For a busy gateway or cluster, once the file has begun.

// A box of one version, read in parts that follow each other in the file.
class Download {
 public:
  Download(const Call& call, const ScanInfo& scan, std::uint32_t level, const Box& box, FlatFile file)
      : request_(call.request),
        call_{request_, call.readers, call.connection, call.commons},
        version_(scan.version),
        level_(level),
        box_(box),
        file_(std::make_shared<FlatFile>(std::move(file))),
        copies_(file_->converts() ? file_->bytes_per_voxel() / voxel_bytes(scan.volume.type) : 0),
        most_voxels_(std::min(kMostPartVoxels, call.commons.budget.capacity() / kPartsInBudget /
                                                   ((copies_ + 1) * voxel_bytes(scan.volume.type)))) {}

  [[nodiscard]] ByteView header() const { return file_->header(); }
  [[nodiscard]] std::uint64_t voxel_bytes_in_all() const { return box_.voxels() * file_->bytes_per_voxel(); }

  // Reads the first part early, so that an outage gets a status and not a short body.
  Async<Result<>> start() {
    first_ = MT_CO_TRY(co_await read_part());
    co_return Result<>();
  }

  Async<Result<Reply>> next() {
    if (std::optional<Reply> first = std::exchange(first_, std::nullopt)) co_return *std::move(first);
    boost::asio::steady_timer timer(co_await own_executor());
    for (const Time give_up_at = Clock::now() + kPatience;;) {
      Result<Reply> part = co_await read_part();
      if (part || part.error().code != Code::overloaded || Clock::now() > give_up_at) co_return part;
      timer.expires_after(1s);
      co_await timer.async_wait(boost::asio::use_awaitable);
    }
  }

 private:
  // Whole planes if one fits, and otherwise rows. A part ends at the edge of an extent if it reaches one, so
  // that the next does not fetch those extents again.
  [[nodiscard]] geometry::Selection next_selection() const {
    const auto [width, height, depth] = box_.size;
    const auto y = static_cast<std::uint32_t>(rows_done_ % height);
    const auto z = static_cast<std::uint32_t>(rows_done_ / height);
    const std::uint32_t rows = std::max<std::size_t>(most_voxels_ / width, 1);
    geometry::Selection part{
        level_, {box_.start[0], box_.start[1] + y, box_.start[2] + z}, {width, height, 1}};
    if (rows < height) {
      part.size[1] = std::min(rows, height - y);
    } else {
      part.size[2] = std::min({rows / height, depth - z, kExtentStep - part.start[2] % kExtentStep});
    }
    return part;
  }

  Async<Result<Reply>> read_part() {
    const geometry::Selection part = next_selection();
    const SliceOrder order{.copies = copies_,
                           .box = ops::BoxOrder{.version = version_,
                                                .select = [part](const ScanInfo&) { return part; },
                                                .bulk = true},
                           .box_voxels = Box{{}, part.size}.voxels()};
    const auto encode = [file = file_](const Slice& read) -> Result<Reply> {
      if (!file->converts()) return Reply{.body = read.pixels, .storage = read.storage};
      const auto room = std::make_shared<Bytes>();
      return Reply{.body = file->convert(read.pixels, *room), .storage = room};
    };
    Result<Reply> reply = co_await send_box(call_, order, encode);
    if (reply) rows_done_ += std::uint64_t{part.size[1]} * part.size[2];
    co_return reply;
  }

  Request request_;
  Call call_;
  std::uint64_t version_;
  std::uint32_t level_;
  Box box_;
  std::shared_ptr<const FlatFile> file_;
  std::size_t copies_;
  std::size_t most_voxels_;
  std::uint64_t rows_done_ = 0;
  std::optional<Reply> first_;
};

}  // namespace

Async<Result<Reply>> export_scan(Call call) {
  constexpr std::array kExtensions{"raw", "nii", "nrrd"};  // By FlatFormat.
  Params& params = call.request.params;
  const auto format = params.choice<FlatFormat>("format", {kExtensions[0], kExtensions[1], kExtensions[2]});
  const auto version = params.number<std::uint64_t>("version");
  const auto level = params.number<std::uint32_t>("level").value_or(0);
  const auto start = params.numbers<std::uint32_t, 3>("start");
  const auto size = params.numbers<std::uint32_t, 3>("size");
  if (!format) params.reject("an export needs a format: nii, nrrd or raw");
  if (start && !size) params.reject("start needs a size");
  MT_CO_TRY(params.finish());

  const ScanInfo scan = MT_CO_TRY(co_await call.open())->record.info;
  MT_CO_TRY(ops::require_version(scan, version.value_or(scan.version)));
  Box box{start.value_or(Dims{}), size.value_or(Dims{})};
  const Volume volume = MT_CO_TRY(formats::part_of(scan, level, size ? std::optional(box) : std::nullopt));
  box.size = volume.dims;
  const FlatFormat chosen = format.value_or(FlatFormat::raw);
  const auto download = std::make_shared<Download>(call, scan, level, box, FlatFile(chosen, volume));
  MT_CO_TRY(co_await download->start());
  co_return Reply{
      .content_type = "application/octet-stream",
      .headers = {{"Content-Disposition",
                   fmt::format("attachment; filename=scan.{}", kExtensions.at(std::to_underlying(chosen)))},
                  {"Microtome-Version", std::to_string(scan.version)},
                  {"Microtome-Size", fmt::format("{}", fmt::join(box.size, ","))}},
      .body = download->header(),
      .more_bytes = download->voxel_bytes_in_all(),
      .more = [download] { return download->next(); }};
}

}  // namespace microtome::gateway
