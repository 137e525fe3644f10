// The cubes of one ask, on a node. A cube's extents are gathered, and cut into one piece once all are there.
// Those that have waited too long for the others go ahead as a piece of their own.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "node/extents.h"
#include "ops/operation.h"

namespace microtome::node {

class CubeWork {
 public:
  // Moves extents from the back of `todo` to `pinned`, or starts their reads. Returns how many reads.
  using LookUp =
      absl::FunctionRef<std::size_t(std::vector<ExtentId>& todo, std::vector<geometry::ExtentView>& pinned)>;
  struct Made {
    std::size_t ended = 0;  // Cubes.
    std::size_t pieces = 0;
    geometry::Progress progress;
    bool declined = false;
  };

  // The names are untrusted. It appends all the extents that they need to `listed`.
  static Result<std::unique_ptr<CubeWork>> list(std::shared_ptr<const ops::CubeLeaf> leaf, Extents& extents,
                                                std::span<const ExtentId> names,
                                                std::vector<ExtentId>& listed);
  CubeWork(std::shared_ptr<const ops::CubeLeaf> leaf, Extents& extents)
      : leaf_(std::move(leaf)), extents_(extents) {}
  CubeWork(const CubeWork&) = delete;
  CubeWork& operator=(const CubeWork&) = delete;
  ~CubeWork() { let_go(); }

  // Looks up whole cubes in turn, until about so many extents are at hand or on their way.
  void look_up(std::size_t wanted, Time now, LookUp start);
  void arrive(const Arrival& arrival, Time now);
  [[nodiscard]] bool has_answer(Time now) const;
  // Appends what `has_answer` has found, until the allowance is spent.
  Made answer(Time now, geometry::Allowance allowance, Bytes& out);
  // Unpins everything. It will be looked up again.
  void let_go();

  // Extents that have yet to be looked up.
  [[nodiscard]] std::size_t todo() const { return todo_; }
  // When the first pin will have lingered for long enough.
  [[nodiscard]] std::optional<Time> due_at() const;

  Duration linger = 3ms;  // How long an extent stays pinned for the rest of its cube.

 private:
  struct Cube {
    ExtentId name = 0;
    std::vector<ExtentId> extents;
    std::vector<ExtentId> todo;  // The next is at the back.
    std::vector<geometry::ExtentView> pinned;
    std::size_t reading = 0;
    Time due_at;                // Of what is pinned.
    bool begun = false;         // A piece of it has been sent.
    std::uint32_t refusal = 0;  // As in wire::Answer, if some extent is not to be had.

    [[nodiscard]] bool complete() const { return todo.empty() && reading == 0; }
    [[nodiscard]] bool has_answer(Time now) const { return complete() || (!pinned.empty() && now >= due_at); }
  };

  geometry::Work cut(Cube& cube, Bytes& out);

  std::shared_ptr<const ops::CubeLeaf> leaf_;
  Extents& extents_;
  std::vector<Cube> waiting_;  // For their first look-up. The next is at the back.
  std::vector<Cube> open_;
  std::size_t todo_ = 0;
};

}  // namespace microtome::node
