#include "control/members/newcomer.h"

#include <algorithm>

#include "control/names/names.h"

namespace microtome::control {
namespace {

constexpr const char* kFlagFile = "newcomer";
constexpr Duration kTellTime = 1s;
constexpr Duration kRetry = 500ms;

}  // namespace

Result<> flag_newcomer(const Path& dir) { return write_file_durably(dir / kFlagFile, ""); }

Newcomer::Newcomer(const Context& context, const Path& dir, CommitStore& commits)
    : context_(context), file_(dir / kFlagFile), commits_(commits) {
  if (std::error_code error; !dir.empty() && std::filesystem::exists(file_, error))
    commits.set_standing(Standing::stranger);
}

Duration Newcomer::step() {
  if (commits_.standing() == Standing::stranger) {
    if (!introduce()) return kRetry;
    commits_.set_standing(Standing::introduced);
  }
  if (!context_.view.last_heartbeat().settled.contains(context_.self)) return kRetry;
  std::error_code ignored;  // If the flag stays, the next run does all this again.
  std::filesystem::remove(file_, ignored);
  commits_.set_standing(Standing::settled);
  return 1h;
}

// All but one, since a reader's witnesses may be any of them. Each is given the whole roster, so that of two
// rosters the longer holds the shorter.
Result<> Newcomer::introduce() {
  MT_TRY(read_sound_meta(context_));
  MT_TRY(context_.read_members());
  const auto view = context_.view.get();
  NodeSet untold = view->nodes();
  std::erase_if(untold, [&](NodeId node) { return told_.contains(node) || view->members.at(node).lost; });
  const Json request{{"members", describe(*view).at("members")}, {"settings", nullptr}, {"save", true}};
  for (const auto& [node, reply] : context_.ask(untold, "node.learn", request, kTellTime)) {
    told_.insert(node);
    context_.view.merge_unknown(MT_TRY(decode<std::vector<Member>>(reply.value("members", Json()))));
    context_.view.learn_settings(reply);
  }
  std::ignore =
      context_.view.save();  // It is about to keep commit records, so it should remember the cluster.
  NodeSet unaware = context_.view.get()->present();
  std::erase_if(unaware, [&](NodeId node) { return told_.contains(node); });
  if (Tolerance().tolerates(unaware)) return {};
  return fail(Code::unavailable, "two or more nodes have not heard of this one");
}

}  // namespace microtome::control
