#include "base/attributes.h"
#include "base/heap.h"
#include "base/limits.h"
#include "cli/admin.h"
#include "cli/long_job.h"
#include "cli/numbers.h"
#include "cli/reading_options.h"
#include "formats/paths.h"
#include "import/naming.h"
#include "import/run.h"

namespace microtome::cli {
namespace {

using import::Outcome;

struct Arguments {
  import::Settings settings;
  std::vector<std::string> tags;
  std::string project;
  std::size_t memory_mb = 0;
  bool watch = false;
  double quiet_s = 10;
  double incomplete_s = 600;
  std::optional<double> remove_after_s;
};

// Prints each outcome as it comes, or with --json all of them at the end.
class Report {
 public:
  explicit Report(const Globals& globals) : globals_(globals) {}

  void add(const Outcome& outcome) {
    const char* word = kWords.at(std::to_underlying(outcome.kind));
    ++counts_[outcome.kind];
    const bool held = !outcome.name.empty();
    if (outcome.kind == Outcome::Kind::failed) code_ = outcome.reason.code;
    if (globals_.json) {
      Json entry{{"path", outcome.path}, {"series", outcome.series.empty() ? Json() : Json(outcome.series)}};
      entry.update(
          held ? Json{{"name", outcome.name},
                      {"version", outcome.version},
                      {"doubts", outcome.doubts},
                      {"removed", outcome.removed}}
               : Json{{"error", code_name(outcome.reason.code)}, {"message", outcome.reason.message}});
      if (lists_.contains(word)) lists_[word].push_back(std::move(entry));
      return;
    }
    // A folder may be named after a patient, so a path is printed only where the user has to go and look.
    std::string text = fmt::format("{} version {}", outcome.name, outcome.version);
    if (outcome.removed)
      text = outcome.name + " was removed, replaced or renamed; only ingest stores it again";
    if (!held) text = outcome.reason.message;
    if (!held && !text.contains(outcome.path)) text = fmt::format("{}: {}", outcome.path, text);
    if (!held && outcome.kind != Outcome::Kind::failed)
      text =
          outcome.series.empty() ? "" : fmt::format("series {}: {}", outcome.series, outcome.reason.message);
    if (text.empty()) return;
    LongJob::erase_bar();
    fmt::print("{:<10}{}\n", word, printable(text));
    for (const std::string& doubt : outcome.doubts) {
      if (outcome.kind == Outcome::Kind::imported) fmt::print("  note: {}\n", printable(doubt));
    }
    (void)std::fflush(stdout);
  }

  void print(double seconds) {
    using enum Outcome::Kind;
    globals_.print(
        lists_,
        fmt::format(
            "{} imported, {} skipped as stored already, {} failed and {} ignored as no 3-D scan, in {:.1f} s",
            counts_[imported], counts_[skipped], counts_[failed], counts_[ignored], seconds));
  }

  [[nodiscard]] Result<> verdict() {
    if (!code_) return {};
    return fail(*code_, "{} could not be imported", counts_[Outcome::Kind::failed]);
  }

 private:
  static constexpr std::array kWords{"imported", "skipped", "failed", "ignored", "waiting"};

  const Globals& globals_;
  std::map<Outcome::Kind, std::size_t> counts_;
  std::optional<Code> code_;  // Of the last failure.
  Json lists_{{"imported", Json::array()},
              {"skipped", Json::array()},
              {"failed", Json::array()},
              {"ignored", Json::array()}};
};

Duration seconds(double count) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(count));
}

