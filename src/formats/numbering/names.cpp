#include "formats/numbering/names.h"

#include <map>

#include "formats/reader.h"
#include "formats/text.h"

namespace microtome::formats::numbering {
namespace {

// By kind of file and lower-case text. A folder often has its slices twice, as PNG and as JPEG.
using Key = std::pair<std::string, std::string>;
using Groups = std::map<Key, Group>;

void move_group(Groups& groups, const Key& from, const Key& to) {
  std::ranges::move(groups.extract(from).mapped(), std::back_inserter(groups[to]));
}

void join_signs(Groups& groups, const Key& key, std::size_t witnesses) {
  const auto& [kind, text] = key;
  const auto count = [&](const Key& other) { return groups.contains(other) ? groups[other].size() : 0; };
  for (std::size_t at = text.find("-/"); at != std::string::npos; at = text.find("-/", at + 1)) {
    const Key bare{kind, std::string(text).erase(at, 1)};
    const Key plus{kind, std::string(text).replace(at, 1, "+")};
    if (count(bare) + count(plus) < witnesses) continue;
    const std::size_t field = std::ranges::count(text.substr(0, at), '/');
    for (Name& name : groups[key]) name.numbers[field].insert(0, "-");
    for (const Key& with_sign : {key, plus}) {
      for (Name& name : groups[with_sign]) name.text.erase(at, 1);
      move_group(groups, with_sign, bare);
    }
    return;
  }
}

// File managers leave the first file as it is, and add a count from 1 or 2, without zeros, to the others.
void join_unnumbered(Groups& groups, const Key& key) {
  const Key bare{key.first, without_last_number(key.second)};
  if (bare == key || !groups.contains(bare) || groups[bare].size() > 1) return;
  const Name& lowest = *std::ranges::min_element(
      groups[key], {}, [](const Name& name) { return parse_number(name.numbers.back()); });
  Name& first = groups[bare][0];
  std::string_view count = lowest.numbers.back();
  if (key.second.ends_with("@/") && parse_number(count) == 1) count = "1";
  if ((count != "1" && count != "2") ||
      !std::ranges::equal(first.numbers, std::span(lowest.numbers).first(first.numbers.size())))
    return;
  first.numbers.emplace_back(count == "1" ? "0" : "1");
  first.text = lowest.text;
  first.unnumbered = true;
  move_group(groups, bare, key);
}

// Beside img1.009 and img1.010, img1 is the name of them all, and not one of them.
void part_from_stem(Groups& groups, const Key& key) {
  Group& names = groups[key];
  if (names[0].numbers.empty()) return;
  const auto last = [](const Name& name) { return std::string_view(name.numbers.back()); };
  const auto stem = std::ranges::min_element(names, {}, last);
  const std::string whole = stem->numbers.back() + '.';
  const auto extends = [&](const Name& name) { return last(name).starts_with(whole); };
  const auto is_round = [&](const Name& name) { return extends(name) && last(name).ends_with('0'); };
  if (std::ranges::count_if(names, extends) + 1 != std::ssize(names) || std::ranges::none_of(names, is_round))
    return;
  groups[{key.first, key.second + "//"}].push_back(std::move(*stem));  // No name has this text.
  names.erase(stem);
}

// `visit` may add and remove groups.
template <class Visit>
void for_each_key(const Groups& groups, const Visit& visit) {
  std::vector<Key> keys;
  for (const auto& [key, names] : groups) keys.push_back(key);
  for (const Key& key : keys) {
    if (groups.contains(key)) visit(key);
  }
}

}  // namespace

Name parse_name(const Path& file) {
  std::string stem = file.stem().native();
  for (const std::string_view dash : {"\u2212", "\u2013"}) {
    for (std::size_t at = 0; (at = stem.find(dash)) != std::string::npos;) stem.replace(at, dash.size(), "-");
  }
  Name name{file};
  for (std::string_view rest = stem; !rest.empty();) {
    std::string_view piece = rest.substr(0, 1);
    if (rest[0] >= '0' && rest[0] <= '9') {
      piece = trim(rest.substr(0, rest.find_first_not_of(".0123456789")), ".");
      if (std::ranges::count(piece, '.') != 1 || name.text.ends_with("/."))
        piece = piece.substr(0, piece.find('.'));
      name.numbers.emplace_back(piece);
      name.text += '/';
    } else {
      name.text += piece;
    }
    rest.remove_prefix(piece.size());
  }
  return name;
}

std::vector<Group> group_names(const std::vector<Path>& files, std::size_t witnesses) {
  Groups groups;
  for (const Path& file : files) {
    Name name = parse_name(file);
    std::string kind = named_as_picture(file) ? lower(file.extension().native()) : "";
    Group& group = groups[{kind == ".jpeg" ? ".jpg" : std::move(kind), lower(name.text)}];
    group.push_back(std::move(name));
  }
  for_each_key(groups, [&](const Key& key) { join_signs(groups, key, witnesses); });
  for_each_key(groups, [&](const Key& key) { join_unnumbered(groups, key); });
  for_each_key(groups, [&](const Key& key) { part_from_stem(groups, key); });
  std::vector<Group> list;
  for (auto& [key, names] : groups) list.push_back(std::move(names));
  return list;
}

std::string_view without_last_number(std::string_view text) {
  const std::size_t last = text.rfind('/');
  if (last == std::string_view::npos || !trim(text.substr(last + 1), ")").empty()) return text;
  text = text.substr(0, last);
  if (lower(text).ends_with("_x"))
    text.remove_suffix(2);  // Cameras go on from a.tif to a_X2.tif or a@0001.tif.
  return text.substr(0, text.find_last_not_of(" _-(@") + 1);
}

std::vector<Path> paths_of(const Group& names) {
  std::vector<Path> paths;
  paths.reserve(names.size());
  for (const Name& name : names) paths.push_back(name.path);
  return paths;
}

}  // namespace microtome::formats::numbering
