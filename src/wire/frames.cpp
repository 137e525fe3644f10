#include "wire/frames.h"

#include "wire/oldest_revision.h"

namespace microtome::wire {
namespace {

// The flags of a hello.
constexpr int kShared = 1;
constexpr int kTestsPath = 2;
constexpr int kCallsOnly = 4;
// Those of a pong.
constexpr int kRushed = 1;
// Those of an ask.
constexpr int kBackground = 1;

std::unexpected<Error> malformed() { return fail(Code::damaged, "malformed frame"); }

void put_text(Bytes& out, std::string_view text) {
  out.put(static_cast<std::uint32_t>(text.size()));
  out.append(bytes_of(text));
}

std::string_view get_text(ByteReader& in) { return text_of(in.take(in.get<std::uint32_t>())); }

}  // namespace

Bytes number_frame(Kind kind, std::uint32_t number) {
  Bytes out;
  {
    const Frame frame(out, kind);
    out.put(number);
  }
  return out;
}

void Hello::append_to(Bytes& out) const {
  const Frame frame(out, Kind::hello);
  out.put(kProtocolVersion);
  out.put(node);
  put_text(out, token);
  out.put(static_cast<std::uint8_t>((shared ? kShared : 0) | (tests_path ? kTestsPath : 0) |
                                    (calls_only ? kCallsOnly : 0)));
  out.put(revision);
}

Result<Hello> Hello::parse(ByteView body) {
  ByteReader in(body);
  if (const auto version = in.get<std::uint32_t>(); version != kProtocolVersion) {
    return fail(
        Code::invalid,
        "the cluster speaks protocol {}, and this program speaks {}; install the cluster's release of "
        "Microtome here",
        kProtocolVersion, version);
  }
  Hello hello{in.get<NodeId>(), std::string(get_text(in))};
  if (!in.ok()) return malformed();
  const auto flags = in.get<std::uint8_t>();
  hello.shared = (flags & kShared) != 0;
  hello.tests_path = (flags & kTestsPath) != 0;
  hello.calls_only = (flags & kCallsOnly) != 0;
  hello.revision = in.get<Revision>();
  MT_TRY(check_peer(hello.revision));
  return hello;
}

Result<> check_revision(std::uint64_t needed) {
  if (needed <= kRevision) return {};
  return fail(Code::unavailable,
              "this request needs revision {} of the protocol, and a node has revision {}; upgrade the nodes",
              needed, kRevision);
}

Bytes Pong::frame(std::size_t padding_bytes) const {
  Bytes out;
  {
    const Frame frame(out, Kind::pong);
    out.put(number);
    out.put(revision);
    out.put(static_cast<std::uint8_t>(rushed ? kRushed : 0));
    put_text(out, std::string(padding_bytes, 0));
    out.put(mean_lag_percent);
    out.put(stolen_percent);
  }
  return out;
}

Pong Pong::parse(ByteView body) {
  ByteReader in(body);
  Pong pong{in.get<std::uint32_t>(), in.get<Revision>(), (in.get<std::uint8_t>() & kRushed) != 0};
  get_text(in);
  pong.mean_lag_percent = in.get<std::uint8_t>();
  pong.stolen_percent = in.get<std::uint8_t>();
  return pong;
}

void Caller::append_to(Bytes& out) const {
  const Frame frame(out, Kind::caller);
  put_text(out, token);
  put_text(out, origin);
}

Result<Caller> Caller::parse(ByteView body) {
  ByteReader in(body);
  Caller caller{std::string(get_text(in)), std::string(get_text(in))};
  if (!in.ok() || caller.origin.size() > kMaxOriginBytes) return malformed();
  return caller;
}

Result<> Call::append_to(Bytes& out, Kind kind) const {
  const std::string fields = dump(message.fields);
  if (fields.size() + message.data.size() > kMaxMessageBytes) {
    return fail(Code::invalid, "a message may hold at most {} bytes", kMaxMessageBytes);
  }
  if (message.caller) message.caller->append_to(out);
  const Frame frame(out, kind);
  out.put(id);
  put_text(out, method);
  put_text(out, fields);
  out.append(message.data.view());
  return {};
}

Result<Call> Call::parse(ByteView body) {
  ByteReader in(body);
  Call call{in.get<std::uint32_t>(), std::string(get_text(in))};
  auto fields = parse_json(get_text(in));
  if (!fields) return malformed();
  call.message.fields = std::move(*fields);
  call.message.data = Bytes(in.rest());
  return call;
}

void Failure::append_to(Bytes& out, Kind kind) const {
  const Frame frame(out, kind);
  out.put(id);
  put_text(out, code_name(error.code));
  put_text(out, std::string_view(error.message).substr(0, 4 * kKiB));
}

Result<Failure> Failure::parse(ByteView body) {
  ByteReader in(body);
  Failure failure{in.get<std::uint32_t>(), {parse_code(get_text(in)), std::string(get_text(in))}};
  if (!in.ok()) return malformed();
  return failure;
}

void Ask::append(Bytes& out, std::uint32_t id, Mode mode, const Order& order,
                 std::span<const ExtentId> extents, const Remarks& remarks, const Spreading& spreading) {
  if (order.caller) order.caller->append_to(out);
  const Frame frame(out, Kind::ask);
  out.put(id);
  out.put(mode);
  put_text(out, order.operation);
  put_text(out, order.parameters);
  put_text(out, order.scan);
  out.put(order.nonce);
  out.put(order.needs);
  // Later fields go in this counted block, since the extents take the rest of the frame.
  const std::size_t block = out.size();
  out.put(std::uint32_t{0});
  out.put(static_cast<std::uint8_t>(order.background ? kBackground : 0));
  out.put(static_cast<std::uint8_t>(remarks.lag_percent ? *remarks.lag_percent + 1 : 0));
  out.put(remarks.dropped);
  out.put(spreading.threshold);
  put_text(out, text_of(std::as_bytes(std::span(spreading.lenders))));
  if (!spreading.relays.empty()) put_text(out, text_of(std::as_bytes(std::span(spreading.relays))));
  out.patch(block, static_cast<std::uint32_t>(out.size() - block - sizeof(std::uint32_t)));
  out.append(std::as_bytes(extents));
}

Result<Ask> Ask::parse(ByteView body) {
  ByteReader in(body);
  Ask ask{in.get<std::uint32_t>(),
          in.get<Mode>(),
          {std::string(get_text(in)), std::string(get_text(in)), std::string(get_text(in)),
           in.get<std::uint64_t>()}};
  ask.order.needs = in.get<Revision>();
  ByteReader block(bytes_of(get_text(in)));
  ask.order.background = (block.get<std::uint8_t>() & kBackground) != 0;
  if (const auto lag = block.get<std::uint8_t>(); lag > 0) ask.remarks.lag_percent = lag - 1;
  ask.remarks.dropped = block.get<std::uint16_t>();
  ask.spreading.threshold = block.get<std::uint32_t>();
  const ByteView lenders = bytes_of(get_text(block));
  const ByteView relays = bytes_of(get_text(block));
  if (!in.ok() || in.rest().size() % sizeof(ExtentId) != 0) return malformed();
  ask.extents.resize(in.rest().size() / sizeof(ExtentId));
  std::copy_n(in.rest().data(), in.rest().size(), std::as_writable_bytes(std::span(ask.extents)).data());
  if (lenders.empty()) return ask;
  auto& pairs = ask.spreading.lenders;
  pairs.resize(ask.extents.size());
  if (lenders.size() != std::span(pairs).size_bytes()) return malformed();
  std::memcpy(pairs.data(), lenders.data(), lenders.size());
  if (std::ranges::any_of(pairs, [](const auto& pair) { return pair[0] == pair[1]; })) return malformed();
  if (relays.empty()) return ask;
  if (relays.size() != pairs.size() * sizeof(NodeId)) return malformed();
  ask.spreading.relays.resize(pairs.size());
  std::memcpy(ask.spreading.relays.data(), relays.data(), relays.size());
  return ask;
}

Result<Answers> Answers::parse(ByteView body) {
  constexpr std::size_t kFirstBytes = offsetof(Answers, popularity);  // Of revision 1.
  if (body.size() < kFirstBytes) return malformed();
  const auto sent = std::to_integer<std::size_t>(body[offsetof(Answers, head_bytes)]);
  if (sent < kFirstBytes || sent > body.size()) return malformed();
  Answers head;
  std::memcpy(&head, body.data(), std::min(sent, sizeof head));
  return head;
}

}  // namespace microtome::wire
