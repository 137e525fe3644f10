// Blobs that can be told apart, and blocking ways to write and read them.
#pragma once

#include <gtest/gtest.h>

#include <future>
#include <latch>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "store/store.h"

namespace microtome::store {

inline std::string blob_of(VersionId version, ExtentId extent) {
  std::mt19937_64 random(mix64(version) + extent);
  constexpr std::array<std::size_t, 5> kLongest{8, 5000, 30000, 40000, 132 * kKiB};
  std::string blob(random() % kLongest.at(extent % kLongest.size()), '\0');
  for (std::size_t i = 0; i < blob.size(); i += 61) blob[i] = static_cast<char>(random());
  return blob;
}

inline std::vector<ExtentId> range(ExtentId first, ExtentId end) {
  std::vector<ExtentId> extents(end - first);
  std::iota(extents.begin(), extents.end(), first);
  return extents;
}

inline Result<> append(Writer& writer, VersionId version, std::span<const ExtentId> extents) {
  for (const ExtentId extent : extents) {
    const std::string bytes = blob_of(version, extent);
    const Blob blob{extent, bytes_of(bytes)};
    MT_TRY(writer.append({&blob, 1}));
  }
  return {};
}

inline Result<> put(Store& store, VersionId version, std::span<const ExtentId> extents,
                    std::size_t nodes = 2) {
  const auto writer = MT_TRY(store.write(version, nodes));
  MT_TRY(append(*writer, version, extents));
  return writer->seal();
}

// One operation that a busy machine holds up can make any healthy disk `slow`, so that counts as `ok`.
inline std::string health_of(const DiskStatus& disk) { return disk.state == "slow" ? "ok" : disk.state; }

inline bool eventually(const std::function<bool()>& condition) {
  for (const Time deadline = Clock::now() + 30s; Clock::now() < deadline; std::this_thread::sleep_for(20ms)) {
    if (condition()) return true;
  }
  return false;
}

// A `done` that looks at one extent at a time.
inline auto for_each(std::function<void(const Found&)> visit) {
  return [visit = std::move(visit)](std::span<const Found> found) { std::ranges::for_each(found, visit); };
}

// Returns once `visit` has seen each extent.
inline void read_all(Store& store, Reads reads, const std::function<void(const Found&)>& visit) {
  const auto left = std::make_shared<std::latch>(std::ssize(reads.extents));
  reads.done = [left, &visit](std::span<const Found> found) {
    std::ranges::for_each(found, visit);
    left->count_down(std::ssize(found));
  };
  store.read(std::move(reads));  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the store owns `done`.
  left->wait();
}

// Every blob that arrives must be the right one.
inline std::vector<Outcome> outcomes(Store& store, VersionId version, std::span<const ExtentId> extents,
                                     bool may_be_late = false) {
  std::multimap<ExtentId, Outcome> answers;
  read_all(
      store, {version, {extents.begin(), extents.end()}, Priority::slice, may_be_late},
      [&](const Found& found) {
        EXPECT_TRUE(found.outcome != Outcome::ok || text_of(found.blob) == blob_of(version, found.extent));
        answers.emplace(found.extent, found.outcome);
      });
  std::vector<Outcome> all;
  all.reserve(extents.size());
  for (const ExtentId extent : extents) all.push_back(answers.extract(extent).mapped());
  return all;
}

// Those of `extents` that can be read.
inline std::vector<ExtentId> readable(Store& store, VersionId version, std::span<const ExtentId> extents) {
  const std::vector<Outcome> all = outcomes(store, version, extents);
  std::vector<ExtentId> found;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if (all[i] == Outcome::ok) found.push_back(extents[i]);
  }
  return found;
}

}  // namespace microtome::store
