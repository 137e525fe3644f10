// The gateway as an OpenID provider's client. See docs/sign-on.md.
#pragma once

#include "gateway/call.h"
#include "signon/provider.h"

namespace microtome::gateway {

// It lives until the process ends.
struct SignOn {
  // `cluster` has the token by which the gateway asks for sessions.
  static Result<std::unique_ptr<SignOn>> load(const std::string& provider_file, const ClientConfig& cluster);

  signon::Provider provider;
  ClientConfig cluster;
  Pool calls{16, 256};  // Strangers can fill it, and a provider can stall it, so nothing else runs here.
};

inline bool names_sign_on(const std::vector<std::string>& path) {
  return path.size() == 2 && path[0] == "v1" && path[1] == "sign-on";
}
// That path needs no token.
Async<Reply> answer_sign_on(Request request, const Guest& guest, Commons& commons);
// /v1/sign-out
Async<Result<Reply>> sign_out(Call call);

}  // namespace microtome::gateway
