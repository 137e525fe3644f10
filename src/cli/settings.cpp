#include "base/files.h"
#include "cli/admin.h"

namespace microtome::cli {
namespace {

struct Setting {
  const char* key;
  const char* option;
  const char* meaning;
};

constexpr std::array<Setting, 7> kSettings{{
    {"lost_after_s", "--lost-after-s", "Seconds of silence before a node's data is copied elsewhere"},
    {"abandon_after_s", "--abandon-after-s", "Seconds of silence before an ingest is abandoned"},
    {"grace_s", "--grace-s", "Seconds before expired, purged or moved data is freed"},
    {"keep_deleted_s", "--keep-deleted-s",
     "Seconds for which a removed or replaced version can be brought back"},
    {"keep_drafts_s", "--keep-drafts-s",
     "Seconds for which an ingest that has saved its progress can be resumed"},
    {"scrub_period_s", "--scrub-period-s", "Seconds within which each node reads all that it stores"},
    {"copies", "--copies", "Copies of each extent, 2 or 3"},
}};

Result<> change_settings(const Json& changes, const Globals& globals) {
  Admin admin = MT_TRY(Admin::connect(globals));
  const Json settings =
      MT_TRY(changes.empty() ? admin.call("cluster.settings") : admin.change("cluster.settings", changes));
  std::string text;
  for (const auto& [key, option, meaning] : kSettings) {
    text +=
        fmt::format("{}{:<18} {:>6}  {}", text.empty() ? "" : "\n", option, dump(settings.at(key)), meaning);
  }
  globals.print(settings, text);
  return {};
}

struct Options {
  Json changes = Json::object();
  std::optional<std::string> save_key;
  std::optional<std::string> load_key;
  bool force = false;
};

Result<> save_pseudonym_key(const Path& file, const Globals& globals) {
  if (std::error_code ignored; exists(file, ignored))
    return fail(Code::invalid, "{} exists, and may hold another key", dump(file.string()));
  const std::string key = MT_TRY(MT_TRY(Admin::connect(globals)).call("cluster.pseudonym_key")).at("key");
  if (key.empty()) return fail(Code::invalid, "the cluster has made no pseudonym yet, and so has no key");
  MT_TRY(write_file_durably(absolute(file), key + '\n'));
  globals.print({{"saved", file.string()}}, fmt::format("saved the key for pseudonyms in {}", file.string()));
  return {};
}

Result<> load_pseudonym_key(const Path& file, bool force, const Globals& globals) {
  const auto text = read_file(file);
  if (!text) return fail(Code::invalid, "{}", text.error().message);
  const std::string key = text->substr(0, text->find_last_not_of("\r\n") + 1);
  Admin admin = MT_TRY(Admin::connect(globals));
  if (MT_TRY(admin.change("cluster.pseudonym_key", {{"key", key}, {"replace", force}})).at("key") != key) {
    return fail(Code::conflict,
                "the cluster has made pseudonyms with another key. With --force it takes this one, and those "
                "patients' later scans get other pseudonyms");
  }
  globals.print({{"loaded", file.string()}}, "new scans get their pseudonyms from this key");
  return {};
}

Action declare(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  std::vector<CLI::Option*> others;
  for (const Setting& setting : kSettings) {
    const auto set = [options, key = setting.key](std::uint32_t seconds) { options->changes[key] = seconds; };
    others.push_back(app.add_option_function<std::uint32_t>(setting.option, set, setting.meaning));
  }
  const auto add_alone = [&](const char* name, std::optional<std::string>& file, const char* meaning) {
    CLI::Option* option = app.add_option(name, file, meaning)->type_name("FILE");
    for (CLI::Option* other : others) option->excludes(other);
    return others.emplace_back(option);
  };
  add_alone("--save-pseudonym-key", options->save_key,
            "Write the secret behind patients' pseudonyms to a new file");
  CLI::Option* load =
      add_alone("--load-pseudonym-key", options->load_key, "Give the pseudonyms that another cluster gave");
  app.add_flag("--force", options->force, "Load the key even if the cluster has another")->needs(load);
  return [options](const Globals& globals) {
    if (options->save_key) return save_pseudonym_key(*options->save_key, globals);
    if (options->load_key) return load_pseudonym_key(*options->load_key, options->force, globals);
    // By itself it limits every silent ingest, whether or not that has a draft.
    if (const Json seconds = options->changes.value("abandon_after_s", Json()); !seconds.is_null())
      options->changes.emplace("keep_drafts_s", seconds);
    return change_settings(options->changes, globals);
  };
}

const Command kCommand(
    "settings",
    "Show or change the cluster's delays and number of copies, or carry over its key for pseudonyms",
    declare);

}  // namespace
}  // namespace microtome::cli
