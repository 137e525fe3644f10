// The client's side of one request for an operation. The viewer finds the version, follows its changes and
// keeps the floor, so an operation only says how to make a job of a given version.
#pragma once

#include <memory>

#include "microtome/client.h"
#include "ops/box.h"
#include "ops/relay.h"

namespace microtome::client {

class Operation {
 public:
  struct Attempt {
    const ops::Version& version;
    const SliceOptions& options;
    ops::ImagePool& images;
    std::shared_ptr<ops::ImageListener> listener;
    bool coarse = false;  // A coarse picture is wanted, if the operation has one.
  };

  virtual ~Operation() = default;
  // It is called again whenever the request must start anew, with a later version or layout.
  virtual Result<std::unique_ptr<flow::Job>> make_job(const Attempt& attempt) = 0;
  // Completes the result of the latest job.
  virtual void describe(Slice& /*result*/) const {}
  // Whether a newer slice with `supersede` may take its place.
  [[nodiscard]] virtual bool replaceable() const { return false; }
};

// With `tiles`, the slice is not merged: it has no pixels, and its coded tiles are left there.
std::unique_ptr<Operation> slice_operation(const SliceRequest& request, std::shared_ptr<ops::Tiles> tiles);
std::unique_ptr<Operation> box_operation(const ops::BoxOrder& box);

}  // namespace microtome::client
