#include "client/marks.h"

#include "client/box_reader.h"
#include "client/mark_region.h"

namespace microtome {
namespace client {
namespace {

// Sends changes in order, each call with as many as it takes.
class Sender {
 public:
  Sender(const StatisticsHost& host, const Directories& directories, const std::string& name,
         const MarkChangeOptions& options)
      : host_(host), directories_(directories), name_(name), options_(options) {}

  Result<std::vector<Mark>> send(std::span<const MarkChange> changes) {
    const auto statistics = MT_TRY(measure(changes));
    const std::uint64_t version = version_ ? version_->record.info.version : options_.expected_version;
    const catalog::ChangeMarks request(name_, version, changes, statistics);
    return MT_TRY(wire::reply_to<catalog::ChangeMarks>(
                      directories_(next_start())->change(name_, request.kMethod, request.to_fields())))
        .marks;
  }

 private:
  Time next_start() { return std::exchange(asked_at_, std::nullopt).value_or(Clock::now()); }

  // The frames of the regions that get points, by id.
  Result<std::map<std::string, FrameIndex>> find_regions(std::span<const MarkChange> changes) {
    std::map<std::string, FrameIndex> frames;
    std::set<std::string> edited;
    for (const MarkChange& change : changes) {
      if (may_measure(change) && change.action == MarkAction::add) frames[change.id] = change.frame;
      if (may_measure(change) && change.action == MarkAction::edit) edited.insert(change.id);
    }
    if (edited.empty()) return frames;
    const auto page = MT_TRY(directories_(next_start())->call(catalog::ReadMarks(name_, "", edited)));
    for (const Mark& mark : page.marks) {
      if (mark.kind == MarkKind::region) frames[mark.id] = mark.frame;
    }
    return frames;
  }

  Result<std::map<std::string, MarkStatistics>> measure(std::span<const MarkChange> changes) {
    const auto frames = MT_TRY(find_regions(changes));
    std::map<std::string, MarkStatistics> statistics;
    for (const MarkChange& change : changes) {
      if (!frames.contains(change.id) || !change.points) continue;
      MT_TRY(check_points(MarkKind::region, *change.points));
      if (!version_) version_ = MT_TRY(host_.open(name_));
      MT_TRY(check_version(version_->record.info, options_.expected_version));
      statistics[change.id] = MT_TRY(measure_region(host_.reads, version_, *change.points,
                                                    frames.at(change.id), options_.stop, next_start()));
    }
    return statistics;
  }

  const StatisticsHost& host_;
  const Directories& directories_;
  const std::string& name_;
  const MarkChangeOptions& options_;
  std::optional<Time> asked_at_ = options_.asked_at;
  ops::Version version_;  // On which regions are measured.
};

}  // namespace

bool may_measure(const MarkChange& change) {
  return change.action == MarkAction::add ? change.kind == MarkKind::region
                                          : change.points && change.points->size() >= 3;
}

Result<std::vector<Mark>> change_marks(const StatisticsHost& host, const Directories& directories,
                                       const std::string& name, std::vector<MarkChange> changes,
                                       const MarkChangeOptions& options) {
  MT_TRY(check_scan_name(name));
  for (MarkChange& change : changes) {
    MT_TRY(check_change(change));
    if (change.id.empty()) change.id = fmt::format("{:016x}", Runtime::real().random());
  }
  Sender sender(host, directories, name, options);
  std::vector<Mark> marks;
  for (std::span<const MarkChange> rest = changes; !rest.empty();) {
    auto made = sender.send(rest.first(catalog::batch_length(rest)));
    if (made && (made->empty() || made->size() > rest.size()))
      return fail(Code::internal, "a node sent a malformed reply");
    if (!made && marks.empty()) return made;
    if (!made)
      return fail(made.error().code, "the first {} changes were made, and then: {}", marks.size(),
                  made.error().message);
    std::ranges::move(*made, std::back_inserter(marks));
    rest = rest.subspan(made->size());
  }
  return marks;
}

}  // namespace client

Result<MarkList> Client::marks(const std::string& name, const MarkListOptions& options) {
  return catalog::list_marks(*parts_->directory->within(options), name, options);
}

Result<std::vector<Mark>> Client::change_marks(const std::string& name,
                                               const std::vector<MarkChange>& changes,
                                               const MarkChangeOptions& options) {
  std::optional<client::Hold> hold;
  const auto open = [&](const std::string& scan) -> Result<ops::Version> {
    hold.emplace(*parts_, scan);
    return std::make_shared<const ops::OpenVersion>(MT_TRY(parts_->open(scan, {options.stop})));
  };
  const auto directories = [&](Time asked_at) { return parts_->directory->within({options.stop, asked_at}); };
  const client::ReadHost reads{*parts_->engine, *parts_->rpc, client::followed_by(*parts_)};
  return client::change_marks({reads, 1, open}, directories, name, changes, options);
}

}  // namespace microtome
