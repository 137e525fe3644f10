// A reply of the HTTP API, and the replies that all routes share.
#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "gateway/budget.h"
#include "gateway/cluster.h"

namespace microtome::gateway {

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

Reply text_reply(std::string text);  // With no content type.
Reply json_reply(const Json& json);
std::shared_ptr<const Bytes> gzipped(ByteView bytes);
void set_gzipped(Reply& reply, const std::shared_ptr<const Bytes>& packed);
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

}  // namespace microtome::gateway
