#include <fmt/chrono.h>

#include <set>

#include "base/frame_info.h"
#include "base/printable.h"
#include "catalog/drafts.h"
#include "cli/admin.h"
#include "cli/long_job.h"

namespace microtome::cli {
namespace {

struct Arguments {
  ListOptions list;
  std::optional<std::uint32_t> limit;
  bool damaged = false;
  bool drafts = false;
};

using Names = std::set<std::string>;

// With `only`, other names are left out. With a mark, `revised` has the names up to the first `after`.
Result<ScanPage> read_pages(Client& client, ListOptions options, std::size_t limit,
                            const std::optional<Names>& only) {
  ScanPage all{.more = true};
  // A node takes all earlier names for those of earlier pages, and so reports their renames too.
  const std::string after = options.after;
  const bool continues = options.mark.has_value();
  const auto unwanted = [&](const ScanInfo& scan) {
    return scan.name <= after || (only && !only->contains(scan.name));
  };
  while (all.more && all.scans.size() < limit) {
    if (!only && !options.deleted)
      options.limit = std::min<std::size_t>(options.limit, limit - all.scans.size());
    ScanPage page = MT_TRY(client.list(options));
    for (const auto& [name, rows] : page.revised) {
      if (continues && name <= after)
        all.revised[name] = only && !only->contains(name) ? decltype(rows)() : rows;
    }
    all.more = add_page(all.scans, std::move(page), options);
    all.mark = options.mark;
    std::erase_if(all.scans, unwanted);
  }
  // A name's deleted versions stay together, since the next page starts after the name.
  while (limit < all.scans.size() && all.scans[limit].name == all.scans[limit - 1].name) ++limit;
  all.more |= all.scans.size() > limit;
  all.scans.resize(std::min(all.scans.size(), limit));
  return all;
}

std::string minute(std::int64_t unix_ms) { return fmt::format("{:%F %R}", fmt::gmtime(unix_ms / 1000)); }

std::string table(const std::vector<ScanInfo>& scans, bool deleted) {
  constexpr std::string_view kRow = "{:<{}}  {:>7}  {:<20}  {:<7}  {:>8}  {}";
  std::size_t width = 4;
  for (const ScanInfo& scan : scans) width = std::max(width, printable(scan.name).size());
  std::string text = fmt::format(kRow, "NAME", width, "VERSION", "VOXELS", "TYPE", "SIZE", "INGESTED (UTC)");
  if (deleted) text += "    DELETED           KEPT UNTIL";
  for (const ScanInfo& scan : scans) {
    const Volume& volume = scan.volume;
    const auto bytes =
        static_cast<double>(volume.frames() * Box{{}, volume.dims}.voxels() * voxel_bytes(volume.type));
    text += '\n' + fmt::format(kRow, printable(scan.name), width, scan.version, describe_size(volume),
                               type_name(volume.type), format_bytes(bytes), minute(scan.created_unix_ms));
    if (deleted)
      text += fmt::format("  {}  {}", minute(scan.deleted_unix_ms.value_or(0)),
                          minute(scan.kept_until_unix_ms.value_or(0)));
  }
  return text;
}

std::string table(const std::vector<DraftInfo>& drafts) {
  constexpr std::string_view kRow = "{:<{}}  {:>8}  {:>8}  {:>12}  {:<16}  {}";
  std::size_t width = 4;
  for (const DraftInfo& draft : drafts) width = std::max(width, printable(draft.name).size());
  std::string text =
      fmt::format(kRow, "NAME", width, "SIZE", "SAVED", "SHARES ENDED", "ACTIVE (UTC)", "KEPT UNTIL");
  for (const DraftInfo& draft : drafts) {
    text +=
        '\n' + fmt::format(kRow, printable(draft.name), width,
                           format_bytes(static_cast<double>(draft.total_bytes)),
                           format_bytes(static_cast<double>(draft.saved_bytes)),
                           fmt::format("{} of {}", draft.shares - draft.missing_shares.size(), draft.shares),
                           minute(draft.active_unix_ms), minute(draft.kept_until_unix_ms));
  }
  return text;
}

// Scans that have been renamed into earlier pages come first.
void print_page(const ScanPage& page, bool deleted, const Globals& globals) {
  Json fields{{"scans", page.scans}, {"more", page.more}};
  if (page.more && page.mark) fields["since"] = *page.mark;
  if (!page.revised.empty()) fields["revised"] = page.revised;
  std::vector<ScanInfo> rows;
  for (const auto& [name, now] : page.revised) rows.insert(rows.end(), now.begin(), now.end());
  rows.insert(rows.end(), page.scans.begin(), page.scans.end());
  globals.print(fields, table(rows, deleted));
  if (globals.json) return;
  for (const auto& [name, now] : page.revised)
    remark("A rename has outdated any earlier page's row for {}.\n", printable(dump(name)));
  if (!page.more || page.scans.empty()) return;
  remark("There are more. For the next page, add --after {}{}\n", printable(dump(page.scans.back().name)),
         page.mark ? fmt::format(" --since {}", *page.mark) : "");
}

Result<> list(const Arguments& arguments, const Globals& globals) {
  const auto client = MT_TRY(globals.connect());
  if (arguments.drafts) {
    const std::vector<DraftInfo> drafts = MT_TRY(client->drafts(arguments.list.prefix));
    globals.print({{"drafts", drafts}}, table(drafts));
    return {};
  }
  std::optional<Names> only;
  const Damage damage = arguments.damaged ? MT_TRY(MT_TRY(Admin::connect(globals)).damage()) : Damage();
  if (arguments.damaged) only = damage.damaged;
  const ScanPage page =
      MT_TRY(read_pages(*client, arguments.list, arguments.limit.value_or(UINT32_MAX), only));
  print_page(page, arguments.list.deleted, globals);
  if (!damage.unknown.empty()) {
    return fail(Code::unavailable,
                "{} more scans may be damaged, since parts of them are out of reach; start or forget the "
                "nodes that `microtome status` names",
                damage.unknown.size());
  }
  return {};
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("--prefix,prefix", arguments->list.prefix, "Only names that start with this");
  app.add_option("--contains", arguments->list.contains, "Only names that contain this, in either case");
  app.add_option("--where", arguments->list.where,
                 "Only scans with this attribute, such as modality=CT, series_description='*head*' or "
                 "study_date=2024-03..2025; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  app.add_option("--limit", arguments->limit, "List at most this many")->check(CLI::Range(1, INT32_MAX));
  app.add_option("--after", arguments->list.after, "Only names after this one, such as a page's last");
  app.add_option("--since", arguments->list.mark,
                 "The number that the page before gave, so that scans renamed since then are not missed")
      ->needs("--after");
  auto* damaged = app.add_flag("--damaged", arguments->damaged,
                               "Only scans with an extent that has no good copy; for admins");
  app.add_flag("--deleted", arguments->list.deleted,
               "The removed and replaced versions that `undelete` can bring back")
      ->excludes(damaged);
  app.add_flag("--drafts", arguments->drafts,
               "The unfinished ingests that can be resumed, or that lack shares")
      ->excludes("--damaged", "--deleted", "--contains", "--where", "--limit", "--after");
  return [arguments](const Globals& globals) { return list(*arguments, globals); };
}

const Command kLs("ls", "List scans", declare);

}  // namespace
}  // namespace microtome::cli
