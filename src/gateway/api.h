// The HTTP API of docs/http-api.md, free of sockets: which route answers a request, and who may ask it.
#pragma once

#include "gateway/call.h"

namespace microtome::gateway {

// The patterns of the paths that `answer_from_cluster` serves.
std::vector<std::string_view> routed_paths();

// The answer, if it needs neither a token nor the cluster. Never blocks.
std::optional<Reply> answer_locally(const Request& request);

// The answer to any other request.
Async<Reply> answer_from_cluster(Request request, const Guest& guest, Commons& commons);

}  // namespace microtome::gateway
