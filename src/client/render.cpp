#include "client/render.h"

#include <condition_variable>

#include "client/parts.h"
#include "ops/render.h"
#include "render/picture.h"
#include "render/scene_code.h"
#include "render/view.h"

namespace microtome::client {
namespace {

constexpr std::size_t kMaxPieceBytes = std::size_t{1} << 30;  // In all.
constexpr std::size_t kLeaseStep = 4 * kMiB;

// The work of one job.
struct Attempt {
  std::shared_ptr<const render::Scene> scene;
  Rendering rendering;  // With room for its pixels.
  std::atomic<bool> whole = false;
};

// From the engine's thread to the caller's.
class Inbox : public ops::RenderJob::Receiver {
 public:
  struct Mail {
    std::shared_ptr<Attempt> attempt;
    std::vector<std::pair<std::size_t, Bytes>> pieces;  // Of that attempt.
    std::optional<Result<Slice>> outcome;
  };

  explicit Inbox(std::function<Result<>(std::size_t)> lease) : lease_(std::move(lease)) {}

  // The picture has a layer for all of its rays, and one for a cube that comes by the extent.
  Result<> reserve(const render::Scene& scene) {
    fixed_bytes_ = scene.image_bytes() + (2 * render::Layer::bytes_for(scene, scene.window()));
    return admit(0);
  }
  void begin(std::shared_ptr<const render::Scene> scene, Rendering rendering) {
    attempt_ = std::make_shared<Attempt>(std::move(scene), std::move(rendering));
    post([&] { mail_ = {.attempt = attempt_}; });
  }
  // A piece may be copied once before it is folded.
  Result<> admit(std::size_t bytes) override {
    if (bytes > kMaxPieceBytes)
      return fail(Code::invalid, "the view's pieces take over 1 GiB: use fewer pixels or a smaller clip box");
    const std::size_t needed = fixed_bytes_ + (2 * bytes);
    return lease_ && needed > leased_ ? lease_(leased_ = needed + kLeaseStep) : Result<>();
  }
  void take(std::size_t cube, Bytes piece) override {
    post([&] { mail_.pieces.emplace_back(cube, std::move(piece)); });
  }
  [[nodiscard]] bool has_enough() const override { return attempt_->whole; }
  void end(Result<Slice> outcome) {
    post([&] { mail_.outcome = std::move(outcome); });
  }

  Mail wait() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !mail_.pieces.empty() || mail_.outcome || mail_.attempt != seen_; });
    return std::exchange(mail_, {.attempt = seen_ = mail_.attempt});
  }

 private:
  void post(const auto& change) {
    const std::scoped_lock lock(mutex_);
    change();
    changed_.notify_one();
  }

  const std::function<Result<>(std::size_t)> lease_;
  std::shared_ptr<Attempt> attempt_;
  std::size_t fixed_bytes_ = 0;
  std::size_t leased_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  Mail mail_;
  std::shared_ptr<Attempt> seen_;
};

class RenderOperation : public Operation {
 public:
  RenderOperation(RenderOptions options, std::shared_ptr<Inbox> inbox)
      : options_(std::move(options)), inbox_(std::move(inbox)) {}

  Result<std::unique_ptr<flow::Job>> make_job(const Operation::Attempt& attempt) override {
    const ScanInfo& info = attempt.version->record.info;
    const auto [view, shape, request] = MT_TRY(ResolvedView::of(info, options_));
    const auto scene = std::make_shared<const render::Scene>(MT_TRY(render::Scene::make(shape, request)));
    auto job = MT_TRY(ops::RenderJob::make(attempt.version, render::encode_scene(shape, request).view(),
                                           scene, inbox_, attempt.listener));
    MT_TRY(inbox_->reserve(*scene));
    const std::shared_ptr<std::byte> image = MT_TRY(attempt.images.take(scene->image_bytes()));
    inbox_->begin(scene, {.scan = {attempt.version, &info},
                          .width = view.width,
                          .height = view.height,
                          .level = request.level,
                          .coarse = options_.coarse || request.level > render::suitable_level(info, view),
                          .look = view.look,
                          .sight = render::sight_of(info.volume, view),
                          .pixels = {image.get(), scene->image_bytes()},
                          .storage = image});
    return job;
  }

