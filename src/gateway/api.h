// The HTTP API of docs/http-api.md, free of sockets.
#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "gateway/commons.h"
#include "gateway/params.h"

namespace microtome::gateway {

struct Request {
  std::vector<std::string> path;  // Decoded segments.
  Params params;
  std::string token;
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

struct Reply {
  unsigned status = 200;
  std::string content_type;
  std::vector<std::pair<std::string, std::string>> headers;  // Never hold a caller's text.
  std::shared_ptr<Budget::Lease> lease;                      // Outlives `storage`.
  ByteView body;
  std::shared_ptr<const void> storage;  // Keeps `body` alive.
  std::shared_ptr<User> user;           // The caller, if the cluster has accepted its token.
  // The body goes on for this many bytes, which are the bodies of the replies that `more` gives in turn.
  std::uint64_t more_bytes = 0;
  std::function<Async<Result<Reply>>()> more{};
};

// A request whose token the cluster has accepted.
struct Call {
  Request& request;
  std::shared_ptr<Readers> readers;
  std::uint64_t connection = 0;
  Commons& commons;

  // The newest version of the scan that the path names.
  [[nodiscard]] Async<Result<ops::Version>> open() const;
  // As `open`, but it gives null and reads no catalog if the user has this version or a later one open.
  [[nodiscard]] Async<Result<ops::Version>> reach(std::uint64_t version) const;
  // Takes the parameter `version`, which must be the last one left, and fails as `conflict` if another
  // version is the newest.
  [[nodiscard]] Async<Result<ScanInfo>> open_expected() const;
};

Reply json_reply(const Json& json);
bool takes_gzip(const Request& request);
// Replaces the body with its gzip.
void compress(Reply& reply);

// Every error that a caller is told of passes through here, and is counted.
Json error_json(const Error& error);
Reply error_reply(const Error& error);
// As error_reply, but `denied` asks for another token.
Reply refuse_token(const Error& error);
Reply ask_for_token();
Reply too_many_requests();
// `invalid`, with a status of its own.
Reply refusal(unsigned status, std::string reason);

// The answer, if it needs neither a token nor the cluster. Never blocks.
std::optional<Reply> answer_locally(const Request& request);

// The answer to any other request.
Async<Reply> answer_from_cluster(Request request, const Guest& guest, Commons& commons);

}  // namespace microtome::gateway
