#include "catalog/directory.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <random>

#include "catalog/attempts.h"
#include "catalog/behind.h"
#include "catalog/overtaken.h"

namespace microtome::catalog {
namespace {

constexpr Duration kWriteTime = 10s;  // Outlasts an election in the catalog.
// A sign of life from the catalog holds for this long, so a quorum that is lost is still reported within 2 s.
constexpr Duration kTrust = 1400ms;
constexpr Duration kLongCall = 10min;
constexpr std::size_t kHintBytes =
    4 * kKiB;                             // Of names in one call. A node takes little from a new connection.
constexpr std::ptrdiff_t kMaxSilent = 2;  // Nodes that are given one request without a sign of life.

// A node that is up and cannot use the catalog says so in a reply, to tell it from one that is down.
std::optional<Error> excuse_in(const Json& reply) {
  const auto found = reply.find("catalog_unavailable");
  if (found == reply.end() || !found->is_string()) return std::nullopt;
  return Error{Code::unavailable, found->get<std::string>()};
}

bool another_node_may_help(const Error& error) {
  return error.code == Code::unavailable || error.code == Code::overloaded;
}

template <class T>
Result<T> field(const Result<Json>& reply, const char* name) {
  if (!reply) return std::unexpected(reply.error());
  const auto found = reply->find(name);
  auto value = decode<T>(found == reply->end() ? Json() : *found);
  if (!value) return fail(Code::internal, "a node sent a malformed reply: {}", value.error().message);
  return value;
}

// Requests a stop when either of two others does.
class EitherStop {
 public:
  EitherStop(const std::stop_token& one, const std::stop_token& other)
      : one_(one, Forward{source_}), other_(other, Forward{source_}) {}
  [[nodiscard]] std::stop_token token() const { return source_.get_token(); }

 private:
  struct Forward {
    std::stop_source to;
    void operator()() { to.request_stop(); }
  };

  std::stop_source source_;
  std::stop_callback<Forward> one_;
  std::stop_callback<Forward> other_;
};

class AnyNodeDirectory final : public Directory {
 public:
  AnyNodeDirectory(wire::Rpc& rpc, std::vector<std::string> seeds, Runtime& runtime, Duration patience,
                   const std::vector<std::string>& spare_seeds, Duration busy_patience)
      : rpc_(rpc),
        runtime_(runtime),
        patience_(patience),
        busy_patience_(busy_patience),
        nodes_(std::make_shared<Nodes>(rpc, std::move(seeds))) {
    Roster spares;
    for (const std::string& address : spare_seeds) spares.push_back({kAnyNode, address});
    learn(spares);
  }

  AnyNodeDirectory(const AnyNodeDirectory& other, wire::Rpc& rpc, CallOptions request)
      : rpc_(rpc),
        runtime_(other.runtime_),
        patience_(other.patience_),
        busy_patience_(other.busy_patience_),
        nodes_(other.nodes_),
        request_(std::move(request)) {}

  std::unique_ptr<Directory> through(wire::Rpc& rpc) override {
    return std::make_unique<AnyNodeDirectory>(*this, rpc, request_);
  }

  std::unique_ptr<Directory> within(const CallOptions& request) override {
    return std::make_unique<AnyNodeDirectory>(*this, rpc_, request);
  }

  [[nodiscard]] Duration round_trip() const override { return nodes_->connections.delays().round_trip; }

  // Nodes that start together queue for each other's handshakes, which promises no catalog.
  [[nodiscard]] Time busy_until(Time began) const override {
    const Time in_reach_by = began + flow::Deadline::least_proof(2 * round_trip());
    if (runtime_.now() < nodes_->starting_until.load()) return in_reach_by;
    return std::max(
        {in_reach_by, nodes_->connections.delays().awaited_until, nodes_->catalog_busy_until.load()});
  }

  void note_turn(Time queued_at) override {
    if (const Time opened_at = nodes_->opened_at; opened_at > queued_at) note_life(opened_at);
  }

