#include "audit/remote.h"

#include <ranges>
#include <regex>

#include "audit/seal.h"
#include "base/checksum.h"
#include "base/json_file.h"

namespace microtome::audit {
namespace {

constexpr Duration kSearchTime = 2min;
constexpr Duration kPartTime = 30s;

struct Answer {
  wire::Peer keeper;
  wire::Message message;
};

// The answer of the first keeper that has all that the others have, or else of the first that answers.
Result<Answer> ask_a_keeper(const Keepers& keepers, const std::string& method, const Json& fields) {
  Result<Answer> best = fail(Code::unavailable, "the audit trail has no keeper");
  const Result<Json> listed = keepers.directory.call("audit.keepers", Json::object());
  if (!listed && listed.error().code == Code::invalid)  // It does not know the method.
    return fail(Code::unavailable, "the node that answered has no audit trail; upgrade all nodes to 0.8.0");
  MT_TRY(listed);
  for (const Json& address : listed->at("keepers")) {
    const wire::Peer keeper{.address = address};
    Result<wire::Message> reply = keepers.rpc.call(keeper, method, {fields}, kSearchTime);
    if (!reply && reply.error().code == Code::denied) return std::unexpected(reply.error());
    if (reply && !reply->fields.value("has_more", false)) return Answer{keeper, *std::move(reply)};
    if (!best) best = reply ? Result<Answer>({keeper, *std::move(reply)}) : std::unexpected(reply.error());
  }
  return best;
}

// One file of a backup, which is named PART.BYTES.CRC.
struct Saved {
  Path path;
  std::uint64_t bytes = 0;

  static std::string name_for(const std::string& part, std::uint64_t bytes, std::string_view sealed) {
    return fmt::format("{}.{}.{:08x}", part, bytes, crc32(bytes_of(sealed)));
  }
  [[nodiscard]] bool is_whole(const std::string& part) const {
    const auto sealed = read_file(path);
    return sealed && path.filename() == name_for(part, bytes, *sealed);
  }
};
using Shelf = std::multimap<std::string, Saved>;  // By part.

Result<std::vector<Path>> entries_of(const Path& folder) {
  std::error_code error;
  std::vector<Path> paths;
  for (std::filesystem::directory_iterator next(folder, error); !error && next != end(next);
       next.increment(error))
    paths.push_back(next->path());
  if (error && error != std::errc::no_such_file_or_directory)
    return fail(Code::invalid, "{}: {}", folder.string(), error.message());
  return paths;
}

Result<> add_files(const Path& folder, Shelf& shelf) {
  static const std::regex kPattern(R"(([^.]+)\.(\d{1,9})\.[0-9a-f]{8})");
  for (const Path& path : MT_TRY(entries_of(folder))) {
    const std::string name = path.filename();
    if (std::smatch match; std::regex_match(name, match, kPattern) && is_part_name(match[1]))
      shelf.emplace(match[1], Saved{path, std::stoull(match[2])});
  }
  return {};
}

// All that a backup has, of any cluster.
class SavedTrail {
 public:
  // `known_key` serves a folder that has no key of its own.
  static Result<SavedTrail> open(const Path& backup, const std::string& known_key = "") {
    SavedTrail trail;
    trail.known_key_ = known_key;
    for (const Path& folder : MT_TRY(entries_of(backup / "audit"))) MT_TRY(add_files(folder, trail.shelf_));
    return trail;
  }

  [[nodiscard]] Listing listing() const {
    Listing parts;
    for (const auto& [part, saved] : shelf_) parts[part] = std::max(parts[part], saved.bytes);
    return parts;
  }

  // The longest of the part's files that can be read.
  [[nodiscard]] Result<std::string> read(const std::string& part) const {
    Result<std::string> longest = fail(Code::not_found, "the backup lacks part {}", part);
    for (auto [next, last] = shelf_.equal_range(part); next != last; ++next) {
      Result<std::string> lines = read_one(part, next->second.path);
      if (!longest || (lines && lines->size() > longest->size())) longest = std::move(lines);
    }
    return longest;
  }

 private:
  [[nodiscard]] Result<std::string> read_one(const std::string& part, const Path& path) const {
    for (const std::string& key : {read_file(path.parent_path() / "key").value_or(""), known_key_}) {
      if (id_of_key(key) == path.parent_path().filename()) return unseal(key, part, MT_TRY(read_file(path)));
    }
    return fail(Code::denied,
                "the backup lacks the key of its audit trail; it must run once with an admin's token");
  }

