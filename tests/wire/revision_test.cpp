// What a later release may send: frames with more fields, flags and kinds than this one knows.
#include <gtest/gtest.h>

#include "wire/connection.h"
#include "wire/server.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

constexpr std::string_view kLater = "fields of a later release";

ByteView body_of(const Bytes& frame) { return frame.view().subspan(kHeaderBytes); }

Bytes lengthened(const Bytes& frame) {
  Bytes out;
  {
    const Frame longer(out, static_cast<Kind>(frame.view()[kHeaderBytes - 1]));
    out.append(body_of(frame));
    out.append(bytes_of(kLater));
  }
  return out;
}

Bytes lengthened_frame_of(const auto& content) {
  Bytes frame;
  content.append_to(frame);
  return lengthened(frame);
}

Bytes later_hello() {
  Bytes frame = lengthened_frame_of(Hello{.node = 7, .token = "good", .revision = kRevision + 1});
  frame.patch(frame.size() - kLater.size() - sizeof(Revision) - 1, std::uint8_t{0xFC});  // Its flags.
  return frame;
}

TEST(Revision, LaterFieldsAndFlagsChangeNoKnownOne) {
  const Hello hello = Hello::parse(body_of(later_hello())).value();
  EXPECT_EQ(std::tie(hello.node, hello.token, hello.shared, hello.tests_path, hello.revision),
            std::tuple(7U, "good", false, false, kRevision + 1));
  const Pong pong = Pong::parse(body_of(lengthened(Pong{5, 9, true}.frame())));
  EXPECT_EQ(std::tie(pong.number, pong.revision, pong.rushed), std::tuple(5U, 9, true));
  EXPECT_EQ(Caller::parse(body_of(lengthened_frame_of(Caller{"token", "here"}))).value().origin, "here");
  const Failure failure{3, {Code::conflict, "why"}};
  EXPECT_EQ(Failure::parse(body_of(lengthened_frame_of(failure))).value().error.message, "why");
}

TEST(Revision, AnAsksLaterFieldsAreNotTakenForExtents) {
  const std::vector<ExtentId> extents{4, 5, 6};
  Bytes frame;
  Ask::append(frame, 1, Ask::Mode::must_answer,
              {.operation = "slice", .nonce = 8, .needs = 1, .background = true}, {}, 3);
  constexpr std::size_t kKnownBytes = 12;  // Of the counted block.
  frame.patch(frame.size() - kKnownBytes - sizeof(std::uint32_t),
              static_cast<std::uint32_t>(kKnownBytes + kLater.size()));
  frame.append(bytes_of(kLater));
  frame.append(std::as_bytes(std::span(extents)));
  const Ask ask = Ask::parse(body_of(frame)).value();
  EXPECT_EQ(ask.extents, extents);
  EXPECT_EQ(ask.order.needs, 1);
  EXPECT_TRUE(ask.order.background);
  EXPECT_EQ(ask.remarks.dropped, 3);
}

TEST(Revision, AnEarlierNodesAnswersHaveNoPopularity) {
  Bytes body;
  body.put(Answers{.head_bytes = offsetof(Answers, popularity), .queued_us = 5, .popularity = 9});
  const Answers head = Answers::parse(body.view()).value();
  EXPECT_EQ(std::pair(head.queued_us, head.popularity), std::pair(5U, 0U));
}

// A caller of a later release, which keeps the frames that it gets until it has four.
struct LaterCaller : Connection::Owner {
  Result<> on_frame(Kind kind, ByteView body) override {
    frames.emplace_back(kind, body);
    if (frames.size() == 4) return fail(Code::superseded, "enough");
    return {};
  }
  void on_heard(std::size_t /*bytes*/) override {}
  void on_closed(const Error& /*reason*/) override { closed.set_value(); }

  std::vector<std::pair<Kind, Bytes>> frames;
  std::promise<void> closed;
};

TEST(Revision, ANodeServesALaterCallerAndRefusesOnlyWhatItWouldGetWrong) {
  const auto anyone = [](const std::string&) -> Result<Principal> { return Principal{}; };
  const auto server = Server::bind({.id = 7, .listen = "127.0.0.1:0", .authenticate = anyone}).value();
  server->on("echo", Role::read, Lane::quick, [](const Principal&, Message message) { return message; });
  server->start();

  Bytes frames = later_hello();
  frames.append(number_frame(static_cast<Kind>(200)).view());  // NOLINT(*EnumCastOutOfRange)
  frames.append(lengthened(number_frame(Kind::ping, 5)).view());
  ASSERT_TRUE((Call{1, "echo", {{{kNeedsRevision, kRevision + 1}}}}.append_to(frames, Kind::call)));
  ASSERT_TRUE((Call{2, "echo", {{{kNeedsRevision, kRevision}, {"hint", 1}}}}.append_to(frames, Kind::call)));
  const auto loop = Loop::start("caller").value();
  LaterCaller caller;
  std::optional<Connection> connection;
  const Endpoint node = parse_endpoint(fmt::format("127.0.0.1:{}", server->port())).value();
  loop->run([&] {
    connection.emplace(*loop, start_connecting(node).value(), nullptr, caller).send(frames.view());
  });
  caller.closed.get_future().wait_for(30s);
  loop->stop();

  ASSERT_EQ(caller.frames.size(), 4);
  EXPECT_EQ(Pong::parse(caller.frames[0].second.view()).revision, kRevision);
  EXPECT_EQ(Pong::parse(caller.frames[1].second.view()).number, 5);
  ASSERT_EQ(caller.frames[2].first, Kind::failure);
  EXPECT_TRUE(Failure::parse(caller.frames[2].second.view()).value().error.message.contains("upgrade"));
  EXPECT_EQ(caller.frames[3].first, Kind::reply);
}

}  // namespace
}  // namespace microtome::wire
