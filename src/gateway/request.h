// A request to the HTTP API, parsed and free of sockets.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "base/types.h"
#include "gateway/params.h"
#include "microtome/scan.h"

namespace microtome::gateway {

struct Request {
  std::vector<std::string> path;  // Decoded segments.
  Params params;
  std::string token;
  bool posted = false;
  bool by_link = false;  // The token was in the path.
  std::string site;      // The gateway's URL, as the caller reached it.
  std::string accept;
  std::string accept_encoding;
  bool resumes = false;  // Its `Range` says that the caller has the start of an earlier answer.
  Time arrived_at = Clock::now();
  std::stop_token stop;  // Its caller has left.
  Duration waited{};     // By the caller, before it sent the request.

  [[nodiscard]] Time asked_at() const { return arrived_at - waited; }

  // `Range` is not heeded, but wget then drops the answer's start itself, and appends the rest to what it
  // has. So this fails if the caller may have the start of another version's answer. A `versioned` URL names
  // one.
  [[nodiscard]] Result<> check_resumption(const ScanInfo& scan, bool versioned) const;

  // The path /v1/links/TOKEN/REST is taken as /v1/REST, with that token. `form` has more parameters, coded as
  // in a URL.
  static Result<Request> parse(std::string_view target, std::string_view form,
                               std::string_view authorization);
};

bool takes_gzip(const Request& request);
// The error for a request that `resumes` an answer which may have changed.
std::unexpected<Error> cannot_resume();

}  // namespace microtome::gateway
