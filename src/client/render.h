// 3-D views for a client or a gateway. The engine's thread only joins the pieces' fragments. Folding them and
// making the picture take milliseconds, so the caller's own thread does that while it waits.
#pragma once

#include "base/render_request.h"
#include "client/viewer.h"
#include "microtome/render.h"

namespace microtome::client {

struct RenderHost {
  // Hands the request to a Viewer, on that viewer's thread.
  std::function<void(std::unique_ptr<Operation>, const SliceOptions&, Viewer::Done)> run;
  // Holds at least so much memory from now on. It is called on that thread, and an error ends the view.
  std::function<Result<>(std::size_t bytes)> lease{};
};

// A view of one version, with nothing left open.
struct ResolvedView {
  render::View view;
  geometry::Shape shape;
  RenderRequest request;

  static Result<ResolvedView> of(const ScanInfo& scan, const RenderOptions& options);
};

SliceOptions slice_options(const RenderOptions& options);

// These block.
Result<Rendering> render_view(const RenderHost& host, const RenderOptions& options);
Result<Pick> pick_point(const RenderHost& host, const RenderOptions& options, double column, double row);

}  // namespace microtome::client
