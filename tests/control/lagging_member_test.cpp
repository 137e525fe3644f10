// The controller follows changes through any member of the catalog, and that one may lag.
#include "control/names/names.h"
#include "control/repair/replica_audit.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

TEST(LaggingMember, DoesNotUndoWhatACensusHasLoaded) {
  play(5, [](Stage& stage) {
    World& world = stage.world;
    stage.start_all();
    stage.ingest("a");
    Catalog lagging = world.catalog;
    catalog::Entry change = lagging.entries.at(control::key::scan("a"));
    change.key = control::key::kChanges + change.key;
    lagging.entries[change.key] = change;
    const VersionId newest = stage.ingest("a").id();
    stage.clock.sleep(70s);

    const auto kv = make_kv(world, stage.admin.process, 0);
    control::SharedView view({}, {});
    const control::Context context{0, stage.admin.process, *kv, *stage.admin.rpc, view};
    control::ReplicaAudit audit(context);
    ASSERT_TRUE(audit.load(world.catalog.revision));
    world.stale_catalog = lagging;
    world.weather.stale_peek = 1;
    const auto changes = audit.follow(control::Freshness::any).value();
    EXPECT_TRUE(std::ranges::any_of(changes, [&](const auto& one) { return one.value == change.value; }));
    EXPECT_EQ(audit.with([](const control::Mirror& mirror) { return mirror.scans.at("a").id; }), newest);
  });
}

// Its mirror no longer sees changes, so every new commit record seems ahead of the catalog.
TEST(LaggingMember, CannotMakeAControllerWhoseTermHasEndedCloseTheCatalog) {
  play(3, [](Stage& stage) {
    stage.start_all();
    const auto kv = make_kv(stage.world, stage.admin.process, 0);
    control::SharedView view({}, {});
    const control::Context context{0, stage.admin.process, *kv, *stage.admin.rpc, view};
    auto term = control::read_row<NodeId>(*kv, control::key::kController).value();
    --term.modified;
    std::ignore = control::raise_behind(context, "a", control::Change().require(control::term_guard(term)));
    EXPECT_FALSE(control::read_row<control::Meta>(*kv, control::key::kMeta).value().value.behind);
  });
}

}  // namespace
}  // namespace microtome::sim
