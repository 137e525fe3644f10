// A folder or file in a bucket or on a web server, which readers use as they use a local one.
//
// Its paths are URLs without credentials. While a mount lives, InputFile and formats/paths.h send those to
// it. It keeps what it first learns of each object, and any answer that disagrees is a failure. See
// journal/reading-from-buckets.md.
#pragma once

#include <set>
#include <stop_token>

#include "base/files.h"
#include "base/pool.h"
#include "formats/remote/spool.h"
#include "formats/remote/table.h"

namespace microtome::formats::remote {

inline constexpr std::size_t kRequestsAtOnce = 64;

// Errors name the path. One with an `os_error` says only that an object could not be looked at. Thread-safe.
class Mount {
 public:
  // Joins a mount that has the URL within it, or else makes one. Its requests end once all who opened it
  // have asked to `stop`.
  static Result<std::shared_ptr<Mount>> open(const std::string& url, std::uint64_t spool_bytes,
                                             const std::stop_token& stop);
  // The mount that serves a path. It may lie beside the mount's own, as a parent's attributes do.
  static Result<std::shared_ptr<Mount>> of(const Path& path);

  Mount(const std::string& url, std::uint64_t spool_bytes);
  ~Mount();

  // If no listing has told, it asks with a GET of the first block, or for a chunk with a HEAD.
  Result<Object> look(const Path& path, bool is_chunk = false);
  bool is_known_file(const Path& path);  // It makes no request.
  // The refusal of an object that is no file.
  [[nodiscard]] std::unexpected<Error> refuse_object(const Path& path, const Object& object) const;

  // Starts to fetch a span with one request.
  void will_read(const Path& path, const Span& span);
  // The same for the start of each file below a folder, as far as the spool has room.
  Result<> will_read_files(const Path& folder);
  // What `will_read` has not named is fetched in blocks, further ahead the longer the reads run in order.
  Result<> read(const Path& path, std::uint64_t size, std::uint64_t offset, std::span<std::byte> out);
  // While the result lives, the last so many pieces that were fetched stay in the spool.
  static std::shared_ptr<void> keep(const std::shared_ptr<Mount>& mount, std::int64_t pieces);

  // What is directly in a folder, by key. It may be only the first page. Null if the server does not list.
  Result<std::shared_ptr<const Page>> entries(const Path& folder, bool all);
  // Lists everything below a folder, once. False if the server does not list.
  Result<bool> list(const Path& folder);
  // Visits the files below it by their paths from there: all, or without a listing those looked at so far.
  Result<> for_each_file(const Path& folder, const std::function<Result<>(std::string_view, const Object&)>&);
  Result<std::uint64_t> stamp_of_tree(const Path& folder);  // Of those files' names and versions.

  // The first failure at or below a path. It makes no request.
  Result<> verdict(const Path& path);
  // These ask the server again, and fail if anything has changed.
  Result<> check_files(const std::vector<Path>& files);
  Result<> check_tree(const Path& folder);

  // Whether a key at or below the path was denied, other than the path's own.
  bool was_denied(const Path& path);
  // Whether a change of each file so far would show.
  [[nodiscard]] bool is_versioned() const { return versioned_; }

 private:
  using Looks = std::vector<std::pair<std::string, Table::Row>>;

  [[nodiscard]] bool stopped();
  [[nodiscard]] Path path_of(std::string_view key) const { return origin_ + '/' + std::string(key); }
  // Names the object in an error from below, and keeps the failure for `verdict`.
  template <class T>
  Result<T> noting(std::string_view key, Result<T> result);
  std::unexpected<Error> note(std::string_view key, Error error);
  Result<> agree(std::string_view key, const Table::Row& row);

  Result<std::optional<Object>> known(const std::string& key);
  std::optional<Span> listing_of(std::string_view key);
  Result<bool> for_each_page(const std::string& prefix, bool recursive,
                             const std::function<Result<>(Page&)>& visit);
  Result<Object> fetch(const Spool::PiecePtr& piece);
  void start(std::string_view key, const Span& span, bool is_block);
  void read_ahead(const Spool::Piece& block, std::uint64_t size);
  Result<> look_again(const Looks& looks);

  const std::string origin_;
  const std::string root_;  // A key.
  std::atomic<bool> closing_ = false;
  std::atomic<bool> versioned_ = true;
  Server server_;
  Table table_;
  Spool spool_;

  std::mutex listing_;  // Held during `list`.
  std::mutex mutex_;    // Guards what follows.
  std::vector<std::stop_token> stops_;
  std::map<std::string, Span, std::less<>> listings_;  // By prefix: where the table has its rows.
  std::map<std::string, std::shared_ptr<const Page>, std::less<>> folders_;  // The last few, by prefix.
  std::set<std::string> unlisted_;                                           // Prefixes.
  std::set<std::string> denied_;
  std::map<std::string, Error> failures_;  // By key.
  Pool pool_{kRequestsAtOnce};
};

inline Result<Object> look_at_url(const Path& url) { return MT_TRY(Mount::of(url))->look(url); }

}  // namespace microtome::formats::remote
