// microtome._native: the C++ client, with no policy of its own. Voxels cross by the buffer protocol and
// never through NumPy's C interface, so one build is right for NumPy 1 and 2.
#include <pybind11/stl.h>
#include <unistd.h>

#include <condition_variable>

#include "base/json.h"
#include "base/shared_state.h"
#include "callback_source.h"
#include "catalog/drafts.h"
#include "catalog/edits.h"
#include "client/pairing.h"
#include "client/replacement.h"
#include "client/statistics.h"
#include "flow/group.h"
#include "formats/image.h"
#include "formats/levels.h"
#include "formats/phantom_source.h"
#include "marks.h"
#include "microtome/client.h"
#include "microtome/files.h"
#include "microtome/plane.h"
#include "rendering.h"
#include "waiting.h"

namespace microtome::python {
namespace {

using formats::OpenOptions;

// A forked child has none of the client's threads, so it must not wait for them.
std::shared_ptr<Client> connect(const std::string& cluster) {
  std::unique_ptr<Client> client =
      run_interruptibly([&](const std::stop_token& stop) -> Result<std::unique_ptr<Client>> {
        return Client::connect(MT_TRY(ClientConfig::load(cluster)), {}, {stop});
      });
  return {client.release(), [owner = ::getpid()](Client* ended) {
            if (::getpid() == owner) without_gil([&] { delete ended; });
          }};
}

// A slice in flight. Dropping it cancels the slice.
class PendingSlice {
 public:
  // With `like`, the plane is laid out in that scan.
  PendingSlice(Client& client, const std::string& name, std::uint64_t floor, const PlaneSpec& plane,
               const std::optional<ScanInfo>& like, double asked_s, bool background) {
    const auto place = [plane, like](const ScanInfo& version) -> Result<SliceRequest> {
      if (!like) return plane.resolve_in(version);
      return MT_TRY(plane.on_grid_of(like->volume, version.volume)).resolve_in(version);
    };
    unwrap(plane.check());
    const auto promise = std::make_shared<std::promise<Result<Slice>>>();
    future_ = promise->get_future();
    const WithoutGil unlocked;
    client.slice_async(name, {},
                       {.min_version = floor,
                        .stop = stop_.get_token(),
                        .asked_at = time_of(asked_s),
                        .place = place,
                        .background = background},
                       [promise, ended_at = ended_at_](Result<Slice> slice) {
                         *ended_at = Clock::now();
                         promise->set_value(std::move(slice));
                       });
  }
  // A stop takes the client's locks, which a forked child may have inherited locked.
  ~PendingSlice() {
    if (::getpid() == owner_) stop_.request_stop();
  }

  Slice wait() {
    await(future_);
    return unwrap(future_.get());
  }
  // Only after `wait`. When its outcome was ready, on the clock of `asked_s`.
  [[nodiscard]] double ended_s() const {
    return std::chrono::duration<double>(ended_at_->time_since_epoch()).count();
  }

 private:
  pid_t owner_ = ::getpid();
  std::shared_ptr<Time> ended_at_ = std::make_shared<Time>();
  std::stop_source stop_;
  std::future<Result<Slice>> future_;
};

// Passes a transfer's progress from its thread to Python's. The transfer waits for the last report, so that
// an exception from that one cancels it too.
class Progress {
 public:
  void note(const std::stop_token& stop, std::uint64_t done_bytes, std::uint64_t total_bytes) {
    std::unique_lock lock(mutex_);
    noted_ = {done_bytes, total_bytes};
    if (done_bytes == total_bytes) changed_.wait(lock, stop, [this] { return reported_ == noted_; });
  }

  void report(const py::object& progress) {
    std::unique_lock lock(mutex_);
    const Counts now = noted_;
    if (now.first == now.second && now == reported_) return;
    lock.unlock();
    call(progress, now.first, now.second);
    lock.lock();
    reported_ = now;
    changed_.notify_all();
  }

