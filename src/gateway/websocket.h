// The WebSocket that carries scrubbing, as docs/http-api.md defines it.
#pragma once

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>

#include "gateway/commons.h"
#include "gateway/tls_stream.h"

namespace microtome::gateway {

using HttpRequest = boost::beast::http::request<boost::beast::http::string_body>;

// Whether the request's proxy wants to hear that this gateway reaches no node, so as to turn to another.
inline bool allows_failover(const HttpRequest& request) { return request.count("Microtome-Failover") > 0; }

// Takes over a connection that has asked to be upgraded. Call it on the stream's thread.
template <class Stream>
void start_websocket(Stream stream, const HttpRequest& upgrade, Commons& commons, Guest guest);

// Sends every WebSocket of the process a Close frame, and waits that long at most for their readers' own.
void close_websockets(Duration patience);

}  // namespace microtome::gateway
