// A presentation is a link with an id and an entry of its own in the token book, so it can be revoked alone.
#pragma once

#include "access/tokens.h"

namespace microtome::access {

// Turns a link into a presentation's, which also ends with the token that made it. `listed` is the book.
Result<Grant> new_presentation(Grant link, const std::vector<Grant>& listed);

// The secret that lets its holder steer and end a presentation. Guests have the link, and not this.
std::string presenter_key(const std::string& id, const std::string& token_key);
// Fails as `denied` unless the caller has a presentation's link.
Result<> check_guest(const wire::Principal& who);
// The same, and unless it has that presentation's key.
Result<> check_presenter(const wire::Principal& who, const std::string& key, const std::string& token_key);

}  // namespace microtome::access
