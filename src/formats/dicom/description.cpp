#include "formats/dicom/description.h"

#include <iconv.h>

#include "base/json.h"
#include "base/label_table.h"
#include "formats/dicom/lookup.h"
#include "formats/dicom/masking.h"

namespace microtome::formats::dicom {
namespace {

constexpr std::size_t kMaxTextBytes = 256;  // The standard allows 64 characters.

// By the number of the ISO registration, or the name, in Specific Character Set (PS3.3, C.12.1.1.2).
const char* encoding_of(const Lookup& file) {
  constexpr auto kEncodings =
      std::to_array<std::pair<std::string_view, const char*>>({{"192", "UTF-8"},
                                                               {"GB18030", "GB18030"},
                                                               {"GBK", "GBK"},
                                                               {"87", "ISO-2022-JP-3"},
                                                               {"149", "EUC-KR"},
                                                               {"58", "GB2312"},
                                                               {"13", "SHIFT_JIS"},
                                                               {"101", "ISO-8859-2"},
                                                               {"109", "ISO-8859-3"},
                                                               {"110", "ISO-8859-4"},
                                                               {"144", "ISO-8859-5"},
                                                               {"127", "ISO-8859-6"},
                                                               {"126", "ISO-8859-7"},
                                                               {"138", "ISO-8859-8"},
                                                               {"148", "ISO-8859-9"},
                                                               {"166", "TIS-620"},
                                                               {"203", "ISO-8859-15"},
                                                               {"100", "ISO-8859-1"}});
  for (const auto& [term, encoding] : kEncodings) {
    if (file.has_term(Tag::character_set, term)) return encoding;
  }
  return nullptr;
}

// Control bytes, and what cannot be converted, become question marks.
std::string to_utf8(std::string text, const char* encoding) {
  // Files that name no character set hold UTF-8 or Latin-1 all the same.
  if (encoding == nullptr) encoding = is_plain_text(text) ? "UTF-8" : "ISO-8859-1";
  // These announce Korean and Chinese, whose bytes then stand as they do in EUC.
  for (std::size_t at = 0; (at = text.find("\x1B$)", at)) != std::string::npos;) text.erase(at, 4);
  std::string out(4 * text.size(), '\0');
  char* from = text.data();
  char* to = out.data();
  std::size_t left = text.size();
  std::size_t room = out.size();
  iconv_t converter = ::iconv_open("UTF-8", encoding);
  if (std::bit_cast<std::intptr_t>(converter) == -1) converter = ::iconv_open("UTF-8", "ASCII");
  while (::iconv(converter, &from, &left, &to, &room) == SIZE_MAX && left > 0 && room > 0) {
    *to++ = '?';
    ++from, --left, --room;
  }
  ::iconv_close(converter);
  out.resize(out.size() - room);
  std::ranges::replace_if(out, [](unsigned char c) { return c < ' '; }, '?');
  return out;
}

// Anonymisers give every patient the same word, or zeros.
bool is_real_id(std::string_view id) {
  const auto placeholders = split(
      "anon anonymous anonymized anonymised anonymize deidentified de-identified removed redacted "
      "unknown none null na n/a no_id noid id patient patientid test");
  return !trim(id, "0xX?*#-_. ").empty() && std::ranges::count(placeholders, lower(id)) == 0;
}

// As 2024-03-01, so that dates sort. Old files write 2024.03.01.
std::string iso_date(std::string_view text) {
  std::string digits(text);
  std::erase_if(digits, [](char c) { return c == '.' || c == '-'; });
  if (digits.size() != 8 || !parse_number<std::uint32_t>(digits)) return {};
  return digits.insert(6, "-").insert(4, "-");
}

// From DICOM's scaled CIELab (PS3.3, C.10.7.1.1) to sRGB. Like DCMTK, it takes the white of sRGB for white.
std::string colour_of(const std::vector<double>& scaled) {
  if (scaled.size() != 3) return "";
  const auto cubed = [](double t) { return t > 6.0 / 29 ? t * t * t : 108.0 / 841 * (t - (4.0 / 29)); };
  const double light = ((scaled[0] / 655.35) + 16) / 116;
  const double x = 0.95047 * cubed(light + (((scaled[1] / 257) - 128) / 500));
  const double y = cubed(light);
  const double z = 1.08883 * cubed(light - (((scaled[2] / 257) - 128) / 200));
  std::array rgb{(3.2404542 * x) - (1.5371385 * y) - (0.4985314 * z),
                 (-0.9692660 * x) + (1.8760108 * y) + (0.0415560 * z),
                 (0.0556434 * x) - (0.2040259 * y) + (1.0572252 * z)};
  for (double& part : rgb)
    part = std::clamp(part > 0.0031308 ? (1.055 * std::pow(part, 1 / 2.4)) - 0.055 : 12.92 * part, 0.0, 1.0);
  return colour_text(rgb, 1);
}

}  // namespace

LabelTable segments_of(const Elements& elements) {
  LabelTable table;
  for (const Attributes& item : elements.list(Tag::segments)) {
    const Lookup segment(elements, item);
    const auto text = [&](Tag tag) {
      return to_utf8(std::string(segment.text(tag).substr(0, kMaxTextBytes)), encoding_of(segment));
    };
    const std::string patient(trim(text(Tag::patient_name), "^= "));
    if (const auto number = segment.number<std::uint16_t>(Tag::described_segment)) {
      table[*number] = {masked(text(Tag::segment_label), patient, text(Tag::patient_id)),
                        colour_of(segment.all_numbers(Tag::segment_colour))};
    }
  }
  return table;
}

microtome::Attributes attributes_of(const Elements& elements, bool keep_patient) {
  using enum Tag;
  const Lookup file(elements, elements.top);
  const char* encoding = encoding_of(file);
  const auto text = [&](Tag tag) {
    return to_utf8(std::string(file.text(tag).substr(0, kMaxTextBytes)), encoding);
  };
  const std::string name(trim(text(patient_name), "^= "));
  const std::string id = text(patient_id);
  const std::string issuer = text(patient_id_issuer);
  const std::string key = issuer.empty() ? id : issuer + '\\' + id;
  const auto free_text = [&](Tag tag) { return printable(masked(text(tag), name, id)); };
  const auto made_of = [&](Tag tag, std::string_view allowed) {
    const std::string_view value = file.text(tag);
    return std::string(value.size() <= 64 && trim(value, allowed).empty() ? value : "");
  };
  const auto uid = [&](Tag tag) { return made_of(tag, "0123456789."); };
  return {{"modality", made_of(modality, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_")},
          {"body_part", free_text(body_part)},
          {"study_date", iso_date(file.text(study_date))},
          {"series_date", iso_date(file.text(series_date))},
          {"study_description", free_text(study_description)},
          {"series_description", free_text(series_description)},
          {"series_number", made_of(series_number, "0123456789+-")},
          {"study_uid", uid(study_uid)},
          {"series_uid", uid(series_uid)},
          {"frame_of_reference_uid", uid(frame_of_reference_uid)},
          {"patient_name", keep_patient ? printable(name) : ""},
          {"patient_id", keep_patient ? printable(id) : ""},
          // The catalog turns this into a pseudonym. No value of either part holds a backslash.
          {"patient_key", is_real_id(id) ? printable(key) : ""}};
}

}  // namespace microtome::formats::dicom