  Shelf shelf_;
  std::string known_key_;
};

// The earlier files go only once the new one is synced.
Result<> save_part(const Keepers& keepers, const wire::Peer& keeper, const Path& folder,
                   const std::string& part, const Shelf& shelf) {
  const wire::Message reply = MT_TRY(keepers.rpc.call(keeper, "audit.fetch", {{{"part", part}}}, kPartTime));
  const std::uint64_t bytes = reply.fields.at("bytes");
  const Saved saved{folder / Saved::name_for(part, bytes, text_of(reply.data.view())), bytes};
  MT_TRY(write_file_durably(saved.path, text_of(reply.data.view())));
  std::error_code ignored;
  for (auto [old, last] = shelf.equal_range(part); old != last; ++old) {
    if (old->second.bytes <= bytes && old->second.path != saved.path) remove(old->second.path, ignored);
  }
  return {};
}

}  // namespace

Result<Found> search_cluster(const Keepers& keepers, const Query& query) {
  const wire::Message answer = MT_TRY(ask_a_keeper(keepers, "audit.search", query)).message;
  return Found{MT_TRY(unpack(text_of(answer.data.view()))), answer.fields.at("since_unix_ms"),
               answer.fields.at("gaps")};
}

Result<std::vector<std::string>> save_trail(const Keepers& keepers, const Path& backup, bool verify,
                                            const std::stop_token& stop) {
  const Answer answer = MT_TRY(ask_a_keeper(keepers, "audit.parts", Json::object()));
  const Json& fields = answer.message.fields;
  const std::string key_id = fields.at("key_id");
  if (key_id.empty() || key_id.find_first_not_of("0123456789abcdef") != std::string::npos)
    return fail(Code::internal, "a node sent a malformed reply");
  const Path folder = backup / "audit" / key_id;
  for (const Path& made : {folder.parent_path(), folder}) {
    MT_TRY(make_private_folder(made));
    MT_TRY(sync_folder(made.parent_path()));
  }
  std::vector<std::string> lacks = fields.at("gaps");
  if (id_of_key(read_file(folder / "key").value_or("")) != key_id) {
    if (fields.contains("key"))
      MT_TRY(write_file_durably(folder / "key", fields.at("key").get<std::string>()));
    if (!fields.contains("key"))
      lacks.emplace_back("only this cluster can open it, until a backup runs once with an admin's token");
  }
  Shelf shelf;
  MT_TRY(add_files(folder, shelf));
  const Listing parts = fields.at("parts");
  Listing whole;
  for (const auto& [part, saved] : shelf) {
    if (!verify || saved.is_whole(part)) {
      whole[part] = std::max(whole[part], saved.bytes);
    } else if (!includes(parts, {{part, saved.bytes}})) {
      lacks.push_back(fmt::format("{} is damaged, and the cluster no longer has it", saved.path.string()));
    }
  }
  for (const auto& [part, bytes] : parts) {
    if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
    if (!is_part_name(part) || includes(whole, {{part, bytes}})) continue;
    MT_TRY(save_part(keepers, answer.keeper, folder, part, shelf));
  }
  return lacks;
}

Result<> restore_trail(const Keepers& keepers, const Path& backup, const std::stop_token& stop) {
  if (MT_TRY(entries_of(backup / "audit")).empty()) return {};
  const Answer answer = MT_TRY(ask_a_keeper(keepers, "audit.parts", Json::object()));
  const Listing held = answer.message.fields.at("parts");
  const SavedTrail trail = MT_TRY(SavedTrail::open(backup, answer.message.fields.value("key", "")));
  const auto restore = [&](const std::string& part) -> Result<> {
    MT_TRY(keepers.rpc.call(answer.keeper, "audit.restore",
                            message_with({{"part", part}}, pack(MT_TRY(trail.read(part)))), kPartTime));
    return {};
  };
  const Listing saved = trail.listing();
  Result<> outcome;
  for (const auto& [part, bytes] : saved | std::views::reverse) {  // The oldest may find no room.
    if (stop.stop_requested()) return fail(Code::superseded, "interrupted");
    if (includes(held, {{part, bytes}})) continue;
    Result<> restored = restore(part);
    const bool cluster_failed = !restored && restored.error().code == Code::unavailable;
    if (outcome) outcome = std::move(restored);
    if (cluster_failed) break;
  }
  return outcome;
}

Result<Found> search_backup(const Path& backup, const Query& query) {
  const SavedTrail trail = MT_TRY(SavedTrail::open(backup));
  const Listing parts = trail.listing();
  if (parts.empty()) return fail(Code::invalid, "{} is no backup with an audit trail", backup.string());
  if (const auto newest = trail.read(parts.rbegin()->first); !newest && newest.error().code == Code::denied)
    return std::unexpected(newest.error());
  return search(parts, std::bind_front(&SavedTrail::read, &trail), query);
}

}  // namespace microtome::audit