  Result<Roster> roster_for(const Layout& layout) override {
    std::vector<NodeId> needs(layout.members.size());
    std::ranges::transform(layout.members, needs.begin(), &Layout::Member::node);
    auto nodes = MT_TRY(field<Roster>(read("cluster.roster", {{"needs", needs}}), "nodes"));
    learn(nodes);
    return nodes;
  }

  Result<ScanRecord> open(const std::string& name) override {
    MT_TRY(check_scan_name(name));
    auto record = field<ScanRecord>(read("scan.open", {{"name", name}, {"format_level", 2}}), "record");
    if (record || record.error().code == Code::not_found) nodes_->opened_at = runtime_.now();
    return record;
  }

  Result<std::vector<ScanHint>> hints(const std::vector<std::string>& names) override {
    if (names.empty()) MT_TRY(read("cluster.roster", {{"brief", true}}));
    std::vector<ScanHint> hints;
    for (auto next = names.begin(); next != names.end();) {
      Json batch = Json::array();
      for (std::size_t bytes = 0; next != names.end() && bytes < kHintBytes; ++next)
        bytes += dump(batch.emplace_back(*next)).size();
      const Result<Json> reply = read("scan.hints", {{"names", std::move(batch)}});
      std::ranges::copy(MT_TRY(field<std::vector<ScanHint>>(reply, "hints")), std::back_inserter(hints));
      hints.resize(next - names.begin(), {.unsure = true});
    }
    return hints;
  }

  Result<ScanPage> list(const ListOptions& options) override {
    const auto reply = call("scan.list", list_request(options));
    ScanPage page{MT_TRY(field<std::vector<ScanInfo>>(reply, "scans")), MT_TRY(field<bool>(reply, "more"))};
    if (reply->contains("mark")) page.mark = MT_TRY(field<std::int64_t>(reply, "mark"));
    if (reply->contains("revised")) page.revised = MT_TRY(field<decltype(page.revised)>(reply, "revised"));
    if (reply->contains("marked")) page.marked = MT_TRY(field<decltype(page.marked)>(reply, "marked"));
    return page;
  }

  // It names the version and the last edit, so that a repeated or late request cannot undo a later change.
  Result<> remove(const std::string& name) override {
    MT_TRY(check_scan_name(name));
    MT_TRY(until_not_overtaken(name, request_.stop, [&]() -> Result<Json> {
      Json version = MT_TRY(call("scan.version", {{"name", name}}));
      version["name"] = name;
      version["retries"] = true;  // Nodes of 0.7.2 check the ticket only then.
      return change(name, "scan.remove", version);
    }));
    return {};
  }

  Result<PendingIngest> begin_ingest(const std::string& name, bool replace, const IngestPlan& plan) override {
    MT_TRY(check_scan_name(name));
    return field<PendingIngest>(
        write("ingest.begin", {{"name", name}, {"replace", replace}, {"plan", plan}, {"format_level", 2}},
              kIngestPatience),
        "ingest");
  }

  Result<> renew_ingest(const PendingIngest& ingest) override {
    MT_TRY(call("ingest.renew", {{"ingest", ingest}}));
    return {};
  }

  Result<ScanRecord> commit_ingest(const PendingIngest& ingest, const ScanInfo& info) override {
    const auto reply =
        write("ingest.commit", {{"ingest", ingest}, {"info", stored_json(info)}}, kIngestPatience);
    if (!reply && another_node_may_help(reply.error())) {
      return fail(Code::unavailable, "cannot tell whether {} was committed: {}", dump(ingest.name),
                  reply.error().message);
    }
    return field<ScanRecord>(reply, "record");
  }

  Result<> abandon_ingest(const PendingIngest& ingest) override {
    MT_TRY(write("ingest.abandon", {{"ingest", ingest}}, kBriefCall));
    return {};
  }

  Result<Json> call(const std::string& method, const Json& fields) override {
    return write(method, fields, kWriteTime);
  }

