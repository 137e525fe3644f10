#include "node/cube_work.h"

#include <algorithm>
#include <ranges>

#include "wire/cubes.h"

namespace microtome::node {

Result<std::unique_ptr<CubeWork>> CubeWork::list(std::shared_ptr<const ops::CubeLeaf> leaf, Extents& extents,
                                                 std::span<const ExtentId> names,
                                                 std::vector<ExtentId>& listed) {
  std::vector<ExtentId> sorted(names.begin(), names.end());
  std::ranges::sort(sorted);
  if (names.size() > wire::kMaxCubes || std::ranges::adjacent_find(sorted) != sorted.end())
    return fail(Code::invalid, "an ask may name {} cubes, each once", wire::kMaxCubes);
  auto work = std::make_unique<CubeWork>(std::move(leaf), extents);
  work->waiting_.reserve(names.size());
  for (const ExtentId name : names | std::views::reverse) {
    Cube& cube = work->waiting_.emplace_back(name, MT_TRY(work->leaf_->extents_of(name)));
    if (cube.extents.capacity() > 4 * cube.extents.size()) cube.extents.shrink_to_fit();
    listed.insert(listed.end(), cube.extents.begin(), cube.extents.end());
    work->todo_ += cube.extents.size();
    // A client only estimates them.
    if (work->todo_ > 2 * wire::Ask::kMaxExtents) return fail(Code::invalid, "an ask needs too many extents");
  }
  return work;
}

void CubeWork::look_up(std::size_t wanted, Time now, LookUp start) {
  for (std::size_t at = 0; wanted > 0 && (at < open_.size() || !waiting_.empty()); ++at) {
    if (at == open_.size()) {
      Cube& opened = open_.emplace_back(std::move(waiting_.back()));
      waiting_.pop_back();
      opened.todo.assign(opened.extents.rbegin(), opened.extents.rend());
    }
    Cube& cube = open_[at];
    const std::size_t before = cube.todo.size();
    const std::size_t at_hand = cube.has_answer(now) ? cube.pinned.size() : 0;
    if (cube.pinned.empty()) cube.due_at = now + kLinger;
    if (before > 0) cube.reading += start(cube.todo, cube.pinned);
    todo_ -= before - cube.todo.size();
    wanted -= std::min(wanted, at_hand + before);
    if (!cube.todo.empty()) break;  // There is no room for more reads.
  }
}

void CubeWork::arrive(const Arrival& arrival, Time now) {
  const auto cube = std::ranges::find(open_, leaf_->cube_of(arrival.extent.id), &Cube::name);
  MT_CHECK(cube != open_.end() && cube->reading > 0);
  --cube->reading;
  switch (arrival.kind) {
    case Arrival::Kind::ready:
      if (cube->pinned.empty()) cube->due_at = now + kLinger;
      return cube->pinned.push_back(arrival.extent);
    case Arrival::Kind::retry:  // Pins fill the cache.
      for (Cube& other : open_) other.due_at = now;
      ++todo_;
      return cube->todo.push_back(arrival.extent.id);
    case Arrival::Kind::missing:
      cube->refusal = wire::Answer::kMissing;
      return;
    case Arrival::Kind::late:
      cube->refusal = std::max(cube->refusal, wire::Answer::kLate);
      return;
  }
}

bool CubeWork::has_answer(Time now) const {
  return std::ranges::any_of(open_, [&](const Cube& cube) { return cube.has_answer(now); });
}

// Of the last `count` extents that are pinned.
geometry::Work CubeWork::cut(Cube& cube, std::size_t count, Bytes& out) {
  const std::span given = std::span(cube.pinned).last(count);
  const bool last = cube.complete() && cube.refusal == 0 && count == cube.pinned.size();
  const std::size_t start = out.size();
  out.put(wire::Answer{});
  out.put(wire::PieceHead{static_cast<std::uint16_t>(cube.extents.size()), last,
                          static_cast<std::uint16_t>(given.size())});
  const Result<geometry::Work> work =
      leaf_->cut(cube.name, given, cube.begun ? std::span<const ExtentId>() : cube.extents, out);
  out.patch(start,
            wire::Answer{cube.name, static_cast<std::uint32_t>(out.size() - start - sizeof(wire::Answer))});
  if (!work) {
    out.resize(start);
    cube.refusal = wire::Answer::kMissing;
  }
  extents_.unpin(given);
  cube.pinned.resize(cube.pinned.size() - count);
  cube.begun = true;
  return work.value_or(0);
}

CubeWork::Made CubeWork::answer(Time now, geometry::Allowance allowance, std::size_t most, Bytes& out) {
  Made made;
  const std::size_t start = out.size();
  auto kept = open_.begin();
  for (Cube& cube : open_) {
    const bool allowed =
        out.size() == start || (made.progress.work < allowance.work && out.size() - start < allowance.bytes);
    const bool answers = allowed && cube.has_answer(now);
    if (answers && (!cube.pinned.empty() || cube.refusal == 0)) {
      const std::size_t count = std::min(most, cube.pinned.size());
      ++made.pieces;
      made.progress.tiles += count;
      made.progress.work += cut(cube, count, out);
    }
    if (answers && cube.complete() && cube.pinned.empty()) {
      if (cube.refusal != 0) out.put(wire::Answer{cube.name, cube.refusal});
      made.declined |= cube.refusal != 0;
      ++made.ended;
    } else {
      std::iter_swap(kept++, &cube);
    }
  }
  open_.erase(kept, open_.end());
  return made;
}

void CubeWork::let_go() {
  for (Cube& cube : open_) {
    for (const geometry::ExtentView& extent : cube.pinned) cube.todo.push_back(extent.id);
    todo_ += cube.pinned.size();
    extents_.unpin(cube.pinned);
    cube.pinned.clear();
  }
}

std::optional<Time> CubeWork::due_at() const {
  std::optional<Time> first;
  for (const Cube& cube : open_) {
    if (!cube.pinned.empty()) first = std::min(first.value_or(cube.due_at), cube.due_at);
  }
  return first;
}

}  // namespace microtome::node
