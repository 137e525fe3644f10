#include "base/label_table.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/printable.h"

namespace microtome {
namespace {

template <class T>
std::optional<T> parse_whole(std::string_view text, int base = 10) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

std::string too_large() {
  return fmt::format("the names and colours of labels are limited to {} KiB", kMostLabelTableBytes >> 10);
}

}  // namespace

void to_json(Json& out, const LabelTable& table) {
  out = Json::object();
  for (const auto& [id, label] : table) {
    Json& entry = out[fmt::format("{}", id)] = Json::object();
    if (!label.name.empty()) entry["name"] = label.name;
    if (!label.colour.empty()) entry["colour"] = label.colour;
  }
}

void from_json(const Json& in, LabelTable& table) {
  table.clear();
  for (const auto& [key, entry] : in.get_ref<const Json::object_t&>()) {
    const std::optional<LabelId> id = parse_label_id(key);
    if (!id || !table.emplace(*id, Label{entry.value("name", ""), entry.value("colour", "")}).second)
      throw Json::other_error::create(501, "each label needs an id of its own, of at most 64 bits", &in);
  }
}

std::optional<LabelId> parse_label_id(std::string_view text) {
  if (text.starts_with('-')) return parse_whole<std::int64_t>(text);
  return parse_whole<std::uint64_t>(text);
}

bool fits_record(const LabelTable& table) { return dump(table).size() <= kMostLabelTableBytes; }

Result<> check_labels_of(const Volume& volume) {
  if (volume.type == VoxelType::uint64 && (!volume.labels || volume.slope != 1 || volume.intercept != 0))
    return fail(Code::invalid, "uint64 holds only labels, with no scaling");
  if (volume.label_table.empty()) return {};
  if (!volume.labels) return fail(Code::invalid, "only a scan that is marked as labels can name them");
  for (const auto& [id, label] : volume.label_table) {
    if (id < INT64_MIN || id > UINT64_MAX) return fail(Code::invalid, "the id {} has over 64 bits", id);
    if (printable(label.name) != label.name)
      return fail(Code::invalid, "the name of label {} must be UTF-8 with no control characters", id);
    if (!label.colour.empty() && !colour_values(label.colour))
      return fail(Code::invalid, "the colour of label {} must be written like #ff8000", id);
  }
  return fits_record(volume.label_table) ? Result<>() : fail(Code::invalid, "{}", too_large());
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

std::optional<std::array<int, 3>> colour_values(std::string_view text) {
  if (text.size() != 7 || text[0] != '#') return std::nullopt;
  return parse_whole<unsigned>(text.substr(1), 16).transform([](int all) {
    return std::array{all >> 16, (all >> 8) & 255, all & 255};
  });
}

void keep_label_table(Volume& volume, LabelTable table) {
  if (!volume.labels) return;
  for (auto& [id, label] : table) {
    label.name = printable(label.name);
    if (!colour_values(label.colour)) label.colour.clear();
  }
  std::erase_if(table, [](const auto& entry) { return entry.second == Label(); });
  if (table.empty()) return;
  if (fits_record(table)) {
    volume.label_table = std::move(table);
  } else {
    volume.doubts.push_back(fmt::format("{}, so those of these {} were left out", too_large(), table.size()));
  }
}

}  // namespace microtome
