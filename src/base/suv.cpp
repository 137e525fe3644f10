#include "base/suv.h"

#include <algorithm>
#include <charconv>
#include <cmath>

namespace microtome {

bool is_suv_key(std::string_view key) { return std::ranges::count(kSuvKeys, key) > 0; }

Attributes without_suv(Attributes attributes) {
  std::erase_if(attributes, [](const auto& attribute) { return is_suv_key(attribute.first); });
  return attributes;
}

std::optional<double> suv_factor(const Attributes& attributes) {
  if (!attributes.contains(kSuvFactor)) return std::nullopt;
  const std::string& text = attributes.at(kSuvFactor);
  double factor = 0;
  const char* end = text.data() + text.size();
  const bool whole = std::from_chars(text.data(), end, factor).ptr == end;
  return whole && std::isfinite(factor) && factor > 0 ? std::optional(factor) : std::nullopt;
}

std::string describe_suv(const Attributes& attributes) {
  if (suv_factor(attributes)) return "real value x " + attributes.at(kSuvFactor);
  if (attributes.contains(kSuvFactor)) return "unknown: its suv_factor is not a positive number";
  if (!attributes.contains("modality") || attributes.at("modality") != "PT") return "";
  return "unknown: " + (attributes.contains(kSuvMissing)
                            ? attributes.at(kSuvMissing)
                            : "it was stored without weight, dose and time; ingest its DICOM files again");
}

}  // namespace microtome
