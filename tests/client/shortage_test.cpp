// The library's calls in a process that can start no more threads.
#include "base/no_threads.h"
#include "client/two_nodes.h"
#include "formats/phantom_source.h"
#include "microtome/files.h"
#include "microtome/statistics.h"

namespace microtome {
namespace {

class ClientWithoutThreads : public TwoNodes {
 protected:
  [[nodiscard]] auto connect() const { return Client::connect(open().value().client_config().value()); }

  static constexpr Dims kDims{150, 140, 90};
};

template <class T>
void expect_done_or_overloaded(const Result<T>& outcome) {
  EXPECT_TRUE(outcome || outcome.error().code == Code::overloaded) << outcome.error().message;
}

TEST_F(ClientWithoutThreads, EachCallEndsWithAResultAndWorksAfterwards) {
  const auto client = connect().value();
  const auto source = formats::phantom_source(1, kDims);
  const ScanInfo scan = client->ingest("a", *source).value();
  std::vector<std::byte> voxels(Box{{}, kDims}.voxels() * 2);
  const auto call_all = [&](const auto& expect) {
    expect(connect());
    expect(client->ingest("b", *source, {.replace = true}));
    expect(export_file(*client, "a", folder_ / "a.raw"));
    expect(client->read_box(scan, 0, {{}, kDims}, voxels));
    expect(client->statistics("a", {}));
  };
  {
    const NoThreads shortage;
    call_all([](const auto& outcome) { expect_done_or_overloaded(outcome); });
  }
  call_all([](const auto& outcome) { EXPECT_TRUE(outcome) << outcome.error().message; });
}

}  // namespace
}  // namespace microtome
