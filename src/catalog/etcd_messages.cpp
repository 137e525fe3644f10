#include "catalog/etcd_messages.h"

#include <protozero/pbf_builder.hpp>
#include <protozero/pbf_message.hpp>

namespace microtome::catalog::etcd {
namespace {

using protozero::pbf_builder;
using protozero::pbf_message;
using protozero::pbf_tag_type;
using protozero::tag_and_type;

constexpr auto kNumber = protozero::pbf_wire_type::varint;
constexpr auto kBytes = protozero::pbf_wire_type::length_delimited;

// The fields that we use, with their names and numbers in etcd's rpc.proto and kv.proto.
// NOLINTBEGIN(performance-enum-size): protozero requires this type.
enum class RangeRequest : pbf_tag_type {
  key = 1,
  range_end = 2,
  limit = 3,
  revision = 4,
  serializable = 7,
  min_mod_revision = 10
};
enum class PutRequest : pbf_tag_type { key = 1, value = 2 };
enum class DeleteRangeRequest : pbf_tag_type { key = 1 };
enum class Compare : pbf_tag_type { target = 2, key = 3, mod_revision = 6, value = 7 };
enum class TxnRequest : pbf_tag_type { compare = 1, success = 2, failure = 3 };
enum class Op : pbf_tag_type { range = 1, put = 2, delete_range = 3, txn = 4 };  // Request or response.
enum class ResponseHeader : pbf_tag_type { revision = 3, raft_term = 4 };
enum class KeyValue : pbf_tag_type {
  key = 1,
  create_revision = 2,
  mod_revision = 3,
  version = 4,
  value = 5,
  lease = 6
};
enum class RangeResponse : pbf_tag_type { header = 1, kvs = 2 };
enum class TxnResponse : pbf_tag_type { header = 1, succeeded = 2, responses = 3 };
// NOLINTEND(performance-enum-size)

constexpr int kTargetMod = 2;
constexpr int kTargetValue = 3;

void describe_range(pbf_builder<RangeRequest> out, const Range& range, Revision at) {
  out.add_bytes(RangeRequest::key, range.from);
  if (!range.to.empty()) out.add_bytes(RangeRequest::range_end, range.to);
  out.add_int64(RangeRequest::limit, range.limit);
  out.add_int64(RangeRequest::revision, at);
  out.add_bool(RangeRequest::serializable, true);
  if (range.modified_after > 0) out.add_int64(RangeRequest::min_mod_revision, range.modified_after + 1);
}

void add_read(pbf_builder<TxnRequest>& out, const Range& range, Revision at = 0) {
  pbf_builder<Op> step(out, TxnRequest::success);
  describe_range({step, Op::range}, range, at);
}

void add_delete(pbf_builder<TxnRequest>& out, const std::string& key) {
  pbf_builder<Op> step(out, TxnRequest::success);
  pbf_builder<DeleteRangeRequest>(step, Op::delete_range).add_bytes(DeleteRangeRequest::key, key);
}

// Deleting an absent key goes through the log and stores nothing.
void add_barrier(pbf_builder<TxnRequest>& out) { add_delete(out, "barrier"); }

pbf_builder<Compare> add_equality(pbf_builder<TxnRequest>& out, const std::string& key, int target) {
  pbf_builder<Compare> guard(out, TxnRequest::compare);
  guard.add_enum(Compare::target, target);
  guard.add_bytes(Compare::key, key);
  return guard;
}

std::string encode(const Transaction& transaction) {
  std::string message;
  pbf_builder<TxnRequest> out(message);
  for (const auto& [key, modified, value] : transaction.guards) {
    add_equality(out, key, kTargetMod).add_int64(Compare::mod_revision, modified);
    if (!value.empty()) add_equality(out, key, kTargetValue).add_bytes(Compare::value, value);
  }
  for (const auto& [key, value] : transaction.puts) {
    pbf_builder<Op> step(out, TxnRequest::success);
    pbf_builder<PutRequest> put(step, Op::put);
    put.add_bytes(PutRequest::key, key);
    put.add_bytes(PutRequest::value, value);
  }
  for (const std::string& key : transaction.deletes) add_delete(out, key);
  return message;
}

void parse_header(pbf_message<ResponseHeader> in, Reply& reply) {
  while (in.next()) {
    switch (in.tag_and_type()) {
      case tag_and_type(ResponseHeader::revision, kNumber):
        reply.revision = in.get_int64();
        break;
      case tag_and_type(ResponseHeader::raft_term, kNumber):
        reply.raft_term = in.get_uint64();
        break;
      default:
        in.skip();
    }
  }
}

void parse_entry(pbf_message<KeyValue> in, Reply& reply) {
  Entry& entry = reply.entries.emplace_back();
  auto& [created, writes, lease] = reply.extras.emplace_back();
  while (in.next()) {
    switch (in.tag_and_type()) {
      case tag_and_type(KeyValue::key, kBytes):
        entry.key = in.get_bytes();
        break;
      case tag_and_type(KeyValue::create_revision, kNumber):
        created = in.get_int64();
        break;
      case tag_and_type(KeyValue::mod_revision, kNumber):
        entry.modified = in.get_int64();
        break;
      case tag_and_type(KeyValue::version, kNumber):
        writes = in.get_int64();
        break;
      case tag_and_type(KeyValue::value, kBytes):
        entry.value = in.get_bytes();
        break;
      case tag_and_type(KeyValue::lease, kNumber):
        lease = in.get_int64();
        break;
      default:
        in.skip();
    }
  }
}

void parse_entries(pbf_message<RangeResponse> in, Reply& reply) {
  while (in.next(RangeResponse::kvs, kBytes)) parse_entry(in.get_view(), reply);
}

bool succeeded(pbf_message<TxnResponse> in) {
  return in.next(TxnResponse::succeeded, kNumber) && in.get_uint64() != 0;
}

void parse_steps(pbf_message<TxnResponse> in, Reply& reply) {
  while (in.next(TxnResponse::responses, kBytes)) {
    for (pbf_message<Op> step(in.get_view()); step.next();) {
      switch (step.tag_and_type()) {
        case tag_and_type(Op::range, kBytes):
          parse_entries(step.get_view(), reply);
          break;
        case tag_and_type(Op::txn, kBytes):
          reply.committed.push_back(succeeded(step.get_view()));
          break;
        default:
          step.skip();
      }
    }
  }
}

}  // namespace

Request range_request(const Range& range, Revision at) {
  Request request{Request::Kind::range};
  describe_range(pbf_builder<RangeRequest>(request.message), range, at);
  return request;
}

Request keys_request(std::span<const std::string> keys) {
  Request request{Request::Kind::keys};
  pbf_builder<TxnRequest> out(request.message);
  for (const std::string& key : keys) add_read(out, {key});
  return request;
}

Request barrier_request(std::span<const std::string> keys) {
  Request request{Request::Kind::barrier};
  pbf_builder<TxnRequest> out(request.message);
  add_barrier(out);
  for (const std::string& key : keys) add_read(out, {key});
  return request;
}

Request barrier_request(const Range& range, Revision at) {
  Request request = barrier_request();
  pbf_builder<TxnRequest> out(request.message);
  add_read(out, range, at);
  return request;
}

// One alone is not nested, which would cost it one of its 128 steps.
Request commit_request(std::span<const Transaction* const> transactions) {
  if (transactions.size() == 1) return {Request::Kind::commit, encode(*transactions.front())};
  Request request{Request::Kind::commit};
  pbf_builder<TxnRequest> out(request.message);
  for (const Transaction* transaction : transactions)
    pbf_builder<Op>(out, TxnRequest::success).add_message(Op::txn, encode(*transaction));
  // etcd holds only the outer puts against its quota. With no outer guard, this one is never carried out.
  if (std::ranges::any_of(transactions, [](const Transaction* one) { return !one->puts.empty(); })) {
    pbf_builder<Op> step(out, TxnRequest::failure);
    pbf_builder<PutRequest>(step, Op::put).add_bytes(PutRequest::key, "quota");
  }
  return request;
}

Result<Reply> parse_reply(Request::Kind kind, std::string_view message) try {
  const protozero::data_view view(message.data(), message.size());
  Reply reply;
  pbf_message<TxnResponse> in(view);  // A RangeResponse has its header in the same field.
  if (!in.next(TxnResponse::header, kBytes)) return fail(Code::unavailable, "an answer has no header");
  parse_header(in.get_view(), reply);
  if (kind == Request::Kind::range) {
    parse_entries(view, reply);
    return reply;
  }
  parse_steps(view, reply);
  if (reply.committed.empty()) reply.committed.push_back(succeeded(view));
  return reply;
} catch (const protozero::exception& error) {
  return fail(Code::unavailable, "an answer is malformed: {}", error.what());
}

}  // namespace microtome::catalog::etcd
