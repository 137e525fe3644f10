#include "store/lane.h"

#include <algorithm>

namespace microtome::store {

// A newcomer's turn is the last, or a client with one job at a time would never yield.
void Lane::push(Job& job) {
  auto client = std::ranges::find(clients_, job.client, &Client::id);
  if (client == clients_.end()) {
    client = clients_.insert(clients_.begin() + static_cast<std::ptrdiff_t>(turn_), {job.client});
    turn_ = (turn_ + 1) % clients_.size();
  }
  job.next = nullptr;
  job.previous = std::exchange(client->last, &job);
  (job.previous != nullptr ? job.previous->next : client->first) = &job;
  ++client->jobs;
  ++size_;
  client->movable += job.may_be_late ? 1 : 0;
  movable_ += job.may_be_late ? 1 : 0;
  work_ += work_of(job.bytes);
}

void Lane::erase(Job& job) {
  const auto client = std::ranges::find(clients_, job.client, &Client::id);
  MT_CHECK(client != clients_.end());
  (job.previous != nullptr ? job.previous->next : client->first) = job.next;
  (job.next != nullptr ? job.next->previous : client->last) = job.previous;
  job.next = job.previous = nullptr;
  --size_;
  client->movable -= job.may_be_late ? 1 : 0;
  movable_ -= job.may_be_late ? 1 : 0;
  work_ -= work_of(job.bytes);
  if (--client->jobs > 0) return;
  if (std::cmp_less(client - clients_.begin(), turn_)) --turn_;
  clients_.erase(client);
  if (turn_ == clients_.size()) turn_ = 0;
}

Job& Lane::take_turn() {
  Job& job = front();
  turn_ = (turn_ + 1) % clients_.size();
  return job;
}

Job& Lane::last_movable() const {
  const auto backlog = [](const Client& client) { return client.movable > 0 ? client.jobs : 0; };
  Job* job = std::ranges::max_element(clients_, {}, backlog)->last;
  while (!job->may_be_late) job = job->previous;
  return *job;
}

}  // namespace microtome::store
