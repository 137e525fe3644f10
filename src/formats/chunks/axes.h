// Which of an array's axes are space, time and channels.
#pragma once

#include "formats/chunks/view.h"

namespace microtome::formats::chunks {

// One letter for each axis: x, y, z, t or c, or ? for any other. `axes` has names, or objects with a name and
// a type. If it is empty, they are taken to end in z, y and x. It may throw Json::exception.
Result<std::string> axis_letters(const Path& folder, const Json& axes, const Array& array, Volume& volume);

class Axes {
 public:
  // Applies --depth.
  Axes(const Opening& opening, std::string letters, Shape shape);

  [[nodiscard]] std::optional<std::size_t> find(char letter) const;
  [[nodiscard]] std::int64_t size(char letter) const;
  // --depth has exchanged two axes, so the file's geometry does not apply.
  [[nodiscard]] bool moved() const { return moved_; }

  // Sets the view's three axes of space, and the volume's size.
  Result<> set_space(const Path& folder, View& view, Volume& volume) const;
  // Reads the time points that the options take, and likewise the channels unless the view has colours. The
  // last two arguments are as in `check_chunks`.
  [[nodiscard]] Result<Reader> read(const Opening& opening, View view, Reader described,
                                    std::vector<Result<Array>> coarser, bool written_whole = false) const;

 private:
  std::string letters_;
  Shape shape_;
  bool moved_;
};

}  // namespace microtome::formats::chunks