  Result<Json> change(const std::string& name, const std::string& method, const Json& fields) override {
    bool unanswered = false;
    Result<Json> reply = write(method, fields, kWriteTime, &unanswered);
    // A ticket that another change has overtaken is void, for the unanswered attempts too.
    if (reply || !unanswered || (reply.error().code == Code::superseded && check_stop())) return reply;
    const Error& error = reply.error();
    return fail(error.code == Code::superseded ? error.code : Code::unavailable,
                "cannot tell whether {} was changed: {}{}", dump(name),
                another_node_may_help(error) ? "" : "a node has not answered and may yet do it, though ",
                error.message);
  }

  void close() override { nodes_->closing.request_stop(); }

 private:
  [[nodiscard]] Result<> check_stop() const {
    if (nodes_->closing.stop_requested()) return fail(Code::superseded, "the client is closing");
    if (request_.stop.stop_requested()) return fail(Code::superseded, "cancelled");
    return {};
  }

  void pause_until(Time time) const {
    const auto stopped = runtime_.signal();
    const std::stop_callback on_stop(stop_.token(), [&] { stopped->notify(); });
    stopped->wait_until(time);
  }

  // Keeps the node in use first. The others are shuffled, so that clients spread out when it fails. Seeds
  // come before the rest, since a node that no client uses must first connect to the catalog and to the
  // metadata replicas.
  void learn(const Roster& roster) {
    std::vector<std::string> addresses = nodes_->seeds;
    for (const auto& node : roster) addresses.push_back(node.address);
    std::ranges::sort(addresses);
    addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
    std::ranges::shuffle(addresses, std::mt19937_64(runtime_.random()));
    std::ranges::partition(
        addresses, [&](const auto& address) { return std::ranges::count(nodes_->seeds, address) > 0; });
    const std::scoped_lock lock(nodes_->mutex);
    const auto in_use =
        nodes_->addresses.empty() ? addresses.end() : std::ranges::find(addresses, nodes_->addresses.front());
    if (in_use != addresses.end()) std::rotate(addresses.begin(), in_use, in_use + 1);
    nodes_->addresses = std::move(addresses);
  }

  void move_to(const std::string& address, bool front) {
    const std::scoped_lock lock(nodes_->mutex);
    const auto found = std::ranges::find(nodes_->addresses, address);
    if (found == nodes_->addresses.end()) return;
    if (front) {
      std::rotate(nodes_->addresses.begin(), found, found + 1);
    } else {
      std::rotate(found, found + 1, nodes_->addresses.end());
    }
  }

  std::deque<std::string> in_order() {
    const std::scoped_lock lock(nodes_->mutex);
    return {nodes_->addresses.begin(), nodes_->addresses.end()};
  }

  void note_life(Time seen_at) {
    if (seen_at + kTrust > nodes_->catalog_busy_until.load()) nodes_->catalog_busy_until = seen_at + kTrust;
  }

  // The nodes judge the catalog. Queues explain why nodes are silent, but not why all that were heard refuse.
  Time busy_until(const Attempts& attempts, Time began) {
    note_life(attempts.quorum_seen_at());
    if (attempts.all_starting()) nodes_->starting_until = runtime_.now() + kBusyDelay;
    return attempts.refused() ? attempts.quorum_seen_at() + kTrust : busy_until(began);
  }