Result<> run(const Arguments& arguments, const Globals& globals) {
  import::Settings settings = arguments.settings;
  const std::stop_source reading;
  settings.open.stop = reading.get_token();
  settings.open.memory_bytes = arguments.memory_mb * 1'000'000 / 4;
  const auto mount = MT_TRY(formats::mount_if_url(settings.root, settings.open));
  settings.root = MT_TRY(formats::real_path(settings.root));
  if (mount && arguments.watch)
    return formats::refuse(settings.root, "cannot be watched: run import again to store what has arrived");
  settings.tags = MT_TRY(parse_tags(arguments.tags));
  if (!arguments.project.empty()) settings.tags["project"] = arguments.project;
  if (const std::string start = import::start_of_names(settings.tags, "");
      !check_scan_name(start) || start.contains('{'))
    return fail(Code::invalid, "the project must be fit to start a scan's name, and have no braces");
  settings.deletes_files = arguments.remove_after_s.has_value();
  settings.memory_bytes = arguments.memory_mb * 1'000'000;
  if (!settings.name_template.empty())
    MT_TRY(import::check_template(settings.name_template, settings.tags, settings.open.keep_patient));

  limit_arenas(getenv("MT_ARENAS") ? atoi(getenv("MT_ARENAS")) : 2);  // Each scan has new threads, and each further arena would keep a scan's freed buffers.
  const auto client = MT_TRY(globals.connect());
  Admin admin = MT_TRY(Admin::connect(MT_TRY(globals.config())));
  const import::Cluster cluster{*client, admin.directory()};
  const Json scope = MT_TRY(admin.call("token.scope"));
  std::string prefix = scope.value("prefix", "");
  for (const std::string& other :
       scope.value("prefixes", std::vector<std::string>())) {  // The project chooses.
    if (settings.tags.contains("project") && import::start_of_names(settings.tags, "").starts_with(other))
      prefix = other;
  }
  settings.start_of_names = import::start_of_names(settings.tags, prefix);
  std::optional<LongJob> job("import");
  const TransferOptions bar = job->options(settings.memory_bytes);
  settings.stop = bar.stop;
  const std::stop_callback end_reading(bar.stop, [&reading] { reading.request_stop(); });
  Report report(globals);
  const import::Listener listener{std::bind_front(&Report::add, &report), bar.progress};
  Result<> ending;
  if (arguments.watch) {
    const import::Waits waits{
        seconds(arguments.quiet_s), seconds(arguments.incomplete_s),
        arguments.remove_after_s ? std::optional(seconds(*arguments.remove_after_s)) : std::nullopt};
    import::watch(cluster, settings, waits, listener);
  } else {
    ending = import::import_once(cluster, settings, listener);
  }
  const double elapsed = job->seconds();
  job.reset();
  report.print(elapsed);
  if (!ending) return fail(ending.error().code, "{}; run it again to go on", ending.error().message);
  return arguments.watch ? Result<>() : report.verdict();
}

Action declare(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  import::Settings& settings = arguments->settings;
  settings.jobs = 32;  // A small scan mostly waits for the catalog, and memory holds large ones back.
  app.add_option("folder", settings.root, "An archive of scans in any format that ingest reads, or its URL")
      ->required();
  app.add_option(
      "--name", settings.name_template,
      fmt::format(
          "A template for new scans' names, from their attributes and {{id}}, {{path}}, "
          "{{folder}}, {{file}} and {{size}}. The default is the project and {} for DICOM, or else {}",
          import::kDicomNames, import::kOtherNames));
  app.add_option(
      "--project", arguments->project,
      "A tag that also starts new scans' names. By default they start with the token's prefix, or import");
  add_numbers(app, "--spacing", "X,Y,Z", settings.open.spacing_mm,
              "Millimetres between voxels, for every scan");
  add_reading_options(app, settings.open, arguments->tags);
  app.add_flag(
      "--replace-changed", settings.replace_changed,
      "A file or series that has changed at its path is a correction, and becomes its scan's next version");
  app.add_option("--jobs", settings.jobs, "Scans to store at a time")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  add_memory_option(app, arguments->memory_mb);
  CLI::Option* watch = app.add_flag("--watch", arguments->watch, "Keep running, and store what arrives");
  const auto add_wait = [&](const char* name, auto& value, const char* summary) {
    return app.add_option(name, value, summary)
        ->check(CLI::Range(0.0, 1e9))
        ->type_name("SECONDS")
        ->needs(watch);
  };
  add_wait("--quiet-s", arguments->quiet_s, "Store a series once its files have not changed for this long")
      ->capture_default_str();
  add_wait("--incomplete-s", arguments->incomplete_s,
           "The same, for one whose files say that some are missing")
      ->capture_default_str();
  add_wait("--remove-after-s", arguments->remove_after_s,
           "Delete a DICOM series' files once they have not changed for this long, if its scan has all of "
           "its copies")
      ->excludes("--time", "--channel", "--resample", "--round");
  return [arguments](const Globals& globals) { return run(*arguments, globals); };
}

const Command kImport("import", "Store every scan in a folder that the cluster lacks", declare);

}  // namespace
}  // namespace microtome::cli
