// An event of the audit trail, and its line in the trail's files. docs/audit.md defines the line.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "wire/rpc.h"

namespace microtome::audit {

inline constexpr std::int64_t kDayMs = 24LL * 3600 * 1000;

// The kinds of event.
inline constexpr const char* kChange = "change";
inline constexpr const char* kUse = "use";    // Many nodes may see it, and many times.
inline constexpr const char* kMark = "mark";  // A node's word on its log. See log_reader.h.

// Once it has been a line, its texts are as `printable` gives them.
struct Event {
  std::int64_t unix_ms = 0;
  std::string kind{};
  std::string user{};
  std::string action{};
  std::string scan{};
  std::string detail{};
  std::string token{};
  std::string address{};  // These two are as in wire::Principal.
  std::string origin{};

  bool operator==(const Event&) const = default;

  // It ends with a checksum and a newline. Lines sort by time.
  [[nodiscard]] std::string line() const;
  static std::optional<Event> parse(std::string_view line);
};

// Removes the first line from `text`, and returns it with its newline.
std::string_view take_line(std::string_view& text);
// Whether every line is whole and has the right checksum.
bool is_sound(std::string_view lines);

std::string pack(std::string_view lines);
// Fails as `damaged`.
Result<std::string> unpack(std::string_view packed);

wire::Message message_with(Json fields, std::string_view data);

// Tells events from their repeats: the same line again, or the same use within five minutes.
class Repeats {
 public:
  // Notes the event unless it is a repeat. It remembers only so many, so a few repeats can pass.
  bool is_new(const Event& event);

 private:
  std::unordered_map<std::string, std::int64_t> unix_ms_;  // By an event's other fields.
};

}  // namespace microtome::audit