 private:
  using Counts = std::pair<std::uint64_t, std::uint64_t>;  // Bytes done, and in all.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Counts noted_;
  Counts reported_;
};

// Runs work(TransferOptions), and reports its progress on the calling thread. `grace` is as for run_to_end.
template <class Work>
auto transfer(std::size_t memory_bytes, const py::object& progress, const Work& work,
              std::optional<Duration> grace = {}) {
  const auto shared = std::make_shared<Progress>();
  const auto run = [=, wanted = !progress.is_none()](const std::stop_token& stop) {
    TransferOptions options{.memory_bytes = memory_bytes, .stop = stop};
    if (wanted) options.progress = std::bind_front(&Progress::note, shared, stop);
    return work(options);
  };
  return run_to_end(run, [&] { shared->report(progress); }, grace);
}

// The new version, and an object for the caller to hold until it returns. An ingest that raises has stored
// nothing, unless a note on the exception says otherwise. Ctrl-C that came too late is raised only after the
// return.
using Stored = std::pair<ScanInfo, py::object>;

Stored settle(Outcome<ScanInfo> outcome) {
  auto& [result, interruption] = outcome;
  if (!interruption) return {unwrap(std::move(result)), py::none()};
  const py::object& exception = interruption->value();
  if (!result) {
    if (result.error().code == Code::unavailable) call(exception.attr("add_note"), result.error().message);
    throw *std::move(interruption);
  }
  call(exception.attr("add_note"),
       result->version == 0
           ? "the share was already stored"
           : fmt::format("{} was already committed as version {}", dump(result->name), result->version));
  if (!interruption->matches(PyExc_KeyboardInterrupt)) throw *std::move(interruption);
  return {*std::move(result), hold_back(exception)};
}

// Any call to a file system or an array can hang, so an ingest or export may be left to end by itself once it
// is interrupted. It keeps by this what needs the GIL for its end.
template <class T>
std::shared_ptr<T> for_any_thread(const std::shared_ptr<T>& object) {
  return {object.get(), [kept = object](T*) mutable {
            const WithGil locked;
            kept.reset();
          }};
}

constexpr Duration kIngestGrace = 8s;  // To learn the outcome of a commit.

Stored ingest_array(const std::shared_ptr<Client>& owner, const std::string& name, const std::string& volume,
                    bool any_box, bool reread, const std::string& fingerprint, const py::function& read,
                    const IngestOptions& wanted, std::size_t memory_bytes, const py::object& progress) {
  const auto source = for_any_thread(std::make_shared<CallbackSource>(
      unwrap(decode<Volume>(unwrap(parse_json(volume)))), any_box ? Access::any_box : Access::planes_in_order,
      fingerprint, read));
  const auto work = [=, client = for_any_thread(owner)](const TransferOptions& options) {
    IngestOptions how = wanted;
    static_cast<TransferOptions&>(how) = options;
    if (reread) source->reread_until(options.stop);
    return client->ingest(name, *source, how);
  };
  return settle(transfer(memory_bytes, progress, work, kIngestGrace));
}

Stored ingest_path(const std::shared_ptr<Client>& owner, const std::string& name, const std::string& path,
                   OpenOptions open, const IngestOptions& wanted, std::size_t memory_bytes,
                   const py::object& progress) {
  open.memory_bytes = memory_bytes / 4;
  const auto work = [=, client = for_any_thread(owner)](const TransferOptions& options) -> Result<ScanInfo> {
    IngestOptions how = wanted;
    static_cast<TransferOptions&>(how) = options;
    OpenOptions reading = open;
    reading.stop = options.stop;
    const auto source = MT_TRY(formats::open_input(path, reading));
    client::note_what_file_states(source->volume(), how);
    return client->ingest(name, *source, how);
  };
  return settle(transfer(memory_bytes, progress, work, kIngestGrace));
}

ScanInfo export_path(const std::shared_ptr<Client>& owner, const std::string& name, const std::string& path,
                     std::uint32_t level, const std::optional<std::pair<Dims, Dims>>& corners,
                     std::uint64_t version, std::optional<std::uint32_t> time,
                     std::optional<std::uint32_t> channel, std::size_t memory_bytes,
                     const py::object& progress) {
  constexpr Duration kGrace = 5s;  // To remove its draft.
  const auto box = corners ? std::optional(Box{corners->first, corners->second}) : std::nullopt;
  const auto work = [=, client = for_any_thread(owner)](const TransferOptions& options) {
    return export_file(*client, name, path, {options, box, {}, level, version, {time, channel}});
  };
  return transfer(memory_bytes, progress, work, kGrace).get();
}

std::string measure(Client& client, const std::string& name, StatisticsOptions how, std::size_t memory_bytes,
                    const py::object& progress) {
  const auto work = [&](const TransferOptions& options) -> Result<std::string> {
    static_cast<TransferOptions&>(how) = options;
    return dump(statistics_json(MT_TRY(client.statistics(name, how))));
  };
  return transfer(memory_bytes, progress, work).get();
}

py::bytes encode_slice(const Slice& slice, const std::string& extension,
                       const std::optional<std::pair<double, double>>& range, bool black_outside) {
  const auto window = range ? std::optional(DisplayWindow{range->first, range->second}) : std::nullopt;
  const Bytes file = run_interruptibly([&](const std::stop_token&) -> Result<Bytes> {
    return formats::encode_image(slice, MT_TRY(formats::image_format("slice" + extension)), window,
                                 black_outside);
  });
  return {reinterpret_cast<const char*>(file.data()), file.size()};
}

// `out` is a one-dimensional buffer of bytes.
void read_box(Client& client, const ScanInfo& scan, std::uint32_t level, const Dims& start, const Dims& size,
              const Dims& step, std::uint32_t time, std::uint32_t channel, const py::buffer& out) {
  const py::buffer_info buffer = out.request(true);
  const std::span voxels(static_cast<std::byte*>(buffer.ptr), buffer.size);
  run_interruptibly([&](const std::stop_token& stop) {
    return client.read_box(scan, level, {start, size}, voxels, stop, step, {time, channel});
  });
}

// The standard library throws these when it cannot start a thread or have memory.
void translate_shortage(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const std::system_error& error) {
    set_error({Code::internal, error.what()});
  } catch (const std::bad_alloc&) {
    set_error({Code::internal, "out of memory"});
  }
}

void bind_options(py::module_& module) {
  py::class_<PlaneSpec>(module, "PlaneSpec")
      .def(py::init())
      .def_readwrite("origin", &PlaneSpec::origin)
      .def_readwrite("u", &PlaneSpec::u)
      .def_readwrite("v", &PlaneSpec::v)
      .def_readwrite("centre", &PlaneSpec::centre)
      .def_readwrite("normal", &PlaneSpec::normal)
      .def_readwrite("view", &PlaneSpec::view)
      .def_readwrite("position", &PlaneSpec::position)
      .def_readwrite("mm", &PlaneSpec::mm)
      .def_readwrite("size", &PlaneSpec::size)
      .def_readwrite("pixel", &PlaneSpec::pixel)
      .def_readwrite("path", &PlaneSpec::path)
      .def_readwrite("width", &PlaneSpec::width)
      .def_readwrite("angle", &PlaneSpec::angle)
      .def_readwrite("start", &PlaneSpec::start)
      .def_readwrite("offset", &PlaneSpec::offset)
      .def_readwrite("interp", &PlaneSpec::interp)
      .def_readwrite("fill", &PlaneSpec::fill)
      .def_readwrite("level", &PlaneSpec::level)
      .def_readwrite("time", &PlaneSpec::time)
      .def_readwrite("channel", &PlaneSpec::channel)
      .def_readwrite("in_level", &PlaneSpec::in_level)
      .def_readwrite("slab", &PlaneSpec::slab)
      .def_readwrite("samples", &PlaneSpec::samples)
      .def_readwrite("w", &PlaneSpec::w)
      .def_readwrite("thickness", &PlaneSpec::thickness)
      .def_readwrite("thickness_voxels", &PlaneSpec::thickness_voxels)
      .def_readwrite("for_display", &PlaneSpec::for_display);
  py::class_<ListOptions>(module, "ListOptions")
      .def(py::init())
      .def_readwrite("prefix", &ListOptions::prefix)
      .def_readwrite("contains", &ListOptions::contains)
      .def_readwrite("where", &ListOptions::where)
      .def_readwrite("deleted", &ListOptions::deleted)
      .def_readwrite("after", &ListOptions::after);
  py::class_<StatisticsOptions>(module, "StatisticsOptions")
      .def(py::init())
      .def_readwrite("version", &StatisticsOptions::expected_version)
      .def_readwrite("level", &StatisticsOptions::level)
      .def_readwrite("labels", &StatisticsOptions::labels)
      .def_readwrite("bins", &StatisticsOptions::bins)
      .def_readwrite("range", &StatisticsOptions::range)
      .def_property("time", nullptr,
                    [](StatisticsOptions& how, std::uint32_t time) { how.frame.time = time; })
      .def_property("channel", nullptr,
                    [](StatisticsOptions& how, std::uint32_t channel) { how.frame.channel = channel; })
      .def_property("box", nullptr, [](StatisticsOptions& how, const std::array<Dims, 2>& box) {
        how.box = {box[0], box[1]};
      });
  py::class_<IngestOptions>(module, "IngestOptions")
      .def(py::init())
      .def_readwrite("replace", &IngestOptions::replace)
      .def_readwrite("tags", &IngestOptions::tags)
      .def_property(
          "share", nullptr,
          [](IngestOptions& how, std::array<std::uint32_t, 2> share) { how.share = {share[0], share[1]}; })
      .def_property("stated", nullptr,
                    [](IngestOptions& how, std::array<bool, 4> stated) {
                      how.stated = {stated[0], stated[1], stated[2], stated[3]};
                    })
      .def_property("metadata", nullptr, [](IngestOptions& how, const std::optional<std::string>& word) {
        if (word) how.metadata = *word == "keep" ? Metadata::keep : Metadata::drop;
      });
  py::class_<OpenOptions>(module, "OpenOptions")
      .def(py::init())
      .def_readwrite("dims", &OpenOptions::dims)
      .def_property("type", nullptr,
                    [](OpenOptions& open, const std::string& type) { open.type = unwrap(parse_type(type)); })
      .def_readwrite("spacing", &OpenOptions::spacing_mm)
      .def_readwrite("series", &OpenOptions::series)
      .def_readwrite("time", &OpenOptions::time)
      .def_readwrite("channel", &OpenOptions::channel)
      .def_property(
          "depth", nullptr,
          [](OpenOptions& open, const std::string& word) { open.depth = unwrap(formats::parse_depth(word)); })
      .def_property(
          "order", nullptr,
          [](OpenOptions& open, const std::string& word) { open.order = unwrap(formats::parse_order(word)); })
      .def_readwrite("absent_is_blank", &OpenOptions::absent_is_blank)
      .def_readwrite("resample", &OpenOptions::resample)
      .def_readwrite("keep_patient", &OpenOptions::keep_patient)
      .def_readwrite("round", &OpenOptions::round)
      .def_readwrite("labels", &OpenOptions::labels);
}

void bind_results(py::module_& module) {
  py::class_<ScanInfo>(module, "ScanInfo")
      .def(py::init(
          [](const std::string& json) { return unwrap(decode<ScanInfo>(unwrap(parse_json(json)))); }))
      .def_readonly("name", &ScanInfo::name)
      .def_readonly("version", &ScanInfo::version)
      .def_readonly("epoch", &ScanInfo::layout_epoch)
      .def("levels", [](const ScanInfo& scan) {
        std::vector<std::string> levels;
        for (const ScanInfo& level : formats::levels_of(scan)) levels.push_back(dump(level));
        return levels;
      });
  py::class_<Slice>(module, "Slice", py::buffer_protocol())
      .def_buffer([](const Slice& slice) {
        return py::buffer_info(reinterpret_cast<std::uint8_t*>(slice.pixels.data()),
                               std::ssize(slice.pixels));
      })
      .def_readonly("width", &Slice::width)
      .def_readonly("height", &Slice::height)
      .def_readonly("level", &Slice::level)
      .def_readonly("coarse", &Slice::coarse)
      .def_property_readonly("affine", &pixel_affine)
      .def_property_readonly("grid", &pixel_grid)
      .def_property_readonly("coordinates",
                             [](const Slice& slice) { return coordinates_of(slice.scan->volume); })
      .def("doubt", [](const Slice& slice,
                       const ScanInfo& other) { return client::pairing_doubt(*slice.scan, other); })
      .def("encode", &encode_slice)
      .def_property_readonly("version", [](const Slice& slice) { return slice.scan->version; })
      .def_property_readonly("epoch", [](const Slice& slice) { return slice.scan->layout_epoch; })
      .def("rows",
           [](const Slice& slice) {
             static_assert(sizeof(Row) == 6 * sizeof(double));
             const std::vector<Row> rows = reformat_rows(slice);
             return py::bytes(reinterpret_cast<const char*>(rows.data()), rows.size() * sizeof(Row));
           })
      .def_property_readonly("curved", [](const Slice& slice) { return slice.request.curve.has_value(); })
      .def("vectors",
           [](const Slice& slice, std::uint32_t level) {
             return formats::vectors_in_level(slice.request, *slice.scan, level);
           })
      .def("scan", [](const Slice& slice) { return *slice.scan; });
  py::class_<PendingSlice>(module, "PendingSlice")
      .def(py::init<Client&, const std::string&, std::uint64_t, const PlaneSpec&,
                    const std::optional<ScanInfo>&, double, bool>(),
           py::keep_alive<1, 2>())
      .def("wait", &PendingSlice::wait)
      .def("ended_s", &PendingSlice::ended_s);
}

// Binds a method of Client that takes `Arguments`, and then its CallOptions.
template <class... Arguments>
auto blocking(auto method) {
  return [method](Client& client, const Arguments&... arguments) {
    return run_interruptibly(
        [&](const std::stop_token& stop) { return (client.*method)(arguments..., {stop}); });
  };
}

void bind_client(py::module_& module) {
  using std::string;
  using std::uint64_t;
  py::class_<Client, std::shared_ptr<Client>>(module, "Client")
      .def(py::init(&connect))
      .def("open",
           [](Client& client, const string& name, double asked_s) {
             return run_interruptibly(
                 [&](const std::stop_token& stop) { return client.open(name, {stop, time_of(asked_s)}); });
           })
      .def("list",
           [](Client& client, ListOptions options) {
             // All pages come as one, since a rename can revise an earlier page.
             std::vector<ScanInfo> scans;
             while (add_page(scans, blocking<ListOptions>(&Client::list)(client, options), options)) {
             }
             return without_gil([&] { return std::pair(dump(scans), false); });
           })
      .def("remove", blocking<string>(&Client::remove))
      .def("drafts",
           [](Client& client, const string& prefix) {
             return dump(blocking<string>(&Client::drafts)(client, prefix));
           })
      .def("remove_drafts", blocking<string>(&Client::remove_drafts))
      .def("purge", blocking<string>(&Client::purge))
      .def("undelete", blocking<string, uint64_t>(&Client::undelete))
      .def("protect", blocking<string, bool, uint64_t>(&Client::protect))
      .def("rename", blocking<string, string>(&Client::rename))
      .def("correct",
           [](Client& client, const string& name, const string& changes, uint64_t version) {
             return blocking<string, ScanChanges, uint64_t>(&Client::correct)(
                 client, name, unwrap(decode<ScanChanges>(unwrap(parse_json(changes)))), version);
           })
      .def("ingest_array", &ingest_array)
      .def("ingest_path", &ingest_path)
      .def("stats", &measure)
      .def("marks", &list_marks)
      .def("change_marks", &change_marks)
      .def("export", &export_path)
      .def("read_box", &read_box);
}

}  // namespace
}  // namespace microtome::python

PYBIND11_MODULE(_native, module) {
  // By then no client will be destroyed, but those of daemon threads still run.
  Py_AtExit(microtome::close_shared_state);
  pybind11::register_local_exception_translator(microtome::python::translate_shortage);
  microtome::python::bind_options(module);
  microtome::python::bind_results(module);
  microtome::python::bind_client(module);
  microtome::python::bind_rendering(module);
}
