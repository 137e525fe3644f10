// The calls by which a presenter's view reaches followers. All but the first carry the presentation's link,
// whose id names it. docs/presenting.md says how they are used.
#pragma once

#include "wire/request.h"

namespace microtome::wire {

inline constexpr std::string_view kPresentationIdStart = "p-";
inline constexpr std::size_t kMaxViewBytes = 12 * kKiB;

inline bool is_presentation(std::string_view token_id) { return token_id.starts_with(kPresentationIdStart); }

inline Result<> check_view(const std::string& view) {
  if (view.size() <= kMaxViewBytes) return {};
  return fail(Code::invalid, "a view has at most {} bytes", kMaxViewBytes);
}

// It takes the fields of `token.link`, and its answer has the presenter's `key` too.
inline constexpr const char* kBeginPresentation = "presentation.begin";

struct EndPresentation {
  std::string key;
  MT_REQUEST(EndPresentation, "presentation.end", Done, key)
};

// Of two views, that with the higher number counts. Repeating a call says that the presenter is still there.
struct ShowView {
  std::string key;
  std::uint64_t number;
  std::string view;
  MT_REQUEST(ShowView, "presentation.show", Done, key, number, view)
};

struct Attendance {
  std::uint32_t joined;
  std::uint32_t following;  // The others are looking round.
  std::uint32_t cuts;       // The slices that the last view took, with shared ones counted once.
  MT_FIELDS(Attendance, joined, following, cuts)
  Attendance() : Attendance(0, 0, 0) {}
  bool operator==(const Attendance&) const = default;
};

struct PresentationState {
  std::uint64_t number;
  std::string view;  // Empty unless it is newer than the caller's.
  bool live;         // The presenter has been heard lately.
  Attendance all;
  MT_FIELDS(PresentationState, number, view, live, all)
};

struct WatchPresentation {
  std::uint64_t watcher;  // Random. Each gateway has its own.
  std::uint64_t number;   // Of the view that it has.
  Attendance own;
  MT_REQUEST(WatchPresentation, "presentation.watch", PresentationState, watcher, number, own)
};

}  // namespace microtome::wire
