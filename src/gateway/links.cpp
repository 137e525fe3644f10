#include "gateway/links.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace microtome::gateway {

Json with_path(Json link) {
  const std::string name = link.at("name");
  link["path"] =
      fmt::format("/v1/links/{}/scans/{}/zarr/{}/", link.at("token").get<std::string>(),
                  boost::urls::encode(name, boost::urls::unreserved_chars), dump(link.at("version")));
  return link;
}

}  // namespace microtome::gateway
