#include "gateway/dicomweb/file_start.h"

#include <fmt/ranges.h>

#include "base/bytes.h"

namespace microtome::gateway::dicomweb {
namespace {

constexpr std::size_t kPreambleBytes = 128;

// PS3.5, 7.1.2.
void put_head(Bytes& out, const std::string& number, std::string_view vr, std::size_t length) {
  const auto tag = static_cast<std::uint32_t>(std::stoul(number, nullptr, 16));
  out.put(std::rotl(tag, 16));
  out.append(bytes_of(vr));
  if (!vr.starts_with('O')) return out.put(static_cast<std::uint16_t>(length));
  out.put(std::uint16_t{0});
  out.put(static_cast<std::uint32_t>(length));
}

void put_all(Bytes& out, const DataSet& attributes) {
  for (const auto& [number, attribute] : attributes.json().items()) {
    const std::string vr = attribute.at("vr");
    const std::vector<std::string> values = attributes.values(number);
    if (vr == "US") {
      put_head(out, number, vr, values.size() * sizeof(std::uint16_t));
      for (const std::string& value : values) out.put(static_cast<std::uint16_t>(std::stoul(value)));
      continue;
    }
    std::string text = fmt::format("{}", fmt::join(values, "\\"));
    if (text.size() % 2 != 0) text += vr == "UI" ? '\0' : ' ';
    put_head(out, number, vr, text.size());
    out.append(bytes_of(text));
  }
}

Bytes file_meta(const DataSet& image) {
  static const std::string kImplementation = uid_for("Microtome");
  Bytes out;
  put_head(out, "00020001", "OB", 2);
  out.put(std::uint16_t{0x0100});  // The version.
  DataSet meta;
  meta.put_texts({"00020002", "UI"}, image.values(kSopClassUid.number));
  meta.put_texts({"00020003", "UI"}, image.values(kSopInstanceUid.number));
  meta.put({"00020010", "UI"}, kExplicitLittleEndian);
  meta.put({"00020012", "UI"}, kImplementation);
  put_all(out, meta);
  return out;
}

}  // namespace

std::string file_start(const DataSet& image, Tag pixels, std::uint32_t pixel_bytes) {
  const Bytes meta = file_meta(image);
  Bytes out;
  put_head(out, "00020000", "UL", sizeof(std::uint32_t));
  out.put(static_cast<std::uint32_t>(meta.size()));
  out.append(meta.view());
  put_all(out, image);
  put_head(out, pixels.number, pixels.vr, pixel_bytes);
  return std::string(kPreambleBytes, '\0').append("DICM").append(text_of(out.view()));
}

}  // namespace microtome::gateway::dicomweb
