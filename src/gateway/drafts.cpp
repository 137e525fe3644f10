// Each request blocks a thread of a pool, with a client of its own that has the caller's token. All that
// lasts longer is in the cluster, so any gateway can take the next request.
#include "gateway/drafts.h"

#include "client/blocks.h"
#include "formats/decompress.h"
#include "formats/levels.h"
#include "microtome/draft.h"

namespace microtome::gateway {
namespace {

constexpr std::size_t kCommitBytes = 256 * kMiB;

using Work = std::function<Result<Json>(Client&)>;

// Where a request finds its draft.
struct Joiner {
  explicit Joiner(const Request& request) : name(request.path[2]), id(request.path[4]), stop(request.stop) {}
  Result<std::unique_ptr<ScanDraft>> operator()(Client& client) const {
    return ScanDraft::join(client, name, id, stop);
  }

  std::string name;
  std::string id;
  std::stop_token stop;
};

Json describe(const ScanDraft& draft, const std::string& id) {
  Json boxes = Json::array();
  for (const Box& box : draft.saved_boxes()) boxes.push_back({{"start", box.start}, {"size", box.size}});
  return {{"id", id}, {"volume", draft.volume()}, {"boxes", std::move(boxes)}};
}

Result<Work> begin(Request& request) {
  Params& params = request.params;
  const auto version = params.number<std::uint64_t>("version");
  const auto described = params.text("volume");
  if (version.has_value() == described.has_value() || version == 0U)
    params.reject("give the version to edit, or the volume of a blank draft");
  Json fields = Volume();
  if (described) fields.merge_patch(MT_TRY(parse_json(*described)));
  for (const Json blank = Volume(); const auto& [key, value] : blank.items()) {
    if (fields.is_object()) fields.emplace(key, value);  // A null in the patch has removed its key.
  }
  const auto volume = MT_TRY(decode<Volume>(fields));
  const bool replace = described && params.choice<bool>("replace", {"false", "true"}).value_or(false);
  const std::string fingerprint = described ? params.text("fingerprint").value_or("") : "";
  return [=, name = request.path[2], stop = request.stop](Client& client) -> Result<Json> {
    const auto draft = version ? ScanDraft::edit(client, MT_TRY(client.open(name, *version, {stop})))
                               : MT_TRY(ScanDraft::blank(client, name, volume, replace, fingerprint));
    return describe(*draft, MT_TRY(draft->save(stop)));
  };
}

Result<Work> commit(Request& request, Budget::Lease& lease) {
  Params& params = request.params;
  IngestOptions options;
  options.stop = request.stop;
  options.memory_bytes = kCommitBytes;
  MT_TRY(lease.grow(kCommitBytes));
  for (const std::string& tag : params.texts("tag")) {
    if (!tag.contains('=')) params.reject("a tag is KEY=VALUE");
    options.tags[tag.substr(0, tag.find('='))] = tag.substr(tag.find('=') + 1);
  }
  options.metadata =
      params.choice<Metadata>("metadata", {"refuse_loss", "keep", "drop"}).value_or(Metadata::refuse_loss);
  const std::vector<std::string> stated = params.texts("stated");
  const auto has = [&](const char* word) { return std::ranges::count(stated, word) > 0; };
  options.stated = {has("slope"), has("intercept"), has("labels")};
  return [options, join = Joiner(request)](Client& client) -> Result<Json> {
    const ScanInfo scan = MT_TRY(MT_TRY(join(client))->commit(options));
    return Json{{"name", scan.name}, {"version", scan.version}, {"levels", formats::levels_of(scan)}};
  };
}

Async<Result<Work>> take_voxels(Call call, std::shared_ptr<Budget::Lease> lease) {
  Request& request = call.request;
  const auto start = request.params.numbers<std::uint32_t, 3>("start");
  const auto size = request.params.numbers<std::uint32_t, 3>("size");
  MT_CO_TRY(request.params.finish());
  if (!size || !request.upload)
    co_return fail(Code::invalid,
                   "give a size, and the voxels as a body of the type application/octet-stream");
  const Upload& upload = *request.upload;
  MT_CO_TRY(lease->grow(3 * upload.bytes));  // As they came, the draft's copy, and coded.
  const auto body = std::make_shared<Bytes>();
  body->resize(upload.bytes);
  co_await upload.read(body->span());
  const Box box{start.value_or(Dims{}), *size};
  co_return [=, gzipped = upload.gzipped, join = Joiner(request)](Client& client) -> Result<Json> {
    const auto draft = MT_TRY(join(client));
    const std::size_t bytes = client::box_bytes(draft->volume().type, box);
    if (bytes > kMostUploadBytes)
      return fail(Code::invalid, "a request takes at most {} MiB of voxels", kMostUploadBytes / kMiB);
    if (gzipped) {
      MT_TRY(lease->grow(3 * bytes));
      Bytes packed = std::exchange(*body, {});
      body->resize(bytes);
      if (!formats::decompress_exactly(formats::Compression::deflate, packed.span(), body->span()))
        return fail(Code::invalid, "the body is not the gzip of {} bytes", bytes);
    }
    MT_TRY(draft->write(box, body->view(), join.stop));
    return Json{{"id", MT_TRY(draft->save(join.stop))}};
  };
}

Async<Result<Work>> work_for(Call call, std::shared_ptr<Budget::Lease> lease) {
  Request& request = call.request;
  if (request.path.size() == 5) {
    co_return [join = Joiner(request)](Client& client) -> Result<Json> {
      return describe(*MT_TRY(join(client)), join.id);
    };
  }
  if (!request.posted) co_return fail(Code::invalid, "a change needs a POST");
  if (request.path.size() == 4) co_return begin(request);
  if (request.path[5] == "voxels") co_return co_await take_voxels(call, lease);
  if (request.path[5] == "commit") co_return commit(request, *lease);
  co_return [join = Joiner(request)](Client& client) -> Result<Json> {
    MT_TRY(MT_TRY(join(client))->discard(join.stop));
    return Json{{"id", join.id}};
  };
}

}  // namespace

bool names_draft(const std::vector<std::string>& path) {
  if (path.size() < 4 || path[3] != "drafts") return false;
  return path.size() < 6 ||
         (path.size() == 6 && (path[5] == "voxels" || path[5] == "commit" || path[5] == "discard"));
}

Async<Result<Reply>> write_draft(Call call) {
  const std::shared_ptr<User> user = call.readers->user();
  const Turns::Turn turn = call.commons.uploads.take(user->account());
  if (!turn) co_return fail(Code::overloaded, "the gateway is taking too many uploads at once");
  const auto lease =
      std::make_shared<Budget::Lease>(call.commons.budget, Party{user->account(), call.connection});
  Result<Work> work = co_await work_for(call, lease);
  MT_CO_TRY(work);
  MT_CO_TRY(call.request.params.finish());
  ClientConfig config = call.commons.config;
  config.token = user->caller()->token;
  const auto run = [config, lease, work = *std::move(work), stop = call.request.stop]() -> Result<Reply> {
    return json_reply(MT_TRY(work(*MT_TRY(Client::connect(config, {}, {stop})))));
  };
  co_return co_await on_pool(call.commons.uploaders, Time::max(), run);
}

}  // namespace microtome::gateway
