#include "base/label_table.h"

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace microtome {

constexpr std::size_t kMostTableBytes = 48 * kKiB;

Result<> check_label_table(const LabelTable& table) {
  for (const auto& [id, label] : table) {
    if (!is_plain_text(label.name) || (!label.colour.empty() && !colour_values(label.colour)))
      return fail(Code::invalid, "label {} needs a name of plain UTF-8, and a colour such as #ff8000", id);
  }
  if (dump(table).size() <= kMostTableBytes) return {};
  return fail(Code::invalid, "the names and colours of labels are limited to {} KiB", kMostTableBytes / kKiB);
}

std::string colour_text(std::span<const double> rgb, double full) {
  if (rgb.size() != 3 && rgb.size() != 4) return "";
  std::string text = "#";
  for (const double value : rgb.first<3>()) {
    if (std::isnan(value) || value < 0 || value > full) return "";
    text += fmt::format("{:02x}", std::lround(value * 255 / full));
  }
  return text;
}

std::optional<std::array<int, 3>> colour_values(const std::string& text) {
  if (text.size() != 7 || text[0] != '#' ||
      text.find_first_not_of("0123456789abcdefABCDEF", 1) != std::string::npos)
    return std::nullopt;
  const int all = std::stoi(text.substr(1), nullptr, 16);
  return std::array{all >> 16, (all >> 8) & 255, all & 255};
}

void keep_label_table(Volume& volume, LabelTable table) {
  std::erase_if(table, [](const auto& entry) { return entry.second == Label(); });
  if (const Result<> sound = check_label_table(table); !sound) {
    volume.doubts.push_back("the labels' names and colours were left out: " + sound.error().message);
    return;
  }
  volume.label_table = std::move(table);
}

}  // namespace microtome