  // Asks one more node at each failure, and after each short silence. The first real answer wins.
  Result<wire::Calls::Answer> hedge(const std::string& method, const Json& fields) {
    const Time start = runtime_.now();
    const Time asked_at = request_.asked_at.value_or(start);
    const Wait wait(asked_at, start, patience_, busy_patience_);
    // Connecting has no earlier step, so any time that it has lost went into starting this process.
    const bool first_contact = !nodes_->contacted.exchange(true) && method == "cluster.roster";
    Duration held_up{};
    Attempts attempts(rpc_, runtime_, in_order(), nodes_->seeds, stop_.token());
    // Silence shows nothing until this process has listened for a while. Only a request that may have lost
    // its time to the outage gets less. What holds up a client may hold up nodes too, so that time counts
    // twice.
    const auto heard_out_at = [&] {
      const bool blameless = (first_contact || attempts.heard()) && nodes_->troubled_at.load() < asked_at;
      const Time latest = blameless ? start + patience_ : wait.deadline();
      return std::min(latest, start + flow::Deadline::kProof) + (2 * held_up);
    };
    Error failure{Code::unavailable, "it has no addresses"};
    std::optional<Error> excuse;
    bool judged = false;
    Result<Time> until = wait.deadline();
    while (!attempts.exhausted()) {
      const Time turn_began = runtime_.now();
      until = wait.next(turn_began, judged ? Time() : std::max(busy_until(attempts, start), heard_out_at()));
      if (!until) break;
      MT_TRY(check_stop());
      // More handshakes would only lengthen the queues, and no answer is late before its round trip.
      const wire::Delays delays = nodes_->connections.delays();
      if (!attempts.any() || attempts.has_awake() || attempts.all_starting() ||
          turn_began >= std::max(delays.queued_until, start + delays.round_trip))
        attempts.start(method, fields, patience_ + busy_patience_ + kBriefCall,
                       nodes_->all_silent ? 0 : kMaxSilent);
      auto answer = attempts.await(*until);
      if (attempts.heard()) nodes_->all_silent = false;
      if (!answer) {
        const Duration overslept = std::max(runtime_.now() - turn_began - kHedgeDelay, Duration{});
        if (const Duration deaf = overslept + rpc_.catch_up(); deaf > kHedgeDelay / 2) held_up += deaf;
      } else if (!answer->fields && another_node_may_help(answer->fields.error())) {
        if (failure.code != Code::overloaded) failure = answer->fields.error();
      } else if (auto error = answer->fields ? excuse_in(*answer->fields) : std::nullopt) {
        judged |= is_verdict(*error);
        excuse = std::move(error);
        attempts.note_excuse(answer->peer.address);
        pause_until(std::min(*until, runtime_.now() + (kHedgeDelay / 2)));
      } else {
        if (attempts.any_silent() && delays.queued_until < start) nodes_->troubled_at = runtime_.now();
        move_to(answer->peer.address, true);
        return *std::move(answer);
      }
    }
    MT_TRY(check_stop());
    nodes_->troubled_at = runtime_.now();
    if (attempts.any() && !attempts.heard()) nodes_->all_silent = true;
    // The next request starts elsewhere, in case these nodes are cut off from the catalog together.
    if (const auto order = in_order(); !order.empty()) move_to(order.front(), false);
    if (!until && until.error().code == Code::overloaded) return std::unexpected(until.error());
    if (excuse) return std::unexpected(*excuse);
    if (failure.code == Code::overloaded) return std::unexpected(failure);
    if (attempts.any()) {
      return fail(Code::unavailable,
                  "no node answered within {} ms: the nodes are silent, or the catalog has no quorum",
                  patience_ / 1ms);
    }
    return fail(Code::unavailable, "cannot reach the cluster: {}", failure.message);
  }

  Result<Json> read(const std::string& method, const Json& fields) {
    return MT_TRY(hedge(method, fields)).fields;
  }

  Result<Json> ask(const wire::Peer& peer, const std::string& method, const Json& fields) {
    wire::Calls calls(rpc_, runtime_);
    calls.start(peer, method, fields, kLongCall);
    auto answer = calls.next(Time::max(), stop_.token());
    if (!answer) return std::unexpected(check_stop().error());
    if (!answer->fields && answer->fields.error().message.starts_with("unknown method"))
      return fail(Code::invalid, "{}: the node at {} runs another release; upgrade every node first",
                  answer->fields.error().message, peer.address);
    return std::move(answer->fields);
  }

