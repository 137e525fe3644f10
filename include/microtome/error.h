#pragma once

#include <cstdint>
#include <expected>
#include <string>
#include <string_view>

namespace microtome {

enum class Code : std::uint8_t {
  invalid,      // The caller's input is wrong. Trying again will not help.
  unavailable,  // The nodes or the catalog that the request needs cannot be reached.
  not_found,    // No such scan, or the node lacks the extent.
  conflict,     // The name exists, or a rival change won.
  denied,       // The token is missing, expired, revoked or too weak.
  overloaded,   // A bounded queue is full, or nodes are too busy to answer. Try again later.
  superseded,   // Cancelled by the caller, or by the caller's newer request.
  damaged,      // Stored or received bytes failed a check.
  internal,     // Anything else, such as a failed system call.
};

// Tells apart failures of one code that call for different remedies.
enum class Cause : std::uint8_t {
  other,
  incomplete_input,  // Files are missing or half written, so waiting may help.
  revoked_token,
  other_protocol,  // The node is of a release that this one cannot talk to.
};

struct Error {
  Code code = Code::internal;
  std::string message;  // One line that names the cause.
  int os_error = 0;     // The errno, if a system call of this process failed. Otherwise 0.
  Cause cause = Cause::other;
};

// Expected failures are values. No function of the library throws for them.
template <class T = void>
using Result = std::expected<T, Error>;

// The enumerator's spelling, as used in JSON and in histories.
std::string_view code_name(Code code);

}  // namespace microtome
