#include "microtome/client.h"

#include <cstdio>
#include <future>
#include <ranges>

#include "base/catching.h"
#include "client/known_nodes.h"
#include "client/parts.h"

namespace microtome {
namespace {

std::unexpected<Error> replaced(const ScanInfo& scan, std::uint64_t version) {
  return fail(Code::conflict, "{} is now at version {}, not {}; open it again", scan.name, version,
              scan.version);
}

// Nobody is left to hear of an exception from `done`, and the client's other slices need its thread.
client::Viewer::Done guarded(client::Viewer::Done done) {
  return [done = std::move(done)](Result<Slice> slice) {
    const Result<> called = catching([&]() -> Result<> {
      if (done) done(std::move(slice));
      return {};
    });
    if (!called)
      (void)std::fprintf(stderr, "microtome: a slice's `done` failed: %s\n", called.error().message.c_str());
  };
}

// Another thread may have been shown newer versions since the rows were read. Those are listed again, since
// only a node can tell whether they still meet the conditions.
Result<> update_stale_rows(Client::Parts& parts, const ListOptions& options, const std::stop_token& stop,
                           std::vector<ScanInfo>& rows) {
  const auto is_fresh = [&](const ScanInfo& row) {
    ScanInfo newest = row;
    return parts.viewer->show(newest) && newest.version == row.version && newest.attributes == row.attributes;
  };
  for (int attempt = 0;; ++attempt) {
    std::vector<std::ptrdiff_t> stale;
    parts.engine->loop().run([&] {
      for (auto row = rows.begin(); row != rows.end(); ++row) {
        if (!is_fresh(*row)) stale.push_back(row - rows.begin());
      }
    });
    if (stale.empty()) return {};
    if (constexpr int kMostAttempts = 32; attempt == kMostAttempts)
      return fail(Code::unavailable, "the catalog lists older versions than this client has been shown");
    for (const std::ptrdiff_t index : stale | std::views::reverse) {
      const auto row = rows.begin() + index;
      const ListOptions one{.prefix = row->name, .limit = 1, .where = options.where};
      const ScanPage now = MT_TRY(parts.directory->within({stop})->list(one));
      if (now.scans.empty() || now.scans.front().name != row->name) {
        rows.erase(row);
      } else {
        *row = now.scans.front();
      }
    }
  }
}

}  // namespace

Result<catalog::ScanRecord> Client::Parts::open(const std::string& name, const CallOptions& call) const {
  const auto found = host->open(name, call);
  return engine->loop().run([&]() -> Result<catalog::ScanRecord> {
    if (!found && found.error().code == Code::not_found) viewer->forget(name);
    return MT_TRY(viewer->show(MT_TRY(found)))->record;
  });
}

Result<catalog::ScanRecord> Client::Parts::find(const ScanInfo& scan, const CallOptions& call) const {
  MT_TRY(check_floor(scan));
  const auto promise = std::make_shared<std::promise<Result<ops::Version>>>();
  auto found = promise->get_future();
  engine->loop().post([&, promise] {
    viewer->find(scan.name, {.min_version = scan.version, .stop = call.stop, .asked_at = call.asked_at},
                 [promise](Result<ops::Version> version) { promise->set_value(std::move(version)); });
  });
  const ops::Version version = MT_TRY(found.get());
  if (version->record.info.version != scan.version) return replaced(scan, version->record.info.version);
  return version->record;
}

Result<> Client::Parts::check_floor(const ScanInfo& scan) const {
  const std::uint64_t floor = engine->loop().run([&] { return viewer->floor(scan.name); });
  if (floor > scan.version) return replaced(scan, floor);
  return {};
}

Result<std::unique_ptr<Client>> Client::connect(const ClientConfig& config, const ClientOptions& options,
                                                const CallOptions& call) {
  const CallOptions request{call.stop, call.asked_at.value_or(Clock::now())};
  const wire::Credentials credentials{.token = config.token, .ca_pem = config.ca_pem};
  auto parts = std::make_unique<Parts>();
  parts->credentials = credentials;
  parts->rpc = MT_TRY(wire::Rpc::start(credentials));
  parts->directory =
      catalog::Directory::make(*parts->rpc, config.seeds, Runtime::real(), options.open_patience,
                               client::spare_seeds(config), options.busy_patience);
  parts->engine = MT_TRY(ops::Engine::start(credentials, options));
  parts->host =
      std::make_unique<client::ViewerHost>(*parts->engine, *parts->directory, config.ca_pem, options);
  parts->viewer = &parts->host->viewer();
  std::unique_ptr<Client> client(new Client(std::move(parts)));
  MT_TRY(client->parts_->host->opener().read_roster(*client->parts_->directory->within(request)));
  return client;
}

Client::Client(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

// A `done` may ask for another slice, which is owed its own `done`. If it always does, that has no end.
Client::~Client() {
  constexpr std::uint64_t kMostLateSlices = 16'384;
  const auto stop_and_count = [&] {
    parts_->viewer->stop();
    return parts_->slices_taken;
  };
  wire::Loop& loop = parts_->engine->loop();
  const std::uint64_t first = loop.run(stop_and_count);
  // What was posted before one count runs before the next, so two equal counts leave nothing behind.
  for (std::uint64_t seen = first; seen - first < kMostLateSlices;) {
    const std::uint64_t taken = loop.run(stop_and_count);
    if (std::exchange(seen, taken) == taken) break;
  }
  parts_->host->stop();
}

Result<ScanInfo> Client::open(const std::string& name, const CallOptions& call) {
  return open(name, 0, call);
}

Result<ScanInfo> Client::open(const std::string& name, std::uint64_t expected_version,
                              const CallOptions& call) {
  const catalog::ScanRecord record = MT_TRY(parts_->open(name, call));
  MT_TRY(check_version(record.info, expected_version));
  parts_->engine->loop().post([&parts = *parts_, name] {
    if (const auto version = parts.viewer->newest(name)) parts.engine->connect(version->nodes);
  });
  return record.info;
}

Result<ScanPage> Client::list(const ListOptions& options, const CallOptions& call) {
  ScanPage page = MT_TRY(parts_->directory->within(call)->list(options));
  if (options.deleted) return page;
  MT_TRY(update_stale_rows(*parts_, options, call.stop, page.scans));
  for (auto& [name, rows] : page.revised) MT_TRY(update_stale_rows(*parts_, options, call.stop, rows));
  return page.scans.empty() && page.more ? list(options, call) : page;
}

Result<> Client::remove(const std::string& name, const CallOptions& call) {
  MT_TRY(check_scan_name(name));
  MT_TRY(parts_->directory->within(call)->remove(name));
  parts_->engine->loop().run([&] { parts_->viewer->forget(name); });
  return {};
}

Result<> Client::check_token() {
  (void)MT_TRY(parts_->directory->hints({}));
  return {};
}

void Client::slice_async(const std::string& name, const SliceRequest& request, const SliceOptions& options,
                         std::function<void(Result<Slice>)> done) {
  parts_->engine->loop().post(
      [&parts = *parts_, name, request, options = options, done = guarded(std::move(done))]() mutable {
        ++parts.slices_taken;
        options.min_version = std::max(options.min_version, options.expected_version);
        parts.viewer->slice(name, request, options, std::move(done));
      });
}

Result<Slice> Client::slice(const std::string& name, const SliceRequest& request,
                            const SliceOptions& options) {
  SliceOptions timed = options;
  if (options.expected_version != 0) {
    timed.asked_at = options.asked_at.value_or(Clock::now());
    MT_TRY(open(name, options.expected_version, {timed.stop, timed.asked_at}));
  }
  const auto promise = std::make_shared<std::promise<Result<Slice>>>();
  auto slice = promise->get_future();
  slice_async(name, request, timed,
              [promise](Result<Slice> result) { promise->set_value(std::move(result)); });
  return slice.get();
}

void Client::limit_reading(double bytes_per_s) { parts_->engine->limit_reading(bytes_per_s); }

}  // namespace microtome
