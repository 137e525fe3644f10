// A token may stand for a whole cube. Anything out of the ordinary is settled by extents: the cube is broken
// up, and the extents that it still owes become tokens of their own.
#include "wire/cubes.h"

#include "flow/run.h"

namespace microtome::flow {

// A node whose revision is not yet known will refuse the ask if it must.
bool Gather::takes_cubes(NodeId node) {
  const wire::Revision revision = peers_[node].revision;
  return revision == 0 || revision >= wire::kCubesSince;
}

// Whether the cube can be asked for as one. On a slow link it would be too large a step of the window.
bool Gather::stays_whole(const Run& run, const Token& token) {
  if (token.ragged || run.deal || 2 * token.size * run.job->answer_cost > window_.size()) return false;
  const std::optional<Source> source = choose_holder(run, token);
  if (!source || !takes_cubes(source->node)) return false;
  return !token.striped || (source->place == 0 && !would_leave(token, peers_[source->node], 1));
}

bool Gather::is_hedged_whole(const Token& token) {
  return !token.ragged && !token.striped &&
         std::ranges::all_of(token.holders, [&](NodeId node) { return takes_cubes(node); });
}

// The asks that are out for the cube now stand for its extents.
void Gather::break_up(Run& run, std::uint32_t index) {
  const Token cube = run.tokens[index];
  MT_CHECK(cube.cube && !cube.done);
  const auto first = static_cast<std::uint32_t>(run.tokens.size());
  run.attempt([&] {
    const std::vector<ExtentId> extents = run.job->extents_of(run.extents[index]);
    const std::vector<Route> routes = run.job->route(extents);
    run.extents.insert(run.extents.end(), extents.begin(), extents.end());
    for (const Route& route : routes) run.tokens.emplace_back(route).inherit(cube);
    const auto count = static_cast<std::uint16_t>(extents.size());
    run.timer.on_broken_up(index, count);
    run.total = run.total + count - cube.size;
    run.remaining = run.remaining + count - cube.size;
    if (!cube.counted) run.job->stats.extents += count - cube.size;
    Token& broken = run.tokens[index];
    broken.done = true;
    broken.first_part = first;
    broken.parts = count;
    if (cube.out != 0) return;
    for (std::uint32_t part = first + count; part-- > first;)
      cube.asked ? run.again.push_back(part) : run.add_unasked(part);
  });
}

// A piece may be for a cube that has been broken up since. The job knows which of its cells are news.
void Gather::settle_cube(Run& run, std::uint32_t index, const Ask& ask, const wire::PieceHead* head,
                         std::uint32_t length, const std::byte* bytes) {
  Token& cube = run.tokens[index];
  const auto parts = run.parts_of(index);
  const bool wanted = std::ranges::any_of(parts, [&](std::uint32_t part) { return !run.tokens[part].done; });
  if (head != nullptr && wanted) {
    if (!cube.done && !cube.counted) run.job->stats.extents += head->extents - cube.size;
    cube.counted = true;
    run.merge(run.extents[index], {bytes + sizeof *head, length - sizeof *head});
  }
  // Which of its extents a node lacks is found out when they are asked for.
  cube.ragged |= head != nullptr ? head->last == 0 : length == wire::Answer::kMissing;
  if (head != nullptr && head->last == 0) return;
  for (const std::uint32_t part : parts) settle(run, part, ask, head != nullptr ? 0 : wire::Answer::kLate);
}

}  // namespace microtome::flow
