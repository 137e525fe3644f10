// Typed calls. A request is a struct that names its method, its reply and its fields:
//
//     struct RemoveScan {
//       std::string name;
//       std::uint64_t version;
//       MT_REQUEST(RemoveScan, "scan.remove", wire::Done, name, version)
//     };
//
// Its only constructor takes every field, so a caller that leaves one out does not compile. Neither does a
// struct with a member that the macro does not list. On the wire it is a JSON object with those fields.
//
// Unknown fields are ignored, and absent ones are zero, so zero must mean what earlier releases did. A
// request whose new field changes the answer also has a member `needs_revision`: see kNeedsRevision.
#pragma once

#include <concepts>
#include <functional>
#include <type_traits>

#include "wire/rpc.h"

// Gives a struct its constructor and its JSON form. List the members in the order of their declaration.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define MT_FIELDS(Type, ...)                                                                   \
  explicit Type(MT_EACH(MT_FIELD_PARAMETER, __VA_ARGS__)::microtome::wire::EndOfFields = {}) { \
    MT_EACH(MT_FIELD_TAKE, __VA_ARGS__)                                                        \
  }                                                                                            \
  static Type from_fields([[maybe_unused]] const ::microtome::Json& fields_in) {               \
    return Type(MT_EACH(MT_FIELD_READ, __VA_ARGS__)::microtome::wire::EndOfFields{});          \
  }                                                                                            \
  [[nodiscard]] ::microtome::Json to_fields() const {                                          \
    __VA_OPT__([[maybe_unused]] const auto& [__VA_ARGS__] = *this;) /* Counts the members. */  \
    static_assert(std::is_empty_v<Type> __VA_OPT__(|| true), "list the members in the macro"); \
    ::microtome::Json fields_out = ::microtome::Json::object();                                \
    MT_EACH(MT_FIELD_WRITE, __VA_ARGS__)                                                       \
    return fields_out;                                                                         \
  }

#define MT_REQUEST(Type, method, ReplyType, ...) \
  static constexpr const char* kMethod = method; \
  using Reply = ReplyType;                       \
  MT_FIELDS(Type, __VA_ARGS__)

#define MT_EACH(action, ...) __VA_OPT__(NLOHMANN_JSON_PASTE(action, __VA_ARGS__))
#define MT_FIELD_PARAMETER(field) decltype(field) field,
#define MT_FIELD_TAKE(field) this->field = std::move(field);
#define MT_FIELD_READ(field) ::microtome::wire::read_field<decltype(field)>(fields_in, #field),
#define MT_FIELD_WRITE(field) fields_out[#field] = this->field;
// NOLINTEND(bugprone-macro-parentheses)

namespace microtome::wire {

// The last, defaulted parameter of the constructor that MT_FIELDS writes.
struct EndOfFields {};

// A field that the sender's release lacks is zero or empty. One of the wrong type throws Json::exception.
template <class T>
T read_field(const Json& fields, const char* name) {
  if constexpr (std::default_initializable<T>) {
    if (!fields.contains(name)) return {};
  }
  return fields.at(name).get<T>();
}

template <class T>
concept HasFields = requires(const Json& fields) { T::from_fields(fields); };

template <class T>
concept Request = HasFields<T> && requires { T::kMethod; };

// The reply that says only that the call succeeded.
struct Done {
  MT_FIELDS(Done)
};

template <Request R>
Message message_of(const R& request, Bytes data = {}) {
  return {request.to_fields(), std::move(data)};
}

template <Request R>
Result<typename R::Reply> reply_to(const Result<Json>& fields) {
  if (!fields) return std::unexpected(fields.error());
  auto reply = decode<typename R::Reply>(*fields);
  if (!reply) return fail(Code::internal, "a node sent a malformed reply: {}", reply.error().message);
  return reply;
}

inline Result<Json> fields_of(Result<Message> reply) { return MT_TRY(std::move(reply)).fields; }

template <Request R>
Result<typename R::Reply> call(Rpc& rpc, const Peer& peer, const R& request, Duration timeout) {
  return reply_to<R>(fields_of(rpc.call(peer, R::kMethod, message_of(request), timeout)));
}

// Turns a typed handler into the router's kind. It takes the caller and the request, and the message's data
// too if it has a third parameter. It returns a Result of the reply, or a plain Result<> in place of Done.
template <Request R, class Handler>
Router::Handler handler_of(Handler handler) {
  return [handler = std::move(handler)](const Principal& who, const Message& message) -> Result<Message> {
    const R request = R::from_fields(message.fields);
    using Outcome =
        std::conditional_t<std::same_as<typename R::Reply, Done>, Result<>, Result<typename R::Reply>>;
    Outcome outcome = [&] {
      if constexpr (std::invocable<const Handler&, const Principal&, const R&>) {
        return handler(who, request);
      } else {
        return handler(who, request, message.data.view());
      }
    }();
    if (!outcome) return std::unexpected(std::move(outcome).error());
    if constexpr (std::same_as<Outcome, Result<>>) {
      return Message{};
    } else {
      return Message{Json(*std::move(outcome))};
    }
  };
}

template <Request R, class Handler>
void serve(Router& router, Role least_role, Lane lane, Handler handler) {
  router.on(R::kMethod, least_role, lane, handler_of<R>(std::move(handler)));
}

}  // namespace microtome::wire

template <microtome::wire::HasFields T>
struct nlohmann::adl_serializer<T, void> {
  static void to_json(json& out, const T& value) { out = value.to_fields(); }
  static T from_json(const json& in) { return T::from_fields(in); }
};
