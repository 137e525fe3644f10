#include "catalog/etcd_admin.h"

namespace microtome::catalog {

constexpr Duration kTimeout = 2s;
constexpr Duration kShrinkTimeout = 10s;

Result<EtcdStatus> EtcdAdmin::status() {
  const Json answer =
      MT_TRY(http_.post(endpoint_, {.path = "/v3/maintenance/status", .harmless = true}, 500ms));
  const Json header = answer.value("header", Json::object());
  EtcdStatus status{etcd_number(header, "member_id"),  etcd_number(answer, "leader"),
                    etcd_number(answer, "raftIndex"),  etcd_number(answer, "raftAppliedIndex"),
                    etcd_number(header, "revision"),   etcd_number(answer, "dbSize"),
                    etcd_number(answer, "dbSizeInUse")};
  for (const std::string error : answer.value("errors", Json::array())) {
    for (const char* alarm : {"NOSPACE", "CORRUPT"}) {
      if (error.contains(alarm)) status.alarms.insert(alarm);
    }
  }
  return status;
}

Result<std::vector<EtcdMember>> EtcdAdmin::members() {
  const Json answer = MT_TRY(http_.post(endpoint_, {"/v3/cluster/member/list"}, kTimeout));
  std::vector<EtcdMember> members;
  for (const Json& member : answer.value("members", Json::array())) {
    members.push_back({etcd_number(member, "ID"), member.value("/peerURLs/0"_json_pointer, ""),
                       member.value("isLearner", false)});
  }
  return members;
}

Result<std::uint64_t> EtcdAdmin::add_learner(const std::string& peer_url) {
  const Json request = {{"peerURLs", Json::array({peer_url})}, {"isLearner", true}};
  const Json answer = MT_TRY(http_.post(endpoint_, {"/v3/cluster/member/add", request}, kTimeout));
  return etcd_number(answer.value("member", Json::object()), "ID");
}

Result<> EtcdAdmin::promote(std::uint64_t id) {
  MT_TRY(http_.post(endpoint_, {"/v3/cluster/member/promote", {{"ID", std::to_string(id)}}}, kTimeout));
  return {};
}

Result<> EtcdAdmin::remove(std::uint64_t id) {
  MT_TRY(http_.post(endpoint_, {"/v3/cluster/member/remove", {{"ID", std::to_string(id)}}}, kTimeout));
  return {};
}

Result<> EtcdAdmin::hand_over(std::uint64_t id) {
  MT_TRY(http_.post(endpoint_, {"/v3/maintenance/transfer-leadership", {{"targetID", std::to_string(id)}}},
                    kTimeout));
  return {};
}

// Both branches of a transaction are logged, and with no condition the second never runs.
Result<> EtcdAdmin::fill_log(std::size_t bytes) {
  const Json put{{"key", "AA=="}, {"value", std::string(bytes / 3 * 4, 'A')}};
  MT_TRY(
      http_.post(endpoint_, {"/v3/kv/txn", {{"failure", Json::array({{{"request_put", put}}})}}}, kTimeout));
  return {};
}

Result<> EtcdAdmin::compact(Duration timeout) {
  const Json compaction{{"revision", std::to_string(MT_TRY(status()).revision)}, {"physical", true}};
  MT_TRY(http_.post(endpoint_, {"/v3/kv/compaction", compaction}, timeout));
  return {};
}

Result<> EtcdAdmin::defragment(Duration timeout) {
  MT_TRY(http_.post(endpoint_, {"/v3/maintenance/defragment"}, timeout));
  return {};
}

Result<> EtcdAdmin::free_space() {
  std::ignore = compact(kShrinkTimeout);
  // Shrinking copies the whole file and stops the member meanwhile, so it must gain something.
  if (const EtcdStatus now = MT_TRY(status()); now.used_bytes < now.file_bytes / 10 * 9)
    MT_TRY(defragment(kShrinkTimeout));
  const Json raised = MT_TRY(http_.post(endpoint_, {"/v3/maintenance/alarm", {{"action", "GET"}}}, kTimeout));
  for (Json alarm : raised.value("alarms", Json::array())) {
    if (alarm.value("alarm", "") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    MT_TRY(http_.post(endpoint_, {"/v3/maintenance/alarm", alarm}, kTimeout));
  }
  return fill_log(0);  // etcd checks its quota against both branches.
}

}  // namespace microtome::catalog
