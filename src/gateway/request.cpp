#include "gateway/request.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/parse_query.hpp>

#include "gateway/negotiation.h"

namespace microtome::gateway {

Result<Request> Request::parse(std::string_view target, std::string_view form,
                               std::string_view authorization) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) return fail(Code::invalid, "the URL is malformed; percent-encode its special characters");
  Request request;
  for (const auto& segment : url->encoded_segments()) request.path.push_back(segment.decode());
  const auto posted = boost::urls::parse_query(form);
  if (!posted) return fail(Code::invalid, "the form is malformed; percent-encode its special characters");
  const boost::urls::encoding_opts coding(/*space_as_plus=*/true);
  for (const auto& params : {url->encoded_params(), *posted}) {
    for (const auto& param : params) {
      if (!param.key.empty()) request.params.add(param.key.decode(coding), param.value.decode(coding));
    }
  }
  constexpr std::string_view kScheme = "Bearer ";
  if (boost::istarts_with(authorization, kScheme))
    request.token = boost::trim_left_copy(std::string(authorization.substr(kScheme.size())));
  if (auto& path = request.path; path.size() > 3 && path[0] == "v1" && path[1] == "links") {
    request.token = path[2];
    request.by_link = true;
    path.erase(path.begin() + 1, path.begin() + 3);
  }
  return request;
}

Result<> Request::check_resumption(const ScanInfo& scan, bool versioned) const {
  if (!resumes || versioned || scan.version == 1) return {};
  return fail(
      Code::invalid,
      "a download without a version cannot go on, or the file could mix two; start it again with version={}",
      scan.version);
}

bool takes_gzip(const Request& request) {
  constexpr std::array<std::string_view, 2> kEncodings{"identity", "gzip"};
  return negotiate(request.accept_encoding, kEncodings) == 1;
}

std::unexpected<Error> cannot_resume() {
  return fail(Code::invalid,
              "this answer may have changed since its start was sent; ask for it without Range");
}

}  // namespace microtome::gateway
