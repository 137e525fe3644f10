#include "formats/label_tables.h"

#include "formats/text.h"

namespace microtome::formats {

Result<LabelTable> parse_lookup_table(std::string_view text) {
  LabelTable table;
  for (const std::string_view line : split(text, "\r\n")) {
    const std::size_t quote = line.find('"');
    std::vector<std::string_view> words = split(line.substr(0, quote));
    if (trim(line).empty() || trim(line).starts_with('#')) continue;
    if (quote != std::string_view::npos && !words.empty())
      words.insert(words.begin() + 1, trim(trim(line.substr(quote)), "\""));
    words.resize(5);
    const auto id = parse_number<std::int64_t>(words[0]);
    const auto value = [&](std::size_t k) { return parse_number(words[k]).value_or(-1); };
    const Label label{std::string(words[1]), colour_text(std::array{value(2), value(3), value(4)}, 255)};
    if (!id || label.colour.empty() || !table.emplace(*id, label).second) {
      return fail(Code::invalid,
                  "each label needs one line, ID NAME R G B or ID R G B ... \"NAME\", and not {}",
                  dump(line.substr(0, 80)));
    }
  }
  return table;
}

LabelTable parse_segments(std::string_view header) {
  std::map<std::string_view, std::map<std::string_view, std::string_view>> segments;
  for (const std::string_view line : split(header, "\r\n")) {
    const std::size_t field = line.find('_');
    const std::size_t value = line.find(":=");
    if (!line.starts_with("Segment") || value == std::string_view::npos || field > value) continue;
    segments[line.substr(0, field)][line.substr(field + 1, value - field - 1)] = line.substr(value + 2);
  }
  LabelTable table;
  for (auto& [number, fields] : segments) {
    const auto id = parse_number<std::int64_t>(fields["LabelValue"]);
    const Label label{std::string(fields["Name"]), colour_text(parse_numbers(fields["Color"]), 1)};
    if (id && !table.emplace(*id, label).second) table[*id] = {};
  }
  return table;
}

std::string segment_lines(const Volume& volume) {
  std::string text;
  for (std::size_t number = 0; const auto& [id, label] : volume.label_table) {
    if (id == 0) continue;  // It is Slicer's background.
    const auto add = [&, own = number++](std::string_view field, const auto& value) {
      text += fmt::format("Segment{}_{}:={}\n", own, field, value);
    };
    add("ID", fmt::format("Segment_{}", id));
    add("LabelValue", id);
    add("Layer", 0);
    add("Extent", fmt::format("0 {} 0 {} 0 {}", volume.dims[0] - 1, volume.dims[1] - 1, volume.dims[2] - 1));
    add("Name", label.name);
    if (const auto rgb = colour_values(label.colour))
      add("Color",
          fmt::format("{:.6g} {:.6g} {:.6g}", (*rgb)[0] / 255.0, (*rgb)[1] / 255.0, (*rgb)[2] / 255.0));
  }
  return text;
}

LabelTable parse_image_label(const Json& attribute) {
  LabelTable table;
  if (!attribute.is_object()) return table;
  for (const char* list : {"colors", "properties"}) {
    for (const Json entries = attribute.value(list, Json()); const Json& entry : entries) {
      if (!entry.contains("label-value") || !entry["label-value"].is_number_integer()) continue;
      Label& label = table[entry["label-value"]];
      if (const auto name = decode<std::string>(entry.value("name", Json()))) label.name = *name;
      if (const auto rgba = decode<std::vector<double>>(entry.value("rgba", Json())))
        label.colour = colour_text(*rgba, 255);
    }
  }
  return table;
}

Json image_label(const LabelTable& table) {
  Json attribute = Json::object();
  for (const auto& [id, label] : table) {
    if (const auto rgb = colour_values(label.colour))
      attribute["colors"].push_back({{"label-value", id}, {"rgba", {(*rgb)[0], (*rgb)[1], (*rgb)[2], 255}}});
    if (!label.name.empty()) attribute["properties"].push_back({{"label-value", id}, {"name", label.name}});
  }
  return attribute;
}

}  // namespace microtome::formats
