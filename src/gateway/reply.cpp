#include "gateway/reply.h"

#include "formats/deflate.h"
#include "gateway/meters.h"

namespace microtome::gateway {
namespace {

unsigned status_of(Code code) {
  switch (code) {
    case Code::invalid:
      return 400;
    case Code::denied:
      return 403;
    case Code::not_found:
      return 404;
    case Code::conflict:
      return 409;
    case Code::overloaded:
      return 429;
    case Code::unavailable:
      return 503;
    default:
      return 500;
  }
}

}  // namespace

Reply text_reply(std::string text) {
  const auto kept = std::make_shared<const std::string>(std::move(text));
  return {.body = bytes_of(*kept), .storage = kept};
}

Reply json_reply(const Json& json) {
  Reply reply = text_reply(dump(json) + "\n");
  reply.content_type = "application/json";
  return reply;
}

std::shared_ptr<const Bytes> gzipped(ByteView bytes) {
  const auto packed = std::make_shared<Bytes>();
  formats::append_deflated(*packed, bytes, formats::Deflate::gzip_stream);
  return packed;
}

void set_gzipped(Reply& reply, const std::shared_ptr<const Bytes>& packed) {
  reply.headers.emplace_back("Content-Encoding", "gzip");
  reply.body = packed->view();
  reply.storage = packed;
}

void compress(Reply& reply) { set_gzipped(reply, gzipped(reply.body)); }

Json error_json(const Error& error) {
  meters().count_error(error.code);
  return {{"error", code_name(error.code)}, {"message", error.message}};
}

Reply error_reply(const Error& error) {
  Reply reply = json_reply(error_json(error));
  reply.status = status_of(error.code);
  if (error.code == Code::overloaded || error.code == Code::unavailable)
    reply.headers = {{"Retry-After", "1"}};
  return reply;
}

Reply refuse_token(const Error& error) {
  Reply reply = error_reply(error);
  if (error.code != Code::denied) return reply;
  reply.status = 401;
  reply.headers = {{"WWW-Authenticate", "Bearer"}};
  return reply;
}

Reply ask_for_token() {
  return refuse_token({Code::denied, "send a token in the header 'Authorization: Bearer TOKEN'"});
}

Reply too_many_requests() {
  return error_reply({Code::overloaded, "the gateway has too many requests waiting"});
}

Reply refusal(unsigned status, std::string reason) {
  Reply reply = error_reply({Code::invalid, std::move(reason)});
  reply.status = status;
  return reply;
}

}  // namespace microtome::gateway
