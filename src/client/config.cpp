#include <fcntl.h>

#include <algorithm>
#include <cstdlib>

#include "base/files.h"
#include "base/json.h"
#include "microtome/client.h"

namespace microtome {

namespace {

// A copy of a local cluster's folder has the same ports and keys, so its client file would reach the
// original.
bool is_stopped_local_cluster(const Path& dir) {
  std::error_code error;
  if (!std::filesystem::exists(dir / "cluster.json", error) ||
      !std::filesystem::exists(dir / "node-0", error))
    return false;
  return std::ranges::none_of(std::filesystem::directory_iterator(dir, error), [](const auto& entry) {
    const Fd file(::open((entry.path() / "node.lock").c_str(), O_RDONLY | O_CLOEXEC));
    struct flock whole{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    return file ? ::fcntl(file.get(), F_GETLK, &whole) != 0 || whole.l_type != F_UNLCK : errno == EACCES;
  });
}

}  // namespace

Result<ClientConfig> ClientConfig::load(const std::string& path) {
  constexpr std::uintmax_t kMaxFileBytes = 1 << 20;
  const char* from_environment = std::getenv("MICROTOME_CLUSTER");
  const Path given = path.empty() && from_environment != nullptr ? from_environment : path;
  if (given.empty())
    return fail(Code::invalid, "no cluster is named: pass --cluster or set MICROTOME_CLUSTER");

  std::error_code error;
  const Path file = std::filesystem::is_directory(given, error) ? given / "client.json" : given;
  const std::uintmax_t size = std::filesystem::file_size(file, error);
  if (error) return fail(Code::invalid, "no cluster at {}: {}", file.string(), error.message());
  const auto malformed = fail(Code::invalid, "{} is not a client file of format 1", file.string());
  if (size > kMaxFileBytes) return malformed;
  if (const Path dir = std::filesystem::absolute(file, error).parent_path();
      file.filename() == "client.json" && is_stopped_local_cluster(dir))
    return fail(Code::unavailable, "the local cluster in {} is not running; start it with `microtome up`",
                dir.string());
  const auto object = parse_json(MT_TRY(read_file(file)));
  if (!object) {
    const std::string& cause =
        object.error().message;  // Past its place, it quotes the text, which may be the token.
    return fail(Code::invalid, "{}: {}", malformed.error().message, cause.substr(0, cause.find(':')));
  }
  try {
    if (object->at("format") != 1 || object->at("seeds").empty()) return malformed;
    return ClientConfig{object->at("seeds"), object->value("token", ""), object->value("ca_pem", ""),
                        object->value("spare_seeds", std::vector<std::string>())};
  } catch (const Json::exception&) {
    return malformed;
  }
}

}  // namespace microtome
