#include "catalog/fill.h"
#include "sim/world.h"

namespace microtome::sim {
namespace {

constexpr std::size_t kExtentsPerFill = 5;
constexpr std::uint64_t kExtentBytes = 30'000;
constexpr std::size_t kMostRelapses = 8;  // As in store::Inventory.

class Records final : public store::Records {
 public:
  Records(const World& world, Process& process, Machine& machine)
      : world_(world), process_(process), disks_(machine.disks), ailments_(machine.ailments) {}

  Result<> put(const Name& name, const std::string& text) override { return put(name, text, false); }
  Result<> put_anywhere(const Name& name, const std::string& text) override {
    return put(name, text, !ailments_.read_only && !ailments_.unmounted);
  }
  Result<std::string> read(const Name& name) override {
    const auto found = disks_.records.find({name.version, name.tag});
    if (found == disks_.records.end()) return fail(Code::damaged, "no record");
    return found->second;
  }
  Result<> remove(const Name& name) override {
    if (!process_.dead) disks_.records.erase({name.version, name.tag});
    return {};
  }
  std::vector<Name> list() override {
    std::vector<Name> names;
    for (const auto& [name, text] : disks_.records) names.push_back({name.first, name.second});
    return names;
  }

 private:
  Result<> put(const Name& name, const std::string& text, bool anywhere) {
    if (process_.dead) return fail(Code::internal, "the process is dead");
    if (!world_.keeps_records || (!anywhere && !disks_.extents.contains(name.version)))
      return fail(Code::not_found, "no extents");
    disks_.records[{name.version, name.tag}] = text;
    return {};
  }

  const World& world_;
  Process& process_;
  Disks& disks_;
  const Ailments& ailments_;
};

// Holds extents' numbers and no voxels, since the control plane never reads or writes one.
class Store final : public store::Store {
 public:
  Store(World& world, Process& process, NodeId node, wire::Router& router)
      : world_(world), process_(process), node_(node), machine_(world.machines.at(node)) {
    router.on("version.fill", wire::Role::node, wire::Lane::bulk,
              [this](const auto&, const wire::Message& in) { return fill(in.fields); });
  }

  void read(store::Reads /*reads*/) override { MT_CHECK(false); }
  Result<std::unique_ptr<store::ReadPort>> open_port() override { return fail(Code::internal, "unused"); }
  void hurry(VersionId /*version*/, std::span<const ExtentId> /*extents*/) override { MT_CHECK(false); }
  Result<> plant(VersionId /*version*/, const store::Arrangement& /*arrangement*/,
                 std::span<const store::ComputedBlob> /*blobs*/) override {
    return fail(Code::invalid, "the simulator has no computed disks");
  }
  Result<std::unique_ptr<store::Writer>> write(VersionId /*version*/,
                                               const store::Arrangement& /*arrangement*/) override {
    return unused();
  }
  Result<> remove_note(const std::string& /*key*/) override { return unused(); }
  void on_removed(std::function<void(VersionId)> /*listener*/) override {}
  void on_full(std::function<void()> listener) override {
    if (!process_.dead) machine_.on_full = std::move(listener);
  }
  void set_scrub_period(Duration /*period*/) override {}
  Result<> set_throttle(std::size_t /*disk*/, const store::Throttle& /*throttle*/) override {
    return unused();
  }

  std::vector<VersionId> versions() override {
    std::vector<VersionId> ids;
    for (const auto& [id, extents] : machine_.disks.extents) ids.push_back(id);
    return ids;
  }

  std::vector<VersionId> freeable_versions() override {
    return machine_.ailments.read_only ? std::vector<VersionId>() : versions();
  }

