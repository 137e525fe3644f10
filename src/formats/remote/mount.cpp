#include "formats/remote/mount.h"

#include <unistd.h>

#include <cerrno>

#include "base/parallel.h"
#include "formats/process_list.h"
#include "formats/remote/url.h"
#include "formats/watch.h"

namespace microtome::formats::remote {
namespace {

using Kind = Object::Kind;
using Origin = Table::Origin;

constexpr std::uint64_t kBlockBytes = kMiB;
constexpr std::uint64_t kMostBlocksAhead = 48;
constexpr std::size_t kMostFolders = 16;
constexpr std::size_t kMostNotes = 4096;  // Of denials.
constexpr std::size_t kLooksAtOnce = 4096;

std::string key_of(const Path& path) { return Url::parse(path.native()).key; }
std::string prefix_of(const std::string& key) { return key.empty() ? key : key + '/'; }
bool is_within(const std::string& key, const std::string& outer) {
  return key == outer || key.starts_with(prefix_of(outer));
}

struct Mounted {
  Url url;
  pid_t owner;  // A forked child has none of its threads.
  std::weak_ptr<Mount> mount;
};

class Mounts : public ProcessList<Mounted> {
 public:
  // The newest that suits, or null.
  [[nodiscard]] std::shared_ptr<Mount> find(const std::function<bool(const Url&)>& suits) const {
    std::erase_if(all(), [](const Mounted& entry) { return entry.mount.expired(); });
    for (auto entry = all().rbegin(); entry != all().rend(); ++entry) {
      if (!suits(entry->url) || entry->owner != ::getpid()) continue;
      if (std::shared_ptr<Mount> mount = entry->mount.lock()) return mount;
    }
    return nullptr;
  }
};

}  // namespace

Mount::Mount(const std::string& url, std::uint64_t spool_bytes)
    : origin_(Url::parse(url).origin),
      root_(key_of(url)),
      server_(origin_, Url::parse(url).login, Url::parse(url).query, [this] { return stopped(); }),
      spool_(spool_bytes) {}

Mount::~Mount() { closing_ = true; }

Result<std::shared_ptr<Mount>> Mount::open(const std::string& url, std::uint64_t spool_bytes,
                                           const std::stop_token& stop) {
  const Url wanted = Url::parse(url);
  if (wanted.origin.ends_with('/')) return refuse(wanted.plain(), "names no bucket or server");
  if (url.starts_with("s3:") && !wanted.login.empty())
    return refuse(wanted.plain(), "takes its keys from the AWS variables or files, and not from its URL");
  std::shared_ptr<Mount> mount = Mounts().find([&](const Url& other) {
    return other.origin == wanted.origin && is_within(wanted.key, other.key) && wanted.login.empty() &&
           wanted.query.empty();
  });
  if (!mount) {
    mount = std::make_shared<Mount>(url, spool_bytes);
    MT_TRY(naming(wanted.plain(), mount->server_.prepare()));
    Mounts().all().push_back({{wanted.origin, wanted.key, {}, {}}, ::getpid(), mount});
  }
  const std::scoped_lock lock(mount->mutex_);
  if (std::ranges::count(mount->stops_, stop) == 0) mount->stops_.push_back(stop);
  return mount;
}

Result<std::shared_ptr<Mount>> Mount::of(const Path& path) {
  const Url url = Url::parse(path.native());
  for (const bool beside : {false, true}) {
    const auto suits = [&](const Url& other) {
      return other.origin == url.origin && (beside || is_within(url.key, other.key));
    };
    if (std::shared_ptr<Mount> mount = Mounts().find(suits)) return mount;
  }
  return refuse(url.plain(), "is a URL, and only the input itself may be one");
}

bool Mount::stopped() {
  const std::scoped_lock lock(mutex_);
  return closing_ || std::ranges::all_of(stops_, &std::stop_token::stop_requested);
}

std::unexpected<Error> Mount::note(std::string_view key, Error error) {
  const std::scoped_lock lock(mutex_);
  if (!closing_) failures_.emplace(key, error);
  return std::unexpected(std::move(error));
}

template <class T>
Result<T> Mount::noting(std::string_view key, Result<T> result) {
  if (result) return result;
  return note(key, {result.error().code, refusal(path_of(key), result.error().message).error().message, EIO});
}

std::unexpected<Error> Mount::refuse_object(const Path& path, const Object& object) const {
  auto refused =
      object.kind == Kind::denied
          ? refuse(path, "access is denied (403). {}",
                   server_.is_bucket()
                       ? "S3 says so of a missing key too, unless the bucket may be listed (s3:ListBucket)"
                       : "Only a 404 shows that a file is absent")
      : object.kind == Kind::page
          ? refuse(path, "is a web page, and not a file, a Zarr, N5 or precomputed volume")
          : refuse(path, "is not on the server");
  refused.error().os_error = object.kind == Kind::absent ? ENOENT : EACCES;
  return refused;
}

Result<> Mount::agree(std::string_view key, const Table::Row& row) {
  const Object& now = row.object;
  if (now.kind == Kind::file && !now.versioned) versioned_ = false;
  const Object first = MT_TRY(noting(key, table_.add(key, row)));
  if (first == now) return {};
  const bool unseen = now.kind == Kind::denied || now.kind == Kind::page;
  return note(key, (unseen ? refuse_object(path_of(key), now) : refuse_changed(path_of(key))).error());
}

std::optional<Span> Mount::listing_of(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  for (std::size_t length = 0;; ++length) {
    if (const auto found = listings_.find(key.substr(0, length)); found != listings_.end())
      return found->second;
    length = key.find('/', length);
    if (length == std::string_view::npos) return std::nullopt;
  }
}

Result<std::optional<Object>> Mount::known(const std::string& key) {
  const bool listed = listing_of(key).has_value();
  if (const auto row = MT_TRY(noting(key, table_.find(key)))) return row->object;
  if (listed || key.empty()) return Object{};
  if (key.starts_with(root_ + '/')) {
    const auto root = MT_TRY(noting(key, table_.find(root_)));
    if (root && root->object.kind == Kind::file) return Object{};
  }
  const std::scoped_lock lock(mutex_);
  // A folder whose entries are all known has no others.
  for (const auto& [prefix, page] : folders_) {
    if (!key.starts_with(prefix) || !page->next.empty()) continue;
    const std::string entry = key.substr(0, std::min(key.find('/', prefix.size()), key.size() - 1) + 1);
    if (std::ranges::count(page->folders, entry) == 0) return Object{};
  }
  return std::nullopt;
}

Result<Object> Mount::look(const Path& path, bool is_chunk) {
  const std::string key = key_of(path);
  std::optional<Object> object = MT_TRY(known(key));
  if (!object && is_chunk) {
    object = MT_TRY(noting(key, server_.head(key)));
    if (object) MT_TRY(agree(key, {*object, Origin::head}));
  }
  if (!object) object = MT_TRY(fetch(spool_.want(key, {0, kBlockBytes}, true).first));
  const std::scoped_lock lock(mutex_);
  if (object->kind == Kind::denied && denied_.size() < kMostNotes) denied_.insert(key);
  return *object;
}

bool Mount::is_known_file(const Path& path) {
  return known(key_of(path)).value_or(std::nullopt).value_or(Object{}).kind == Kind::file;
}

Result<Object> Mount::fetch(const Spool::PiecePtr& piece) {
  const auto load = [&]() -> Result<Object> {
    const std::string& key = piece->key;
    const auto row = MT_TRY(noting(key, table_.find(key)));
    const bool whole = row && piece->wanted.first == 0 && piece->wanted.end >= row->object.size;
    std::uint64_t written = 0;
    const Destination destination{
        [&](const Span& sent) {
          written = 0;
          const bool has_room = piece->file && sent.first == piece->held.first && sent.end == piece->held.end;
          return has_room ? Result<>() : spool_.place(piece, sent);
        },
        [&](ByteView bytes) {
          return piece->file->write(piece->place + std::exchange(written, written + bytes.size()), bytes);
        }};
    const Object object = MT_TRY(
        noting(key, server_.get(key, whole ? std::nullopt : std::optional(piece->wanted), destination)));
    MT_TRY(agree(key, {object, Origin::get}));
    if (object.kind != Kind::file) spool_.forget(*piece);
    return object;
  };
  std::call_once(piece->once, [&] { piece->object = load(); });
  return piece->object;
}

void Mount::start(std::string_view key, const Span& span, bool is_block) {
  const auto [piece, is_new] = spool_.want(key, span, is_block);
  // If no thread takes it, its reader fetches it.
  if (is_new) std::ignore = pool_.try_submit([this, piece] { std::ignore = fetch(piece); });
}

void Mount::will_read(const Path& path, const Span& span) {
  if (span.first < span.end) start(key_of(path), span, false);
}

Result<> Mount::will_read_files(const Path& folder) {
  std::uint64_t bytes = 0;
  return for_each_file(folder, [&](std::string_view name, const Object& file) {
    const std::uint64_t count = std::min(file.size, kBlockBytes);
    bytes += std::max(count, Spool::kLeastPieceBytes);
    if (count > 0 && bytes < spool_.kept_bytes() / 2) start(key_of(folder / name), {0, count}, true);
    return Result<>();
  });
}

void Mount::read_ahead(const Spool::Piece& block, std::uint64_t size) {
  const std::uint64_t number = block.wanted.first / kBlockBytes;
  std::uint64_t run = 0;
  for (; run < std::min(number, kMostBlocksAhead / 2); ++run) {
    const std::uint64_t first = (number - run - 1) * kBlockBytes;
    const Spool::PiecePtr before = spool_.find(block.key, {first, first + 1});
    if (!before || !before->touched) break;
  }
  const std::uint64_t end = std::min(size, (number + 1 + (2 * run)) * kBlockBytes);
  for (std::uint64_t first = (number + 1) * kBlockBytes; first < end; first += kBlockBytes)
    start(block.key, {first, std::min(first + kBlockBytes, size)}, true);
}

Result<> Mount::read(const Path& path, std::uint64_t size, std::uint64_t offset, std::span<std::byte> out) {
  const std::string key = key_of(path);
  while (!out.empty()) {
    Spool::PiecePtr piece = spool_.find(key, {offset, offset + out.size()});
    const std::uint64_t first = offset / kBlockBytes * kBlockBytes;
    if (!piece) piece = spool_.want(key, {first, std::min(first + kBlockBytes, size)}, true).first;
    if (piece->is_block && !piece->touched.exchange(true) && piece->wanted.first > 0)
      read_ahead(*piece, size);
    MT_TRY(fetch(piece));
    MT_CHECK(piece->held.first <= offset && offset < piece->held.end);
    const std::size_t count = std::min<std::uint64_t>(out.size(), piece->held.end - offset);
    MT_TRY(noting(key, piece->file->read(piece->place + offset - piece->held.first, out.first(count))));
    out = out.subspan(count);
    offset += count;
  }
  return {};
}

std::shared_ptr<void> Mount::keep(const std::shared_ptr<Mount>& mount, std::int64_t pieces) {
  mount->spool_.keep_more(pieces);
  return {nullptr, [mount, pieces](void* /*nothing*/) { mount->spool_.keep_more(-pieces); }};
}

// A visitor that clears a page's `next` ends the listing.
Result<bool> Mount::for_each_page(const std::string& prefix, bool recursive,
                                  const std::function<Result<>(Page&)>& visit) {
  if (const std::scoped_lock lock(mutex_); unlisted_.contains(prefix)) return false;
  for (std::string token;;) {
    std::optional<Page> page = MT_TRY(noting(prefix, server_.list(prefix, recursive, token)));
    if (!page) break;
    MT_TRY(visit(*page));
    token = page->next;
    if (token.empty()) return true;
  }
  const std::scoped_lock lock(mutex_);
  unlisted_.insert(prefix);
  return false;
}

Result<std::shared_ptr<const Page>> Mount::entries(const Path& folder, bool all) {
  const std::string prefix = prefix_of(key_of(folder));
  if (const std::scoped_lock lock(mutex_); folders_.contains(prefix)) {
    if (const auto& page = folders_.at(prefix); !all || page->next.empty()) return page;
  }
  const auto sum = std::make_shared<Page>();
  const auto add = [&](Page& page) -> Result<> {
    for (const auto& [key, object] : page.files) MT_TRY(agree(key, {object, Origin::head}));
    sum->files.insert(sum->files.end(), page.files.begin(), page.files.end());
    sum->folders.insert(sum->folders.end(), page.folders.begin(), page.folders.end());
    if (sum->files.size() + sum->folders.size() > kMaxFiles)
      return refuse(folder, "holds more than {} files", kMaxFiles);
    if (!all) sum->next.swap(page.next);
    return {};
  };
  if (!MT_TRY(for_each_page(prefix, false, add))) return nullptr;
  const std::scoped_lock lock(mutex_);
  if (folders_.size() == kMostFolders) folders_.erase(std::prev(folders_.end()));
  return folders_[prefix] = sum;
}

Result<bool> Mount::list(const Path& folder) {
  const std::string prefix = prefix_of(key_of(folder));
  if (listing_of(prefix)) return true;
  const std::scoped_lock turn(listing_);
  if (listing_of(prefix)) return true;
  const std::uint64_t first = table_.end();
  const auto add = [&](const Page& page) -> Result<> {
    for (const auto& [key, object] : page.files) MT_TRY(agree(key, {object, Origin::listing}));
    return {};
  };
  if (!MT_TRY(for_each_page(prefix, true, add))) return false;
  const std::scoped_lock lock(mutex_);
  listings_[prefix] = {first, table_.end()};
  return true;
}

Result<> Mount::for_each_file(const Path& folder,
                              const std::function<Result<>(std::string_view, const Object&)>& visit) {
  const std::string prefix = prefix_of(key_of(folder));
  const bool listed = MT_TRY(list(folder));
  return table_.for_each(listing_of(prefix).value_or(Span{0, table_.end()}),
                         [&](std::string_view key, const Table::Row& row) {
                           const bool counts = key.starts_with(prefix) && row.object.kind == Kind::file &&
                                               listed == (row.origin == Origin::listing);
                           return counts ? visit(key.substr(prefix.size()), row.object) : Result<>();
                         });
}

Result<> Mount::verdict(const Path& path) {
  const std::scoped_lock lock(mutex_);
  if (failures_.empty()) return {};
  const std::string outer = key_of(path);
  for (const auto& [key, error] : failures_) {
    if (is_within(key, outer)) return std::unexpected(error);
  }
  return {};
}

Result<std::uint64_t> Mount::stamp_of_tree(const Path& folder) {
  std::uint64_t sum = 0;
  MT_TRY(for_each_file(folder, [&](std::string_view name, const Object& file) {
    sum += mix64(std::hash<std::string_view>()(name) + file.version);
    return Result<>();
  }));
  return sum;
}

bool Mount::was_denied(const Path& path) {
  const std::string prefix = prefix_of(key_of(path));
  const std::scoped_lock lock(mutex_);
  const auto first = denied_.lower_bound(prefix);
  return first != denied_.end() && first->starts_with(prefix);
}

// A presigned URL allows only the method that it was made for.
Result<> Mount::look_again(const Looks& looks) {
  return parallel_for(looks.size(), kRequestsAtOnce, [&](std::size_t i) -> Result<> {
    const auto& [key, row] = looks[i];
    std::optional<Object> now;
    if (row.origin != Origin::get) now = MT_TRY(noting(key, server_.head(key)));
    if (!now) now = MT_TRY(noting(key, server_.get(key, Span{0, 1}, {})));
    return agree(key, {*now, Origin::get});
  });
}

Result<> Mount::check_files(const std::vector<Path>& files) {
  Looks looks;
  for (const Path& file : files) {
    const std::string key = key_of(file);
    const Object first = MT_TRY(look(file));
    const Table::Row row = MT_TRY(noting(key, table_.find(key))).value_or(Table::Row{first});
    MT_TRY(agree(key, {first, Origin::get}));  // An absence that a listing implied has no row yet.
    looks.emplace_back(key, row);
  }
  return look_again(looks);
}

Result<> Mount::check_tree(const Path& folder) {
  const std::string prefix = prefix_of(key_of(folder));
  if (!MT_TRY(list(folder))) {
    Looks looks;
    MT_TRY(table_.for_each({0, table_.end()}, [&](std::string_view key, const Table::Row& row) {
      if (key.starts_with(prefix)) looks.emplace_back(key, row);
      return looks.size() < kLooksAtOnce ? Result<>() : look_again(std::exchange(looks, {}));
    }));
    return look_again(looks);
  }
  std::int64_t missing = 0;
  MT_TRY(for_each_file(folder, [&](std::string_view /*name*/, const Object& /*object*/) {
    ++missing;
    return Result<>();
  }));
  const auto compare = [&](const Page& page) -> Result<> {
    for (const auto& [key, object] : page.files) {
      if (MT_TRY(known(key)) != object) return note(key, refuse_changed(path_of(key)).error());
      --missing;
    }
    return {};
  };
  if (!MT_TRY(for_each_page(prefix, true, compare)))
    return note(prefix, refuse_object(folder, {Kind::denied}).error());
  return missing == 0 ? Result<>() : note(prefix, refuse_changed(folder).error());
}

}  // namespace microtome::formats::remote
