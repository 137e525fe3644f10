#include "formats/label_tables.h"

#include <boost/algorithm/string/replace.hpp>

#include "formats/text.h"

namespace microtome::formats {

LabelTable parse_segments(std::string_view lines, std::optional<std::uint32_t> layer) {
  std::map<std::string_view, std::map<std::string_view, std::string_view>> segments;
  for (const std::string_view line : split(lines, "\n")) {
    const std::size_t field = line.find('_');
    const std::size_t value = line.find(":=");
    if (value == std::string_view::npos || field > value) continue;
    segments[line.substr(0, field)][line.substr(field + 1, value - field - 1)] = line.substr(value + 2);
  }
  const auto layer_of = [](auto& fields) { return parse_number<std::uint32_t>(fields["Layer"]).value_or(0); };
  const bool layered = std::ranges::any_of(segments, [&](auto& each) { return layer_of(each.second) > 0; });
  LabelTable table;
  for (auto& [number, fields] : segments) {
    if (layered && layer && layer_of(fields) != layer) continue;
    const std::optional<LabelId> id = parse_label_id(fields["LabelValue"]);
    const Label label{boost::replace_all_copy(std::string(fields["Name"]), "\\\\", "\\"),
                      colour_text(parse_numbers(fields["Color"]), 1)};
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
    add("Name", boost::replace_all_copy(label.name, "\\", "\\\\"));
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
      const auto id =
          entry.contains("label-value") ? parse_label_id(dump(entry["label-value"])) : std::nullopt;
      if (!id) continue;
      Label& label = table[*id];
      // The standard names no key for a name, and its own example has "class".
      for (const char* key : {"class", "label", "name"})
        label.name = decode<std::string>(entry.value(key, Json())).value_or(label.name);
      if (const auto rgba = decode<std::vector<double>>(entry.value("rgba", Json())))
        label.colour = colour_text(*rgba, 255);
    }
  }
  return table;
}

Json image_label(const LabelTable& table) {
  Json attribute = Json::object();
  for (const auto& [id, label] : table) {
    const Json value = id < 0 ? Json(static_cast<std::int64_t>(id)) : Json(static_cast<std::uint64_t>(id));
    if (const auto rgb = colour_values(label.colour))
      attribute["colors"].push_back(
          {{"label-value", value}, {"rgba", {(*rgb)[0], (*rgb)[1], (*rgb)[2], 255}}});
    if (!label.name.empty())
      attribute["properties"].push_back({{"label-value", value}, {"name", label.name}});
  }
  return attribute;
}

LabelTable parse_segment_properties(const Json& info) {
  LabelTable table;
  const Json& listed = info.at("inline");
  for (const Json& property : listed.at("properties")) {
    if (property.at("type") != "label") continue;
    for (std::size_t i = 0; i < listed.at("ids").size(); ++i) {
      if (const auto id = parse_label_id(listed["ids"].at(i).get<std::string>()))
        table[*id].name = property.at("values").at(i);
    }
  }
  return table;
}

}  // namespace microtome::formats
