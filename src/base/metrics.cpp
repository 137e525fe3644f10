#include "base/metrics.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <utility>

#include "base/json.h"
#include "base/shared_state.h"

namespace microtome::metrics {
namespace {

template <class T>
using Table = std::map<std::pair<std::string, Labels>, std::pair<const char*, T>>;  // With the help.

struct Registry {
  std::mutex mutex;
  Table<Number> numbers;
  Table<Histogram> histograms;
};

Registry& registry() {
  static auto* const instance = new Registry;  // Never destroyed: threads may count during exit.
  return *instance;
}

template <class T>
T& find(Table<T>& table, const std::string& name, const char* help, const Labels& labels) {
  const SharedStateUse use;
  const std::scoped_lock lock(registry().mutex);
  const auto [entry, added] = table.try_emplace({name, labels});
  if (added) entry->second.first = help;
  return entry->second.second;
}

// Prometheus drops a whole page for one byte that is not UTF-8. The trip through JSON replaces those.
std::string escaped(const std::string& value) {
  std::string text;
  for (const char letter : Json::parse(dump(value)).get<std::string>()) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text;
}

std::string line(const std::string& name, const Labels& labels, double value) {
  std::string list;
  for (const auto& [label, text] : labels)
    list += fmt::format("{}{}=\"{}\"", list.empty() ? "{" : ",", label, escaped(text));
  return fmt::format("microtome_{}{}{} {}\n", name, list, list.empty() ? "" : "}", value);
}

}  // namespace

void Histogram::record(Duration duration) {
  const std::int64_t us = std::max<std::int64_t>(duration / 1us, 0);
  const int bucket = std::min<int>(std::bit_width(static_cast<std::uint64_t>(us) / 64), kBuckets - 1);
  counts.at(bucket).fetch_add(1, std::memory_order_relaxed);
  total_us.fetch_add(us, std::memory_order_relaxed);
}

Number& number(const std::string& name, const char* help, const Labels& labels) {
  return find(registry().numbers, name, help, labels);
}

Histogram& histogram(const std::string& name, const char* help, const Labels& labels) {
  return find(registry().histograms, name, help, labels);
}

std::string render() {
  Page page;
  page.add("build_info", "Always 1. The label is this process's release.", 1,
           {{"version", MICROTOME_VERSION}});
  const std::scoped_lock lock(registry().mutex);
  for (const auto& [key, entry] : registry().numbers)
    page.add(key.first, entry.first, static_cast<double>(entry.second), key.second);
  for (const auto& [key, entry] : registry().histograms)
    page.add(key.first, entry.first, entry.second, key.second);
  return page.text();
}

std::string& Page::family(const std::string& name, const char* help, const char* type) {
  std::string& lines = families_[name];
  if (lines.empty())
    lines = fmt::format("# HELP microtome_{0} {1}\n# TYPE microtome_{0} {2}\n", name, help, type);
  return lines;
}

void Page::add(const std::string& name, const char* help, double value, const Labels& labels) {
  family(name, help, name.ends_with("_total") ? "counter" : "gauge") += line(name, labels, value);
}

void Page::add(const std::string& name, const char* help, const Histogram& histogram, const Labels& labels) {
  std::string& lines = family(name, help, "histogram");
  Labels bounded = labels;
  double count = 0;
  for (int bucket = 0; bucket < Histogram::kBuckets; ++bucket) {
    count += static_cast<double>(histogram.counts.at(bucket));
    bounded["le"] = bucket + 1 < Histogram::kBuckets ? fmt::format("{}", (64 << bucket) / 1e6) : "+Inf";
    lines += line(name + "_bucket", bounded, count);
  }
  lines += line(name + "_sum", labels, static_cast<double>(histogram.total_us) / 1e6);
  lines += line(name + "_count", labels, count);
}

std::string Page::text() const {
  std::string all;
  for (const auto& [name, lines] : families_) all += lines;
  return all;
}

}  // namespace microtome::metrics
