#include "gateway/dicomweb/file_start.h"

#include <fmt/ranges.h>
#include <gdcmSwapper.h>
#include <gdcmWriter.h>

#include <sstream>

#include "base/bytes.h"

namespace microtome::gateway::dicomweb {
namespace {

gdcm::DataElement empty_element(const std::string& number, std::string_view vr) {
  return {gdcm::Tag(std::stoul(number, nullptr, 16)), 0, gdcm::VR::GetVRType(std::string(vr).c_str())};
}

std::string encoded(std::string_view vr, const std::vector<std::string>& values) {
  if (vr == "US") {
    Bytes words;
    for (const std::string& value : values) words.put(static_cast<std::uint16_t>(std::stoul(value)));
    return std::string(text_of(words.view()));
  }
  std::string text = fmt::format("{}", fmt::join(values, "\\"));
  if (text.size() % 2 != 0) text += vr == "UI" ? '\0' : ' ';
  return text;
}

}  // namespace

std::string file_start(const DataSet& image, Tag pixels, std::uint32_t pixel_bytes) {
  std::ostringstream out;
  gdcm::Writer writer;
  for (const auto& [number, attribute] : image.json().items()) {
    const std::string vr = attribute.at("vr");
    const std::string value = encoded(vr, image.values(number));
    gdcm::DataElement element = empty_element(number, vr);
    element.SetByteValue(value.data(), value.size());
    writer.GetFile().GetDataSet().Insert(element);
  }
  writer.GetFile().GetHeader().SetDataSetTransferSyntax(gdcm::TransferSyntax::ExplicitVRLittleEndian);
  writer.SetStream(out);
  MT_CHECK(writer.Write());

  const gdcm::DataElement last = empty_element(pixels.number, pixels.vr);
  last.GetTag().Write<gdcm::SwapperNoOp>(out);
  last.GetVR().Write(out);
  gdcm::VL(pixel_bytes).Write<gdcm::SwapperNoOp>(out);
  return std::move(out).str();
}

}  // namespace microtome::gateway::dicomweb
