#include "gateway/dicomweb/retrieve.h"

#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "formats/text.h"
#include "gateway/dicomweb/file_start.h"
#include "gateway/voxels.h"

namespace microtome::gateway::dicomweb {
namespace {

constexpr std::size_t kMetadataBytes = 8 * kKiB;  // Of an image, at most, with its compressed form.

// A body of the type multipart/related.
class Parts {
 public:
  explicit Parts(std::string_view type) : type_(type) {}

  // Whether an Accept header allows such parts, uncompressed.
  [[nodiscard]] bool suit(std::string_view accept) const {
    std::string plain = formats::lower(accept);
    std::erase_if(plain, [](char c) { return c == '"' || c == ' ' || c == '\t'; });
    const auto allows = [&](std::string_view word) {
      const std::string_view value = word.substr(word.find('=') + 1);
      if (word.starts_with("type=")) return value == type_ || value == "*/*" || value == "application/*";
      if (word.starts_with("transfer-syntax=")) return value == "*" || value == kExplicitLittleEndian;
      if (word.starts_with("q=")) return formats::parse_number(value) > 0;
      return word.contains('=') || word == "multipart/related" || word == "multipart/*" || word == "*/*";
    };
    return plain.empty() || std::ranges::any_of(formats::split(plain, ","), [&](std::string_view range) {
             return std::ranges::all_of(formats::split(range, ";"), allows);
           });
  }

  [[nodiscard]] Reply refuse() const {
    return refusal(
        406, fmt::format("this is sent only as multipart/related with the type {} and the transfer syntax {}",
                         type_, kExplicitLittleEndian));
  }
  [[nodiscard]] std::string content_type() const {
    return fmt::format("multipart/related; type=\"{}\"; boundary={}", type_, boundary_);
  }
  [[nodiscard]] std::string before_each() const {
    return fmt::format("--{}\r\nContent-Type: {}; transfer-syntax={}\r\n\r\n", boundary_, type_,
                       kExplicitLittleEndian);
  }
  [[nodiscard]] std::string after(bool last) const { return last ? "\r\n--" + boundary_ + "--\r\n" : "\r\n"; }

 private:
  std::string_view type_;
  // Nobody can store voxels that spell it.
  std::string boundary_ = to_string(boost::uuids::random_generator()());
};

Box box_of(const Images& images) {
  const Dims& dims = images.series.scan().volume.dims;
  return {{0, 0, images.first}, {dims[0], dims[1], images.count}};
}

// A trial: the frames of one extent's depth share a read. It keeps each token's last few, with no expiry, so
// it is not fit for use. See journal/dicomweb.md.
class Slabs {
 public:
  using Done = std::function<void(Result<Reply>)>;

  // Returns whether the caller must read the slab, and then call `fill`.
  bool await(const std::string& key, Done done) {
    const std::scoped_lock lock(mutex_);
    const auto [slab, fresh] = slabs_.try_emplace(key);
    if (slab->second.read) return done(*slab->second.read), false;
    slab->second.waiters.push_back(std::move(done));
    return fresh;
  }

  void fill(const std::string& key, const Result<Reply>& read) {
    const std::scoped_lock lock(mutex_);
    slabs_[key].read = read;
    for (const Done& done : std::exchange(slabs_[key].waiters, {})) done(read);
    filled_.push_back(key);
    if (filled_.size() <= 4) return;
    slabs_.erase(filled_.front());
    filled_.pop_front();
  }

 private:
  struct Slab {
    std::optional<Result<Reply>> read;
    std::vector<Done> waiters;
  };
  std::mutex mutex_;
  std::map<std::string, Slab> slabs_;
  std::deque<std::string> filled_;
};

// One file after another, as pieces of a body. Each series is read as a download is.
class Files {
 public:
  Files(const Call& call, Parts parts, std::vector<Images> wanted)
      : request_(call.request),
        call_{request_, call.readers, call.connection, call.commons},
        parts_(std::move(parts)),
        wanted_(std::move(wanted)) {}
  Files(const Files&) = delete;
  Files& operator=(const Files&) = delete;
  ~Files() = default;

  [[nodiscard]] std::uint64_t bytes() const {
    std::uint64_t sum = parts_.after(true).size() - parts_.after(false).size();
    for (const auto& [series, first, count] : wanted_) {
      DataSet image = series.image_attributes();
      for (std::uint32_t plane = first; plane < first + count; ++plane)
        sum += start_of(series, image, plane).size() + series.plane_bytes() + end_of(series, false).size();
    }
    return sum;
  }

  Async<Result<>> start_series() {
    const Images& images = wanted_[series_];
    const ScanInfo& scan = images.series.scan();
    image_ = images.series.image_attributes();
    voxels_ = MT_CO_TRY(co_await download_frame(call_, scan, images.series.frame(), box_of(images)));
    co_return Result<>();
  }

