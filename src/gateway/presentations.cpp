#include "gateway/presentations.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "gateway/params.h"
#include "gateway/relay_nodes.h"
#include "gateway/ticks.h"
#include "wire/presentation_calls.h"

namespace microtome::gateway {
namespace {

namespace asio = boost::asio;

constexpr Duration kCallTimeout = 1s;
constexpr Duration kRefreshPeriod = 500ms;
constexpr Duration kReportLife = 500ms;  // A node's counts stand for this long, if it gives no others.

// Calls `step` at each tick, for as long as others keep the object alive.
template <class T>
Async<> tick(std::weak_ptr<T> weak) {
  asio::steady_timer timer(co_await own_executor());
  while (!weak.expired()) {
    if (const auto alive = weak.lock()) alive->step();
    timer.expires_after(until_tick(kTick));
    co_await timer.async_wait(asio::use_awaitable);
  }
}

// `T::hear` gets the answer on the thread of `executor`, if the object is still there.
template <class T, wire::Request R>
void call(const std::shared_ptr<T>& caller, User& user, const Executor& executor,
          const catalog::NodeAddress& node, const R& request) {
  user.rpc().call_async({node.id, node.address}, R::kMethod, wire::message_of(request), kCallTimeout,
                        [weak = std::weak_ptr(caller), executor, id = node.id](Result<wire::Message> reply) {
                          asio::post(executor, [weak, id, fields = wire::fields_of(std::move(reply))] {
                            if (const auto alive = weak.lock()) alive->hear(id, wire::reply_to<R>(fields));
                          });
                        });
}

}  // namespace

// Only the nodes can judge a key, so a presenter's view reaches even this gateway's followers through them.
// It all runs on the socket's thread.
class Presentations::Speaker : public std::enable_shared_from_this<Speaker> {
 public:
  Speaker(std::shared_ptr<User> user, Executor executor, std::function<void(const Error&)> denied)
      : user_(std::move(user)), executor_(std::move(executor)), denied_(std::move(denied)) {}

  void show(wire::ShowView view) {
    view_ = std::move(view);
    step();
  }

  void step() {
    for (const auto& node : nodes_.due(user_->cluster().roster(), view_.number, kRefreshPeriod, Clock::now()))
      call(shared_from_this(), *user_, executor_, node, view_);
  }

  void hear(NodeId node, const Result<wire::Done>& reply) {
    nodes_.ended(node, reply.has_value());
    if (!reply && reply.error().code == Code::denied) return denied_(reply.error());
    step();
  }

 private:
  const std::shared_ptr<User> user_;
  const Executor executor_;
  const std::function<void(const Error&)> denied_;
  RelayNodes nodes_{user_->account()};
  wire::ShowView view_{"", 0, ""};
};

// All of a presentation's members have one token, so the first one's user calls for all. Each socket's own
// check ends it when that token ends.
class Presentations::Room : public std::enable_shared_from_this<Room> {
 public:
  enum class Part : std::uint8_t { presents, follows, looks_round };

  Room(std::shared_ptr<User> user, Executor executor)
      : user_(std::move(user)), executor_(std::move(executor)) {}

  void set(const Member& member, std::optional<Part> part) {
    const std::scoped_lock lock(mutex_);
    if (const auto known = members_.extract(&member)) --counts_.at(std::to_underlying(known.mapped()));
    if (!part) return;
    members_[&member] = *part;
    ++counts_.at(std::to_underlying(*part));
  }

  // Null until a node has answered. A new pointer means new text.
  std::shared_ptr<const std::string> news(bool for_presenter) {
    const std::scoped_lock lock(mutex_);
    return for_presenter ? attendance_text_ : view_text_;
  }

  std::uint32_t note_cut() {
    const std::scoped_lock lock(mutex_);
    ++cuts_;
    return std::max(1U, all_.cuts);
  }

  void step() {
    std::unique_lock lock(mutex_);
    const std::uint32_t following = counts_.at(std::to_underlying(Part::follows));
    const std::uint32_t joined = following + counts_.at(std::to_underlying(Part::looks_round));
    const wire::Attendance own(joined, following, std::min(following, std::max(cuts_, last_cuts_)));
    const wire::WatchPresentation request(watcher_, number_, own);
    lock.unlock();
    for (const auto& node : nodes_.due(user_->cluster().roster(), 0, 0s, Clock::now()))
      call(shared_from_this(), *user_, executor_, node, request);
  }