  store::Held held(VersionId version, store::ExtentRange range) override {
    const auto found = machine_.disks.extents.find(version);
    store::Held held;
    auto& list = machine_.ailments.read_only ? held.at_risk : held.extents;
    if (found != machine_.disks.extents.end()) list.assign(found->second.begin(), found->second.end());
    std::erase_if(list, [&](ExtentId extent) { return !range.contains(extent); });
    for (const ExtentId extent : held.extents) machine_.confirmed.emplace(version, extent);
    held.bytes = list.size() * kExtentBytes;
    world_.scheduler.sleep(world_.scheduler.between(0ms, 2ms) + machine_.ailments.listing_time);
    return held;
  }

  std::uint64_t fingerprint(VersionId /*version*/) override { return 0; }

  bool all_disks_listed() override {
    return machine_.ailments.absent_disks == 0 && !machine_.ailments.unmounted;
  }

  Result<> trim(VersionId version, const store::ExtentTest& keep, const store::ExtentTest& /*scarce*/,
                const std::stop_token& stop) override {
    const bool slow = world_.scheduler.chance(world_.weather.slow_free);
    world_.scheduler.sleep(world_.scheduler.between(1ms, slow ? 15s : 20ms));
    for (Duration spent{}; spent < machine_.ailments.trim_time && !process_.dead && !stop.stop_requested();
         spent += 1s)
      world_.scheduler.sleep(1s);
    if (stop.stop_requested()) return fail(Code::superseded, "the trim was stopped");
    if (process_.dead) return unused();
    if (machine_.ailments.read_only) return {};
    auto& held = machine_.disks.extents[version];
    std::erase_if(held, [&](ExtentId extent) {
      if (keep(extent)) return false;
      world_.witness->freed(node_, version, extent);
      machine_.disks.rotten.erase({version, extent});
      machine_.confirmed.erase({version, extent});
      return true;
    });
    if (held.empty()) machine_.disks.extents.erase(version);
    return {};
  }

  Result<> remove(VersionId version) override {
    return store::Store::trim(version, [](ExtentId) { return false; });
  }

  // A dead process that saw a new stamp would write its roster into the folder of the next run.
  std::uint64_t loss_stamp() override {
    if (!process_.dead && machine_.ailments.unreadable) scrub();
    return process_.dead ? loss_stamp_ : loss_stamp_ = machine_.loss_stamp;
  }

  Result<> put_note(const std::string& key, const std::string& value) override {
    if (process_.dead || machine_.ailments.read_only || machine_.ailments.unmounted) return unused();
    machine_.disks.notes[key] = value;
    return {};
  }

  std::vector<std::pair<std::string, std::string>> notes_under(std::string_view prefix) override {
    std::multimap<std::string, std::string> all(machine_.disks.notes.begin(), machine_.disks.notes.end());
    all.insert(machine_.disks.frozen_notes.begin(), machine_.disks.frozen_notes.end());
    std::erase_if(all, [&](const auto& note) { return !note.first.starts_with(prefix); });
    return {all.begin(), all.end()};
  }

  store::Records& records() override { return records_; }
  std::vector<store::DiskStatus> status() override {
    if (room() == 0) machine_.seen_full = world_.scheduler.now();
    const char* state = machine_.ailments.read_only ? "read-only" : takes_no_write() ? "full" : "ok";
    std::vector<store::DiskStatus> disks{
        {.path = "disk", .state = state, .room_bytes = room() * kExtentBytes, .first_use = first_use_}};
    for (const auto& [id, extents] : machine_.disks.extents)
      disks[0].used_bytes += extents.size() * kExtentBytes;
    if (machine_.ailments.unmounted) disks.clear();
    disks.resize(1 + machine_.ailments.absent_disks, {"absent", "failed"});
    disks.resize(std::max<std::size_t>(disks.size(), machine_.ailments.disks), {"other", state});
    return disks;
  }

 private:
  static std::unexpected<Error> unused() {
    return fail(Code::internal, "the simulated store cannot do that");
  }

