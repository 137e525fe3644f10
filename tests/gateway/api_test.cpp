#include "gateway/api.h"

#include <gtest/gtest.h>

#include "gateway/assets.h"

namespace microtome::gateway {
namespace {

// The system tests take their lists of paths from the description, so none may be missing there.
TEST(Api, EveryRouteIsInTheDescription) {
  const Json paths = Json::parse(*find_asset("openapi.json")).at("paths");
  for (const std::string_view route : routed_paths()) {
    const std::string_view stem = route.substr(0, route.find('*'));
    const auto describes = [&](const auto& item) {
      return stem == route ? item.key() == route : item.key().starts_with(stem);
    };
    const auto items = paths.items();
    EXPECT_TRUE(std::any_of(items.begin(), items.end(), describes)) << route;
  }
}

TEST(Api, OnlyWholePathsAreRouted) {
  const auto status_of = [](std::string_view target) {
    return answer_locally(*Request::parse(target, "", ""))->status;
  };
  for (const char* known : {"/v1/scans", "/v1/scans/", "/v1/scans/a", "/v1/scans/a/slice", "/v1/scans/a/zarr",
                            "/v1/scans/a/zarr/1/0/c/0"})
    EXPECT_EQ(status_of(known), 401) << known;
  for (const char* unknown : {"/v1", "/v1/token/a", "/v1/scans/a/b", "/v1/scans/a/slice/", "/v2/scans"})
    EXPECT_EQ(status_of(unknown), 404) << unknown;
}

}  // namespace
}  // namespace microtome::gateway