  // A node that has just started or stood in knows less than the other, so the higher of their answers
  // counts.
  void hear(NodeId node, Result<wire::PresentationState> reply) {
    nodes_.ended(node, reply.has_value());
    const Time now = Clock::now();
    const std::scoped_lock lock(mutex_);
    const bool moved = reply && reply->number > number_;
    if (moved) {
      number_ = reply->number;
      view_ = std::move(reply->view);
      last_cuts_ = std::exchange(cuts_, 0);
    }
    if (reply) reports_[node] = {now, reply->live, reply->all};
    std::erase_if(reports_, [&](const auto& each) { return now - each.second.at > kReportLife; });
    bool live = false;
    wire::Attendance all;
    for (const auto& [id, report] : reports_) {
      live = live || report.live;
      if (report.all.joined >= all.joined) all = report.all;
    }
    if (std::exchange(live_, live) != live || moved || (reply && !view_text_)) {
      tell(false, view_text_, {{"type", "view"}, {"number", number_}, {"view", view_}, {"live", live}});
    }
    const wire::Attendance before = std::exchange(all_, all);
    if (before.joined != all.joined || before.following != all.following || !attendance_text_)
      tell(true, attendance_text_,
           {{"type", "attendance"}, {"joined", all.joined}, {"following", all.following}});
  }

 private:
  struct Report {
    Time at;
    bool live = false;
    wire::Attendance all;
  };

  void tell(bool presenters, std::shared_ptr<const std::string>& text, const Json& message) {
    text = std::make_shared<const std::string>(dump(message));
    for (const auto& [member, part] : members_) {
      if ((part == Part::presents) == presenters) member->events_.news();
    }
  }

  const std::shared_ptr<User> user_;
  const Executor executor_;
  const std::uint64_t watcher_ = Runtime::real().random();
  RelayNodes nodes_{user_->account()};  // Only the executor's thread uses it. The mutex guards the rest.
  std::mutex mutex_;
  std::map<const Member*, Part> members_;
  std::array<std::uint32_t, 3> counts_{};  // By part.
  std::map<NodeId, Report> reports_;
  std::uint64_t number_ = 0;
  std::string view_;
  bool live_ = false;
  wire::Attendance all_;
  std::uint32_t cuts_ = 0;  // Since this view came, and for the one before.
  std::uint32_t last_cuts_ = 0;
  std::shared_ptr<const std::string> view_text_;
  std::shared_ptr<const std::string> attendance_text_;
};

Presentations::Member::Member(Presentations& all, std::shared_ptr<User> user, Executor executor,
                              Events events)
    : user_(std::move(user)),
      executor_(std::move(executor)),
      events_(std::move(events)),
      room_(all.room_for(user_, executor_)) {}

Presentations::Member::~Member() { room_->set(*this, std::nullopt); }

Result<> Presentations::Member::obey(const Json& message) {
  Params params = Params::from_json(message);
  if (params.text("type") == "follow") {
    const bool following = params.choice<bool>("following", {"false", "true"}).value_or(true);
    MT_TRY(params.finish());
    speaker_.reset();
    room_->set(*this, following ? Room::Part::follows : Room::Part::looks_round);
    return {};
  }
  wire::ShowView view(params.text("key").value_or(""), params.number<std::uint64_t>("number").value_or(0),
                      params.text("view").value_or(""));
  MT_TRY(params.finish());
  MT_TRY(wire::check_view(view.view));
  if (view.number == 0) return fail(Code::invalid, "a view must have a number above 0");
  const bool first = !speaker_;
  if (first) speaker_ = std::make_shared<Speaker>(user_, executor_, events_.denied);
  speaker_->show(std::move(view));
  if (!first) return {};
  room_->set(*this, Room::Part::presents);
  asio::co_spawn(executor_, tick(std::weak_ptr(speaker_)), asio::detached);
  return {};
}

std::optional<std::string> Presentations::Member::take_news() {
  auto news = room_->news(speaker_ != nullptr);
  if (!news || std::exchange(told_, news) == news) return std::nullopt;
  return *news;
}

std::shared_ptr<Presentations::Room> Presentations::room_for(const std::shared_ptr<User>& user,
                                                             const Executor& executor) {
  const std::scoped_lock lock(mutex_);
  if (auto room = rooms_[user->account()].lock()) return room;
  std::erase_if(rooms_, [](const auto& each) { return each.second.expired(); });
  auto room = std::make_shared<Room>(user, executor);
  rooms_[user->account()] = room;
  asio::co_spawn(executor, tick(std::weak_ptr(room)), asio::detached);
  return room;
}

std::uint32_t Presentations::note_cut(const std::string& account) {
  const std::scoped_lock lock(mutex_);
  const auto found = rooms_.find(account);
  const auto room = found == rooms_.end() ? nullptr : found->second.lock();
  return room ? room->note_cut() : 1;
}

}  // namespace microtome::gateway
