#include "gateway/call.h"

#include "gateway/floor.h"

namespace microtome::gateway {
namespace {

// Queues an open, unless `instead` has an answer when its turn comes.
Async<Result<ops::Version>> open_unless(const std::shared_ptr<User>& user, const std::string& name,
                                        Time asked_at, std::function<std::optional<ops::Version>()> instead) {
  Cluster& cluster = user->cluster();
  return on_pool(cluster.catalog_reads, cluster.patience(asked_at),
                 [=, instead = std::move(instead), queued_at = Clock::now()]() -> Result<ops::Version> {
                   user->cluster().note_turn(queued_at);
                   if (const auto known = instead()) return *known;
                   return user->open(name, asked_at);
                 });
}

}  // namespace

Async<Result<ops::Version>> open_scan(const std::shared_ptr<User>& user, const std::string& name,
                                      Time asked_at) {
  return open_unless(user, name, asked_at, [=, queued_at = Clock::now()] {
    const ops::Version shared = user->opened_since(name, queued_at);
    return shared ? std::optional(shared) : std::nullopt;
  });
}

Async<Result<ops::Version>> open_if_below(std::shared_ptr<User> user, std::string name, std::uint64_t floor,
                                          Time asked_at) {
  if (user->opened(name, floor)) co_return ops::Version();
  const auto none = [=] { return user->opened(name, floor) ? std::optional(ops::Version()) : std::nullopt; };
  co_return co_await open_unless(user, name, asked_at, none);
}

std::uint64_t expected_version(Params& params) {
  const auto version = params.number<std::uint64_t>("version");
  if (version == 0) params.reject("version numbers start at 1");
  return version.value_or(0);
}

Async<Result<ops::Version>> Call::open() const {
  return open_scan(readers->user(), request.path[2], request.asked_at());
}

Async<Result<ops::Version>> Call::reach(std::uint64_t version) const {
  return open_if_below(readers->user(), request.path[2], version, request.asked_at());
}

Async<Result<ScanInfo>> Call::open_expected() const {
  const std::uint64_t expected = expected_version(request.params);
  MT_CO_TRY(request.params.finish());
  const ScanInfo scan = MT_CO_TRY(co_await open())->record.info;
  MT_CO_TRY(check_version(scan, expected));
  co_return scan;
}

}  // namespace microtome::gateway
