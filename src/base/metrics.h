// Process-wide metrics in Prometheus' text format. Look a metric up once and keep the reference.
//
// A name lacks the "microtome_" prefix. One that ends in _total is a counter, and any other number is a
// gauge.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "base/types.h"

namespace microtome::metrics {

inline constexpr const char* kContentType = "text/plain; version=0.0.4";

using Number = std::atomic<std::int64_t>;
using Labels = std::map<std::string, std::string>;  // A value may be any text.

struct Histogram {
  static constexpr int kBuckets = 18;  // Upper bounds of 64 us, 128 us and so on; the last has none.
  std::array<Number, kBuckets> counts{};
  Number total_us{};

  void record(Duration duration);
};

Number& number(const std::string& name, const char* help, const Labels& labels = {});
Histogram& histogram(const std::string& name, const char* help, const Labels& labels = {});

// The text of those metrics, and of the program's release.
std::string render();

// Formats values that are read when they are asked for. No name may also be that of a `number`.
class Page {
 public:
  void add(const std::string& name, const char* help, double value, const Labels& labels = {});
  void add(const std::string& name, const char* help, const Histogram& histogram, const Labels& labels);
  [[nodiscard]] std::string text() const;

 private:
  std::string& family(const std::string& name, const char* help, const char* type);

  std::map<std::string, std::string> families_;  // The lines of each name, which must stand together.
};

}  // namespace microtome::metrics