 private:
  const RenderOptions options_;
  const std::shared_ptr<Inbox> inbox_;
};

Result<Rendering> fold(Inbox& inbox) {
  std::shared_ptr<Attempt> attempt;
  std::optional<render::Picture> picture;
  for (;;) {
    const Inbox::Mail mail = inbox.wait();
    if (mail.outcome && !*mail.outcome) return std::unexpected(mail.outcome->error());
    if (mail.attempt != attempt) {
      picture.emplace(*mail.attempt->scene);
      attempt = mail.attempt;
    }
    for (const auto& [cube, piece] : mail.pieces) MT_TRY(picture.value().add(cube, piece.view()));
    if (picture.value().whole() && !attempt->whole.exchange(true))
      picture.value().finish(attempt->rendering.pixels);
    if (!mail.outcome) continue;
    if (!attempt->whole) return fail(Code::damaged, "a node left out part of a 3-D view");
    attempt->rendering.stats = (*mail.outcome)->stats;
    return attempt->rendering;
  }
}

RenderHost host_of(Client::Parts& parts, const std::string& name) {
  return {
      [&parts, name](std::unique_ptr<Operation> operation, const SliceOptions& options, Viewer::Done done) {
        parts.engine->loop().post(
            [&parts, name, operation = std::move(operation), options, done = std::move(done)]() mutable {
              parts.viewer->run(name, std::move(operation), options, std::move(done));
            });
      }};
}

// As for a slice, only the catalog can tell that a version is still the one expected.
Result<RenderOptions> checked(Client& client, const std::string& name, RenderOptions options) {
  options.asked_at = options.asked_at.value_or(Clock::now());
  if (options.expected_version != 0)
    MT_TRY(client.open(name, options.expected_version, {options.stop, options.asked_at}));
  return options;
}

}  // namespace

Result<ResolvedView> ResolvedView::of(const ScanInfo& scan, const RenderOptions& options) {
  const geometry::Shape shape = MT_TRY(geometry::select_frame(geometry::shape_of(scan), options.frame));
  render::View view = options.view;
  const Volume frame = MT_TRY(picked_volume(scan.volume, {options.frame.time, options.frame.channel}));
  view.look = MT_TRY(render::preset(options.preset, frame, view.look));
  const RenderRequest request = MT_TRY(render::resolve(scan, view));
  if (!options.coarse) return ResolvedView{view, shape, request};
  view.pixel = 2 * render::sight_of(scan.volume, view).pixel;
  view.width -= view.width / 2;
  view.height -= view.height / 2;
  view.step = 1;
  return ResolvedView{view, shape, MT_TRY(render::resolve(scan, view))};
}

SliceOptions slice_options(const RenderOptions& options) {
  return {.min_version = std::max(options.min_version, options.expected_version),
          .stop = options.stop,
          .asked_at = options.asked_at,
          .expected_version = options.expected_version};
}

// If the fold fails, the job is cancelled.
Result<Rendering> render_view(const RenderHost& host, const RenderOptions& options) {
  const auto inbox = std::make_shared<Inbox>(host.lease);
  std::stop_source stop;
  const std::stop_callback on_stop(options.stop, [&] { stop.request_stop(); });
  SliceOptions how = slice_options(options);
  how.stop = stop.get_token();
  host.run(std::make_unique<RenderOperation>(options, inbox), how,
           [inbox](Result<Slice> outcome) { inbox->end(std::move(outcome)); });
  Result<Rendering> rendering = fold(*inbox);
  stop.request_stop();
  return rendering;
}

}  // namespace microtome::client

namespace microtome {

// Another thread may be shown a newer version while this one makes the picture.
Result<Rendering> Client::render(const std::string& name, const RenderOptions& options) {
  for (RenderOptions asked = MT_TRY(client::checked(*this, name, options));; asked.asked_at.reset()) {
    Rendering rendering = MT_TRY(client::render_view(client::host_of(*parts_, name), asked));
    if (parts_->check_floor(*rendering.scan)) return rendering;
  }
}

Result<Pick> Client::pick(const std::string& name, const RenderOptions& options, double column, double row) {
  return client::pick_point(client::host_of(*parts_, name), MT_TRY(client::checked(*this, name, options)),
                            column, row);
}

}  // namespace microtome
