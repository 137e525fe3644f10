#include "import/naming.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/json.h"
#include "formats/identify.h"
#include "formats/input.h"

namespace microtome::import {
namespace {

constexpr std::size_t kMaxBytes = 180;

template <class Field>
std::string expand(std::string_view text, const Field& field) {
  std::string out;
  for (std::size_t open = 0; (open = text.find('{')) != std::string_view::npos;) {
    const std::size_t close = text.find('}', open);
    if (close == std::string_view::npos) break;
    out.append(text.substr(0, open)).append(field(std::string(text.substr(open + 1, close - open - 1))));
    text.remove_prefix(close + 1);
  }
  return out.append(text);
}

// Digits after a dot are no extension, but part of a number or a UID.
Path without_extension(Path path) {
  if (formats::has_extension(path, ".gz")) path.replace_extension();
  if (path.extension().native().find_first_not_of(".0123456789") != std::string::npos)
    path.replace_extension();
  return formats::has_extension(path, ".ome") ? path.replace_extension() : path;
}

}  // namespace

std::string start_of_names(const Attributes& tags, std::string_view token_prefix) {
  const auto ended = [](std::string word) {
    return word.empty() || std::string_view("-_.: ").contains(word.back()) ? word : word + '-';
  };
  const std::string project = tags.contains("project") ? ended(tags.at("project")) : "";
  if (project.empty() && token_prefix.empty()) return "import-";
  return project.starts_with(token_prefix) ? project : ended(std::string(token_prefix)) + project;
}

Attributes name_fields(Attributes attributes, const Path& within, std::string id, const Dims& dims) {
  attributes.erase("patient_key");  // Anyone who guesses the patient's id could check it against this.
  attributes["size"] = fmt::format("{}", fmt::join(dims, "x"));
  attributes["path"] = without_extension(within);
  attributes["file"] = without_extension(within).filename();
  attributes["folder"] = within.parent_path().filename();
  attributes["id"] = std::move(id);
  return attributes;
}

std::string fill_template(std::string_view text, const Attributes& fields) {
  std::string name = expand(text, [&](const std::string& key) {
    const auto found = fields.find(key);
    return found == fields.end() || found->second.empty() ? "unknown" : found->second;
  });
  std::ranges::replace_if(name, [](char c) { return c == '/' || c == '\\'; }, '_');
  name = Json::parse(dump(printable(name))).get<std::string>();  // Now it is UTF-8.
  std::size_t end = std::min(name.size(), kMaxBytes);
  while ((name[end] & 0xC0) == 0x80) --end;
  return name.substr(0, end);
}

Result<> check_template(std::string_view text, const Attributes& tags, bool keep_patient) {
  Attributes fields;
  for (const std::string& key : formats::attribute_keys()) fields[key];
  if (!keep_patient) fields = without_patient(fields);
  fields.merge(Attributes(tags));
  fields = name_fields(fields, {}, {}, {});
  Result<> known;
  const std::string name = expand(text, [&](const std::string& key) {
    if (!fields.contains(key)) {
      known = fail(Code::invalid, "--name has no field {}; use {}, or the patient's with --keep-patient",
                   dump(key), fmt::join(std::views::keys(fields), ", "));
    }
    return "x";
  });
  MT_TRY(known);
  if (name.contains('{') || name.contains('}')) return fail(Code::invalid, "--name has an unmatched brace");
  return check_scan_name(name);
}

}  // namespace microtome::import
