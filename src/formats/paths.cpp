#include "formats/paths.h"

#include "formats/archive.h"
#include "formats/input.h"
#include "formats/remote/http.h"
#include "formats/remote/mount.h"
#include "formats/remote/url.h"

namespace microtome::formats {
namespace {

using remote::Mount;
using remote::Url;

bool is_object(const Path& url) {
  const auto object = remote::look_at_url(url);
  return object && object->kind == remote::Object::Kind::file;
}

}  // namespace

bool is_url(const Path& path) {
  const std::string& text = path.native();
  return text.starts_with("s3:/") || text.starts_with("https:/") || text.starts_with("http:/");
}

Path shown(const Path& path) { return is_url(path) ? Path(Url::parse(path.native()).plain()) : path; }

bool is_there(const Path& path) {
  std::error_code ignored;
  return is_url(path) ? is_object(path) : exists(path, ignored);
}

bool is_folder(const Path& path) {
  std::error_code ignored;
  if (!is_url(path)) return is_directory(path, ignored);
  const auto mount = Mount::of(path);
  if (!mount || (*mount)->is_known_file(path)) return false;
  const auto page = (*mount)->entries(path, false).value_or(nullptr);
  return page && (!page->files.empty() || !page->folders.empty() || !page->next.empty());
}

Result<Path> real_path(const Path& path) {
  std::error_code error;
  Path real = is_url(path) ? shown(path) : canonical(path, error);
  if (error) return refuse_unseen(path, error.value());
  return real;
}

Result<Path> full_path(const Path& path) {
  std::error_code error;
  Path full = is_url(path) ? shown(path) : absolute(path, error).lexically_normal();
  if (error) return refuse_unseen(path, error.value());
  return full;
}

Path parent_of(const Path& path) { return is_url(path) ? shown(path / "..") : path.parent_path(); }

Result<Path> named_by(const Path& header, std::string_view name) {
  if (!is_url(header)) {
    Path file = header.parent_path() / name;
    const std::optional<Path> zip = fetched_folder_of(header);
    if (zip && !file.lexically_normal().native().starts_with((*zip / "").lexically_normal().native()))
      return refuse(header, "is in a zip file on a server, so it may not name a file outside that");
    return file;
  }
  if (name.starts_with('/'))
    return refuse(header, "is on a server, so it may not name {:.200} by an absolute path", name);
  const bool in_bucket = header.native().starts_with("s3:");
  return shown(header.parent_path() / (in_bucket ? std::string(name) : remote::escaped(name, "/")));
}

Result<std::vector<Entry>> entries_of(const Path& folder, bool all) {
  std::vector<Entry> entries;
  if (is_url(folder)) {
    const auto page = MT_TRY(MT_TRY(Mount::of(folder))->entries(folder, all));
    if (!page) return fail(Code::not_found, "{}", refusal(folder, "cannot be listed").error().message);
    const std::string origin = Url::parse(folder.native()).origin + '/';
    for (const auto& [key, object] : page->files) entries.push_back({origin + key});
    for (const std::string& prefix : page->folders) entries.push_back({shown(origin + prefix), true});
  } else {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(folder, error); !error && entry != end(entry);
         entry.increment(error)) {
      std::error_code ignored;
      entries.push_back({entry->path(), entry->is_directory(ignored)});
      if (!all && entries.size() == 1000) break;
    }
    if (error) return refuse_unseen(folder, error.value());
  }
  std::erase_if(entries, [](const Entry& entry) { return is_litter(entry.path); });
  return entries;
}

}  // namespace microtome::formats
