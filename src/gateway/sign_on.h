// The routes of single sign-on. The nodes talk to the provider, so a gateway needs no setting and no secret.
#pragma once

#include "gateway/api.h"

namespace microtome::gateway {

// /v1/sign-on, which takes no token.
Async<Reply> answer_sign_on(Request request, const Guest& guest, Commons& commons);
// /v1/sign-out
Async<Result<Reply>> sign_out(Call call);

}  // namespace microtome::gateway
