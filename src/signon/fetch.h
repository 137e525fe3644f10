// One HTTP request whose answer is JSON, to a provider or to a gateway.
#pragma once

#include <map>
#include <string>

#include "base/json.h"
#include "base/types.h"

namespace microtome::signon {

using Form = std::map<std::string, std::string>;

std::string percent_encoded(const std::string& text);
// As in a URL's query.
std::string encoded(const Form& form);

// Fails as `invalid` unless it is an https URL, or an http one on loopback. `what` names it in the message.
Result<> check_url(std::string_view what, const std::string& url);

struct Fetch {
  std::string url;
  std::string ca_file{};  // In place of the system's authorities.
  std::string authorization{};
  Form form{};  // If there is one, it is posted.
  Duration patience = 5s;
};

struct Answer {
  long status = 0;
  Json body;  // An empty object unless the body was a JSON object.
};

// It blocks. It follows no redirect, so a secret goes only to the host that was named. Fails as `unavailable`
// if no answer comes.
Result<Answer> fetch(const Fetch& request);

// Empty unless the object has a string of that name.
std::string text_in(const Json& object, const std::string& name);

}  // namespace microtome::signon
