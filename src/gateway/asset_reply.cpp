#include "gateway/asset_reply.h"

#include <map>
#include <mutex>

#include "gateway/assets.h"

namespace microtome::gateway {
namespace {

std::string asset_type(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".wasm")) return "application/wasm";
  return name.ends_with(".svg") ? "image/svg+xml" : "application/json";
}

}  // namespace

std::optional<Reply> asset_reply(const std::string& name, bool gzip) {
  const auto content = find_asset(name);
  if (!content) return std::nullopt;
  Reply reply{.content_type = asset_type(name), .body = bytes_of(*content)};
  if (!gzip) return reply;
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<const Bytes>> packed;
  const std::scoped_lock lock(mutex);
  if (!packed[name]) packed[name] = gzipped(reply.body);
  set_gzipped(reply, packed[name]);
  return reply;
}

}  // namespace microtome::gateway
