#include "formats/chunks/axes.h"

#include "formats/chunks/absent.h"
#include "formats/frames.h"
#include "formats/text.h"

namespace microtome::formats::chunks {

Result<std::string> axis_letters(const Path& folder, const Json& axes, const Array& array, Volume& volume) {
  std::string letters;
  for (const Json& axis : axes) {
    const std::string name =
        lower(axis.is_string() ? axis.get<std::string>() : axis.at("name").get<std::string>());
    const Json type = axis.is_object() ? axis.value("type", Json()) : Json();
    if ((name == "x" || name == "y" || name == "z") && (type == "time" || type == "channel"))
      return refuse(folder, "its axis {} is said not to be one of space", name);
    letters += name == "x" || name == "y" || name == "z"               ? name[0]
               : type == "time" || name == "t" || name == "time"       ? 't'
               : type == "channel" || name == "c" || name == "channel" ? 'c'
               : type == "space"                                       ? 's'
                                                                       : '?';
  }
  // Space axes may have any names, and then the last is x.
  if (letters.contains('s'))
    volume.doubts.emplace_back("the space axes have other names, and were taken as z, y and x");
  for (const char letter : {'x', 'y', 'z'}) {
    if (!letters.contains(letter) && letters.contains('s')) letters[letters.rfind('s')] = letter;
  }
  std::ranges::replace(letters, 's', '?');
  if (axes.empty() && array.shape.size() > 3 && array.shape.back() <= 4) {
    return refuse(folder,
                  "does not say which of its {} axes are space: name them in the attribute _ARRAY_DIMENSIONS",
                  array.shape.size());
  }
  if (axes.empty() && array.shape.size() >= 2 && array.shape.size() <= 5) {
    letters = std::string("tczyx").substr(5 - array.shape.size());
    volume.doubts.push_back(fmt::format("the axes have no names, and were taken as {}", letters));
  }
  if (letters.size() != array.shape.size()) {
    return refuse(folder, "names {} axes, but its array has {}", letters.size(), array.shape.size());
  }
  for (std::size_t i = 0; i < letters.size(); ++i) {
    if (letters[i] == '?' ? array.shape[i] > 1 : letters.find(letters[i]) != i) {
      return refuse(folder, "axis {} is not one of x, y, z, time and channel, or repeats one", i + 1);
    }
  }
  if (!letters.contains('x') || !letters.contains('y')) return refuse(folder, "has no axes named x and y");
  return letters;
}

Axes::Axes(const Opening& opening, std::string letters, Shape shape)
    : letters_(std::move(letters)),
      shape_(std::move(shape)),
      moved_(moves_depth(opening, size('t'), size('c'))) {
  if (!moved_) return;
  const char depth = opening.options.depth == DepthAxis::time ? 't' : 'c';
  for (char& letter : letters_) letter = letter == depth ? 'z' : letter == 'z' ? depth : letter;
}

std::optional<std::size_t> Axes::find(char letter) const {
  return letters_.contains(letter) ? std::optional(letters_.find(letter)) : std::nullopt;
}

std::int64_t Axes::size(char letter) const {
  const std::optional<std::size_t> axis = find(letter);
  return axis ? static_cast<std::int64_t>(shape_[*axis]) : 1;
}

Result<> Axes::set_space(const Path& folder, View& view, Volume& volume) const {
  view.axes = {find('x'), find('y'), find('z')};
  volume.dims = MT_TRY(check_dims(folder, size('x'), size('y'), size('z')));
  return {};
}

Result<Reader> Axes::read(const Opening& opening, View view, Reader described,
                          std::vector<Result<Array>> coarser, bool written_whole) const {
  return open_frames(
      opening,
      [*this, view = std::move(view), described = std::move(described), coarser = std::move(coarser),
       written_whole](const Opening& picked) -> Result<Reader> {
        Reader reader = described;
        View frame = view;
        const FrameIndex first =
            MT_TRY(choose(picked, size('t'), view.axes[3] ? 1 : size('c'), reader.volume));
        for (const char letter : letters_)
          frame.corner.push_back(letter == 't' ? first.time : letter == 'c' ? first.channel : 0);
        MT_TRY(check_chunks(picked, frame, coarser, written_whole, reader.volume));
        MT_TRY(read_view(picked, std::move(frame), reader));
        return reader;
      });
}

}  // namespace microtome::formats::chunks
