// The catalog's key-value store on etcd 3.4 or later.
#pragma once

#include <functional>
#include <memory>

#include "base/address.h"
#include "catalog/etcd_http.h"
#include "catalog/kv.h"

namespace microtome::catalog {

// Says within the timeout whether the member is known to hold what a quorum holds. It is asked after each of
// the member's answers, which is dropped otherwise.
using MayAnswer = std::function<bool(const std::string& endpoint, Duration timeout)>;

// `endpoints` gives the voting members as now known, the nearest first. It is called for each
// request, on any thread. `http` must outlive the result.
std::unique_ptr<Kv> make_etcd_kv(EtcdHttp& http, std::function<std::vector<std::string>()> endpoints,
                                 MayAnswer may_answer);

// Has the voter apply an entry of the log, and returns its revision then.
Result<Revision> pass_barrier(EtcdHttp& http, const std::string& member);

// Whether two voters have made the same of the log: the same revision, keys and values. It fails if that
// cannot be told just now. In a large catalog each hashes its keys, and applies no write meanwhile.
Result<bool> members_agree(EtcdHttp& http, const Address& one, const Address& other);
// The same for a few thousand keys from `from` on, which holds up neither voter. If they agree, `from` moves
// past them, or becomes empty after the last.
Result<bool> members_agree_in_part(EtcdHttp& http, const Address& one, const Address& other,
                                   std::string& from);

}  // namespace microtome::catalog