  Async<Result<Reply>> next() {
    if (!voxels_) {
      request_.arrived_at = Clock::now();
      MT_CO_TRY(co_await start_series());
    }
    const Images& images = wanted_[series_];
    if (!pixel_bytes_left_) {
      pixel_bytes_left_ = images.series.plane_bytes();
      co_return text_reply(start_of(images.series, image_, images.first + sent_));
    }
    if (const std::size_t left = *pixel_bytes_left_; left > 0) {
      Reply piece = MT_CO_TRY(co_await voxels_());
      pixel_bytes_left_ = left - piece.body.size();
      co_return piece;
    }
    pixel_bytes_left_.reset();
    if (++sent_ == images.count) {
      sent_ = 0;
      voxels_ = nullptr;
      ++series_;
    }
    co_return text_reply(end_of(images.series, series_ == wanted_.size()));
  }

 private:
  std::string start_of(const Series& series, DataSet& image, std::uint32_t plane) const {
    series.place(image, plane);
    return parts_.before_each() +
           file_start(image, series.pixel_tag(), series.plane_bytes() + (series.plane_bytes() % 2));
  }

  [[nodiscard]] std::string end_of(const Series& series, bool last) const {
    return std::string(series.plane_bytes() % 2, '\0') + parts_.after(last);
  }

  Request request_;
  Call call_;
  const Parts parts_;
  const std::vector<Images> wanted_;
  std::size_t series_ = 0;
  std::uint32_t sent_ = 0;                       // Files of that series.
  std::optional<std::size_t> pixel_bytes_left_;  // Absent between files.
  DataSet image_;
  Pieces voxels_;
};

}  // namespace

Async<Result<Reply>> send_metadata(Call call, std::vector<Images> wanted) {
  std::size_t bytes = 0;
  for (const Images& images : wanted)
    bytes += images.count * (kMetadataBytes + (2 * call.request.site.size()));
  const auto lease = std::make_shared<Budget::Lease>(call.commons.budget,
                                                     Party{call.readers->user()->account(), call.connection});
  MT_CO_TRY(co_await wait_for_memory(*lease, bytes, Clock::now() + kMemoryPatience, call.request.stop));
  co_return co_await on_pool(call.commons.heavy_encoders, Time::max(), [&]() -> Result<Reply> {
    std::string text;
    for (const auto& [series, first, count] : wanted) {
      DataSet image = series.image_attributes();
      for (std::uint32_t plane = first; plane < first + count; ++plane) {
        series.place(image, plane);
        image.put_link(series.pixel_tag(), series.url(call.request.site, plane) + "/frames/1");
        text += (text.empty() ? '[' : ',') + dump(image.json());
      }
    }
    Reply reply = text_reply(std::move(text) + ']');
    reply.content_type = kDicomJson;
    reply.lease = lease;
    if (takes_gzip(call.request)) compress(reply);
    return reply;
  });
}

Async<Result<Reply>> send_frame(Call call, Images wanted) {
  const Parts parts("application/octet-stream");
  if (!parts.suit(call.request.accept)) co_return parts.refuse();
  static Slabs slabs;
  const std::uint32_t first = wanted.first - (wanted.first % geometry::kExtentStep);
  const Box box = box_of(
      {wanted.series, first, std::min<std::uint32_t>(geometry::kExtentStep, wanted.series.planes() - first)});
  const geometry::Selection plane{0, box.start, box.size, {1, 1, 1}, wanted.series.frame()};
  const ops::BoxOrder order{.version = wanted.series.scan().version,
                            .select = [plane](const ScanInfo&) { return plane; },
                            .bulk = !is_light(plane)};
  Request request = call.request;
  request.path = {"v1", "scans", wanted.series.scan().name};
  SliceOrder placed = MT_CO_TRY(
      co_await box_order({request, call.readers, call.connection, call.commons}, order, box.voxels()));
  const std::string key = fmt::format("{} {} {}", wanted.series.uid(), first, call.request.token);
  Future<Result<Reply>> slab(co_await own_executor());
  if (slabs.await(key, slab.setter()))
    slabs.fill(key, co_await read_box(call.commons, call.readers, call.connection, std::move(placed), {}));
  Reply pixels = MT_CO_TRY(co_await slab.get());
  pixels.lease = nullptr;
  pixels.body =
      pixels.body.subspan((wanted.first - first) * wanted.series.plane_bytes(), wanted.series.plane_bytes());
  Reply reply = text_reply(parts.before_each());
  reply.content_type = parts.content_type();
  reply.more_bytes = pixels.body.size() + parts.after(true).size();
  const auto at_once = [](Reply piece) -> Async<Result<Reply>> { co_return piece; };
  reply.more = [=, next = std::move(pixels)]() mutable {
    return at_once(std::exchange(next, text_reply(parts.after(true))));
  };
  co_return reply;
}

Async<Result<Reply>> send_files(Call call, std::vector<Images> wanted) {
  const Parts parts("application/dicom");
  if (!parts.suit(call.request.accept)) co_return parts.refuse();
  const auto files = std::make_shared<Files>(call, parts, std::move(wanted));
  MT_CO_TRY(co_await files->start_series());
  const std::uint64_t bytes = MT_CO_TRY(co_await on_pool(
      call.commons.heavy_encoders, Time::max(), [&]() -> Result<std::uint64_t> { return files->bytes(); }));
  co_return Reply{
      .content_type = parts.content_type(), .more_bytes = bytes, .more = [files] { return files->next(); }};
}

}  // namespace microtome::gateway::dicomweb
