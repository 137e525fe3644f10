#include "cluster/etcd/founding.h"

#include "catalog/directory.h"
#include "cluster/config.h"

namespace microtome::cluster {
namespace {

constexpr Duration kCallTimeout = 30s;
constexpr Duration kOpeningTime = 10s;

}  // namespace

Result<Founding> found_catalog(const Path& node_dir, const Waiting& waiting) {
  const NodeConfig config = MT_TRY(NodeConfig::load(node_dir));
  const auto rpc = MT_TRY(wire::Rpc::start(config.credentials()));
  Founding done;
  MT_TRY(waiting.retry([&]() -> Result<> {
    const auto reply = MT_TRY(rpc->call({config.id, config.address}, "catalog.found",
                                        {FoundingOrder{.may_be_new = true}}, kCallTimeout));
    const auto step = MT_TRY(decode<Founding>(reply.fields));
    done.declares_new |= step.declares_new;
    if (!step.created) return {};
    done.created = step.created;
    return fail(Code::unavailable, "the catalog's members are starting");
  }));
  // The catalog stays closed while two nodes are away, and then opens without a further command.
  const auto directory = catalog::Directory::make(*rpc, {config.address});
  const Result<> opened = Waiting{kOpeningTime}.retry([&]() -> Result<> {
    MT_TRY(directory->list({.limit = 1}));
    return {};
  });
  if (!opened) waiting.tell(opened.error().message);
  return done;
}

}  // namespace microtome::cluster
