// The Content-Security-Policy of every answer.
#pragma once

#include <string>

namespace microtome::gateway {

// No other site may frame the viewer. It can load nothing from another host, and can have no inline script or
// style but those that its page was built with.
const std::string& content_policy();

}  // namespace microtome::gateway
