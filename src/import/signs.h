// How a folder of slices is found again by its bytes after it has grown.
//
// A scan records one sign, which is the least digest among its slices. A search for every slice of each new
// folder would take too long, but only a few of them can have been the least of an earlier state.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace microtome::import {

// `slices` has a digest for each, in order. The first result is the folder's own sign. The others include
// that of every run which starts or ends as the folder does, and very likely that of any large part.
std::vector<std::uint64_t> signs_of(std::span<const std::uint64_t> slices);

// The two least among the slices that do not repeat, if there are any. A removal is remembered by both, so
// that the loss of one slice does not hide it.
std::vector<std::uint64_t> telling_signs_of(std::span<const std::uint64_t> slices);

}  // namespace microtome::import
