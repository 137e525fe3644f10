#include "audit/event.h"

#include <zstd.h>

#include <charconv>
#include <memory>

#include "base/checksum.h"
#include "base/printable.h"
#include "wire/audit.h"

namespace microtome::audit {
namespace {

constexpr std::array kTexts{&Event::kind,   &Event::user,  &Event::action,  &Event::scan,
                            &Event::detail, &Event::token, &Event::address, &Event::origin};
constexpr std::size_t kMaxTextBytes = 4 * kKiB;
constexpr std::size_t kEndBytes = 9;
constexpr std::size_t kMaxUnpackedBytes = 32 * kMiB;
constexpr std::size_t kMaxRemembered = 16384;

std::string end_of(std::string_view fields) { return fmt::format("{:08x}\n", crc32(bytes_of(fields))); }

bool has_right_end(std::string_view line) {
  return line.size() > kEndBytes && line.ends_with(end_of(line.substr(0, line.size() - kEndBytes)));
}

std::string key_of(Event event) {
  if (event.kind == kUse) event.unix_ms = 0;
  return event.line();
}

}  // namespace

std::string Event::line() const {
  std::string fields = fmt::format("{:013}\t", unix_ms);
  for (const auto text : kTexts) fields += printable((this->*text).substr(0, kMaxTextBytes)) + '\t';
  return fields + end_of(fields);
}

std::optional<Event> Event::parse(std::string_view line) {
  if (!has_right_end(line)) return std::nullopt;
  Event event;
  std::from_chars(line.begin(), line.end(), event.unix_ms);
  for (const auto text : kTexts) {
    line.remove_prefix(line.find('\t') + 1);
    event.*text = line.substr(0, line.find('\t'));
  }
  return event;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size()) + 1);
  text.remove_prefix(line.size());
  return line;
}

bool is_sound(std::string_view lines) {
  while (!lines.empty()) {
    if (!has_right_end(take_line(lines))) return false;
  }
  return true;
}

std::string pack(std::string_view lines) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string packed(ZSTD_compressBound(lines.size()), 0);
  const std::size_t bytes =
      ZSTD_compress2(context.get(), packed.data(), packed.size(), lines.data(), lines.size());
  MT_CHECK(ZSTD_isError(bytes) == 0);
  packed.resize(bytes);
  return packed;
}

Result<std::string> unpack(std::string_view packed) {
  const std::size_t bytes = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string lines(bytes <= kMaxUnpackedBytes ? bytes : 0, 0);
  if (lines.size() == bytes && ZSTD_decompress(lines.data(), bytes, packed.data(), packed.size()) == bytes)
    return lines;
  return fail(Code::damaged, "a part of the audit trail is damaged");
}

wire::Message message_with(Json fields, std::string_view data) {
  wire::Message message{std::move(fields)};
  message.data.append(bytes_of(data));
  return message;
}

bool Repeats::is_new(const Event& event) {
  if (unix_ms_.size() >= kMaxRemembered) unix_ms_.clear();
  const auto [known, fresh] = unix_ms_.try_emplace(key_of(event), event.unix_ms);
  if (!fresh && std::abs(event.unix_ms - known->second) < wire::AuditLog::kPause / 1ms) return false;
  known->second = event.unix_ms;
  return true;
}

}  // namespace microtome::audit
