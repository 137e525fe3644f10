#include "wire/server.h"

#include <deque>
#include <thread>

#include "base/priority.h"
#include "wire/guest.h"
#include "wire/lobby.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

constexpr Duration kQuietTime = 150ms;  // Without an ask, before a node that is leaving may go.
constexpr std::size_t kControlThreads = 64;
constexpr std::size_t kBulkThreads = 24;
constexpr std::size_t kMaxQueuedCalls = 4096;

// One network thread and its guests.
class Worker {
 public:
  Worker(ServerState& shared, Crew crew, std::unique_ptr<Loop> loop)
      : shared_(shared), crew_(crew), loop_(std::move(loop)), ticker_(*loop_, [this] { tick(); }) {
    if (crew == Crew::calling) loop_->post([] { lower_priority(Priority::control); });
  }

  [[nodiscard]] Loop& loop() const { return *loop_; }
  [[nodiscard]] std::size_t load() const { return load_; }

  void adopt(Connection::Parcel parcel, Time came_at) {
    ++load_;
    loop_->post([this, parcel = std::move(parcel), came_at]() mutable {
      const std::uint64_t id = next_id_++;
      guests_[id] = Guest::make(shared_, crew_, *loop_, std::move(parcel.socket), std::move(parcel.tls),
                                came_at, [this, id] { forget(id); });
      guests_[id]->resume(std::move(parcel.undelivered), parcel.unsent.view());
      const std::uint64_t old =
          id - std::max<std::size_t>(Lobby::kMaxStrangers / shared_.options.threads, 256);
      if (const auto found = guests_.find(old); found != guests_.end() && found->second->stranger())
        forget(old);
      if (!ticker_.pending()) ticker_.after(ServerState::kTick);
    });
  }

  void stop() {
    loop_->stop();
    guests_.clear();
  }

 private:
  void forget(std::uint64_t id) {
    guests_.erase(id);
    --load_;
  }

  void tick() {
    for (const auto& [id, guest] : guests_) guest->tick();
    if (!guests_.empty()) ticker_.after(ServerState::kTick);
  }

  ServerState& shared_;
  const Crew crew_;
  std::unique_ptr<Loop> loop_;
  Event ticker_;
  std::map<std::uint64_t, std::shared_ptr<Guest>> guests_;
  std::uint64_t next_id_ = 0;
  std::atomic<std::size_t> load_ = 0;
};

class SocketServer : public Server {
 public:
  // The serving threads' loops come first, then the calling threads', and last the lobby's.
  SocketServer(ServerOptions options, TlsContext tls, Fd listener, std::vector<std::unique_ptr<Loop>> loops)
      : shared_{std::move(options)},
        lobby_(std::move(loops.back()), std::move(listener),
               {.tls = std::move(tls),
                .exchanges = (shared_.options.threads + 1) / 2,
                .patience = [this] { return shared_.hello_ticks() * ServerState::kTick; },
                .admit =
                    [this](Fd socket, std::unique_ptr<Tls> secured, Time came_at) {
                      hand_to(Crew::serving, {std::move(socket), std::move(secured)}, came_at);
                    }}) {
    shared_.hand_to = std::bind_front(&SocketServer::hand_to, this);
    loops.pop_back();
    for (std::size_t k = 0; k < loops.size(); ++k) {
      const Crew crew = k < shared_.options.threads ? Crew::serving : Crew::calling;
      workers_[crew].emplace_back(shared_, crew, std::move(loops[k]));
    }
    // For whoever checks that each method has the rights that it should.
    SocketServer::on("node.methods", Role::admin, Lane::quick, [this](const Principal&, const Message&) {
      Message reply;
      for (const auto& [method, route] : shared_.routes) reply.fields[method] = name_of(route.least_role);
      return reply;
    });
  }
  SocketServer(const SocketServer&) = delete;
  SocketServer& operator=(const SocketServer&) = delete;
  ~SocketServer() override { SocketServer::stop(); }

  void on(const std::string& method, Role least_role, Lane lane, Handler handler) override {
    metrics::Number& calls = metrics::number("calls_total", "Calls that have come.", {{"method", method}});
    auto pool =
        std::make_unique<Pool>(lane == Lane::control ? kControlThreads : kBulkThreads, kMaxQueuedCalls);
    MT_CHECK(
        shared_.routes.emplace(method, Route{least_role, lane, std::move(handler), &calls, std::move(pool)})
            .second);
  }
  void on_stream(SessionMaker maker) override { shared_.make_session = std::move(maker); }
  void on_ping(std::function<std::uint8_t()> percent) override {
    shared_.mean_lag_percent = std::move(percent);
  }
  void on_vote(std::function<void(std::uint16_t)> take) override { shared_.take_vote = std::move(take); }
  void start() override { lobby_.start(); }
  void announce_leaving() override {
    shared_.asked_at = Clock::now();
    shared_.leaving = true;
  }
  void await_last_ask(Time deadline) override {
    const auto end = [&] { return std::min(deadline, shared_.asked_at.load() + kQuietTime); };
    while (Clock::now() < end()) std::this_thread::sleep_until(end());
  }
  void stop() override {
    lobby_.stop();
    for (auto& [crew, workers] : workers_) std::ranges::for_each(workers, &Worker::stop);
    shared_.stopped = true;
    for (const auto& [method, route] : shared_.routes) route.pool->stop();
  }
  [[nodiscard]] std::uint16_t port() const override { return lobby_.port(); }
  [[nodiscard]] unsigned threads() const override { return shared_.options.threads; }

 private:
  void hand_to(Crew crew, Connection::Parcel parcel, Time came_at) {
    std::ranges::min_element(workers_.at(crew), {}, &Worker::load)->adopt(std::move(parcel), came_at);
  }

  ServerState shared_;
  std::map<Crew, std::deque<Worker>> workers_;
  Lobby lobby_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::bind(ServerOptions options) {
  MT_CHECK(options.threads > 0 && options.authenticate);
  TlsContext tls = MT_TRY(make_tls_context(options.credentials, Side::server));
  Fd listener = MT_TRY(listen_on(options.listen, tls != nullptr));
  std::vector<std::unique_ptr<Loop>> loops;
  while (loops.size() < options.threads) loops.push_back(MT_TRY(Loop::start("mt-serve")));
  for (unsigned k = 0; k < (options.threads + 1) / 2; ++k) loops.push_back(MT_TRY(Loop::start("mt-calls")));
  loops.push_back(MT_TRY(Loop::start("mt-lobby")));
  return std::make_unique<SocketServer>(std::move(options), std::move(tls), std::move(listener),
                                        std::move(loops));
}

}  // namespace microtome::wire