  // In extents.
  [[nodiscard]] std::size_t room() const {
    std::size_t used = 0;
    for (const auto& [id, extents] : machine_.disks.extents) used += extents.size();
    const Ailments& ailments = machine_.ailments;
    return ailments.full || ailments.read_only ? 0 : ailments.capacity - std::min(used, ailments.capacity);
  }

  [[nodiscard]] bool takes_no_write() const { return room() == 0 || machine_.ailments.shortage; }

  // Finds some of the bad copies. A disk that has lost enough of its repairs is no longer written.
  void scrub() {
    const std::size_t found = std::erase_if(machine_.disks.rotten, [&](const auto& copy) {
      const auto version = machine_.disks.extents.find(copy.first);
      if (version == machine_.disks.extents.end() || !world_.scheduler.chance(0.5)) return false;
      version->second.erase(copy.second);
      if (version->second.empty()) machine_.disks.extents.erase(version);
      return true;
    });
    if (found == 0) return;
    machine_.ailments.read_only |= relapses_ >= kMostRelapses;
    ++machine_.loss_stamp;
    machine_.harmed = world_.scheduler.now();
  }

  // A copy that fails its checksum is forgotten, as in the real store.
  bool read_from(NodeId source, VersionId id, ExtentId extent) {
    if (source == node_ || !world_.reaches(node_, source) || !world_.holds(source, id, extent)) return false;
    Machine& other = world_.machines.at(source);
    if (other.ailments.read_errors > 0 && world_.scheduler.chance(other.ailments.read_errors)) {
      ++world_.counts["read error"];
      return false;
    }
    if (other.ailments.send_time > 0s) world_.scheduler.sleep(other.ailments.send_time);
    if (other.disks.rotten.erase({id, extent}) == 0) return true;
    ++world_.counts["bad checksum"];
    other.disks.extents[id].erase(extent);
    ++other.loss_stamp;
    other.harmed = world_.scheduler.now();
    return false;
  }

  Result<wire::Message> fill(const catalog::FillOrder& order) {
    const VersionId id = order.record.id();
    const auto placement = order.record.placement();
    catalog::FillReply reply;
    std::vector<ExtentId> pulled;
    for (const auto& [source, extents] : order.pulls) {
      for (const ExtentId extent : extents.ids) {
        if (reply.tried == kExtentsPerFill) break;
        ++reply.tried;
        const Holders from = source == kAnyNode ? placement->holders(extent) : Holders{source, node_};
        if (std::ranges::none_of(from, [&](NodeId node) { return read_from(node, id, extent); })) continue;
        pulled.push_back(extent);
        if (source != kAnyNode) ++world_.counts["copied from a spare"];
      }
    }
    world_.scheduler.sleep(world_.scheduler.between(5ms, 500ms) +
                           (machine_.ailments.write_time * std::ssize(pulled)));
    if (process_.dead) return unused();
    if (takes_no_write() || machine_.ailments.refuses_writes) {
      ++world_.counts["refused write"];
      return wire::Message{catalog::FillReply{.unwritable = "no room"}};
    }
    for (const ExtentId extent : pulled) {
      machine_.disks.extents[id].insert(extent);
      machine_.disks.rotten.erase({id, extent});
      if (machine_.ailments.unreadable) machine_.disks.rotten.emplace(id, extent);
    }
    if (machine_.ailments.unreadable) relapses_ += pulled.size();
    reply.copied = pulled.size();
    world_.counts["copied"] += pulled.size();
    return wire::Message{reply};
  }

  World& world_;
  Process& process_;
  NodeId node_;
  Machine& machine_;
  const bool first_use_ = !std::exchange(machine_.disks.labelled, true);
  sim::Records records_{world_, process_, machine_};
  std::uint64_t loss_stamp_ = 0;
  std::size_t relapses_ = 0;
};

}  // namespace

std::unique_ptr<store::Store> make_store(World& world, Process& process, NodeId node, wire::Router& router) {
  return std::make_unique<Store>(world, process, node, router);
}

}  // namespace microtome::sim