  // A node that is not adrift, if one soon answers. Otherwise the one that has answered already.
  wire::Peer better_than(const wire::Calls::Answer& hello) {
    if (!lacks_controller(hello)) return hello.peer;
    wire::Calls calls(rpc_, runtime_);
    for (const std::string& address : in_order()) {
      if (address != hello.peer.address && calls.in_flight() < kMaxHedged)
        calls.start({kAnyNode, address}, "cluster.hello", Json::object(), kBusyDelay);
    }
    while (const auto other = calls.next(Time::max(), stop_.token())) {
      if (!other->fields || lacks_controller(*other)) continue;
      move_to(other->peer.address, true);
      return other->peer;
    }
    return hello.peer;
  }

  // One node at a time, and only one that has just answered. No new attempt starts after `patience`.
  // It sets `unanswered` if an attempt ends without a verdict, and so may take effect at any time.
  Result<Json> write(const std::string& method, const Json& fields, Duration patience,
                     bool* unanswered = nullptr) {
    // A request that used up its time before it came here is still tried, as in `hedge`.
    const Time deadline = std::max(request_.asked_at.value_or(runtime_.now()) + patience,
                                   made_at_ + std::min(patience, flow::Deadline::kProof));
    if (runtime_.now() >= deadline) return std::unexpected(cluster_is_silent());
    for (bool first = true;; first = false) {
      const auto live = hedge("cluster.hello", Json::object());
      if (!live && first) return std::unexpected(live.error());
      Error error = live ? Error{} : live.error();
      if (live) {
        const wire::Peer peer = better_than(*live);
        MT_TRY(check_stop());
        Result<Json> reply = ask(peer, method, fields);
        const auto excuse = reply ? excuse_in(*reply) : reply.error();
        if (!excuse) return reply;
        error = *excuse;
        if (unanswered != nullptr) *unanswered |= another_node_may_help(error) || !check_stop();
        move_to(peer.address, false);
      }
      if (!another_node_may_help(error) || runtime_.now() >= deadline) return std::unexpected(error);
      pause_until(runtime_.now() + kHedgeDelay);
    }
  }

  struct Nodes {
    Nodes(const wire::Rpc& rpc, std::vector<std::string> first) : connections(rpc), seeds(std::move(first)) {}

    const wire::Rpc& connections;  // Any other Rpc in use only passes calls on to this one.
    const std::vector<std::string> seeds;
    std::stop_source closing;
    std::atomic<bool> contacted = false;
    std::atomic<Time> opened_at{};  // The catalog last answered an open.
    std::atomic<Time> catalog_busy_until{};
    std::atomic<Time> starting_until{};    // A read has just found the whole cluster starting.
    std::atomic<Time> troubled_at{};       // A read last failed, or had to pass silent nodes.
    std::atomic<bool> all_silent = false;  // Throughout a request, and since.
    std::mutex mutex;
    std::vector<std::string> addresses;  // In the order in which to ask them.
  };

  wire::Rpc& rpc_;
  Runtime& runtime_;
  const Duration patience_;
  const Duration busy_patience_;
  const std::shared_ptr<Nodes> nodes_;
  const CallOptions request_;
  const Time made_at_ = runtime_.now();
  const EitherStop stop_{nodes_->closing.get_token(), request_.stop};
};

}  // namespace

Json list_request(const ListOptions& options) {
  Json request{{"prefix", options.prefix},   {"contains", options.contains}, {"where", options.where},
               {"deleted", options.deleted}, {"after", options.after},       {"limit", options.limit},
               {"format_level", 2}};
  if (options.mark) request["mark"] = *options.mark;
  return request;
}

std::unique_ptr<Directory> Directory::make(wire::Rpc& rpc, std::vector<std::string> seeds, Runtime& runtime,
                                           Duration patience, const std::vector<std::string>& spare_seeds,
                                           Duration busy_patience) {
  return std::make_unique<AnyNodeDirectory>(rpc, std::move(seeds), runtime, patience, spare_seeds,
                                            busy_patience);
}

}  // namespace microtome::catalog
