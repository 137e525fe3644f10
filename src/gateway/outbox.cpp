#include "gateway/outbox.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include "gateway/description.h"

#include <cstring>

namespace microtome::gateway {
namespace {

// What starts a binary message: a length, and JSON padded so that what follows is aligned. The JSON is
// written as text, since building a Json took a ninth of what a resting viewer costs.
std::string head_of(const Wanted& wanted, std::string_view fields) {
  constexpr std::size_t kAlignment = 8;
  std::string head = fmt::format(R"(....{{"id":{},"pane":{},{}}})", wanted.id, wanted.pane, fields);
  head.append(-head.size() % kAlignment, ' ');
  const auto length = static_cast<std::uint32_t>(head.size() - sizeof(std::uint32_t));
  std::memcpy(head.data(), &length, sizeof length);
  head.shrink_to_fit();
  return head;
}

}  // namespace

std::string first_head(const Wanted& wanted, const Parcel& parcel, bool confirmed) {
  const Slice& slice = parcel.slice;
  fmt::memory_buffer fields;
  const fmt::appender out(fields);
  fmt::format_to(out,
                 R"("scan":{},"version":{},"level":{},"coarse":{},"width":{},"height":{},"voxel_type":"{}")",
                 dump(slice.scan->name), slice.scan->version, slice.level, slice.coarse, slice.width,
                 slice.height, type_name(slice.scan->volume.type));
  if (wanted.inside) {
    const auto cut = geometry::Cut::make(geometry::shape_of(*slice.scan), slice.request);
    MT_CHECK(cut.has_value());
    fmt::format_to(out, R"(,"inside":[{}])", fmt::join(cut->inside_columns(), ","));
  }
  if (slice.request.curve) fmt::format_to(out, R"(,"curved":true)");
  if (slice.cluster_busy) fmt::format_to(out, R"(,"busy":true)");
  if (slice.out_of_turn) fmt::format_to(out, R"(,"out_of_turn":true)");
  if (slice.coarsening > 1) fmt::format_to(out, R"(,"coarsening":{})", slice.coarsening);
  if (!confirmed) fmt::format_to(out, R"(,"unconfirmed":true)");
  if (!parcel.tiles) {
    fmt::format_to(out, R"(,"pixel_bytes":{})", slice.pixels.size());
    return head_of(wanted, {fields.data(), fields.size()});
  }
  std::size_t tile_bytes = 0;
  for (const ByteView part : parcel.tiles->parts) tile_bytes += part.size();
  fmt::format_to(out, R"(,"cut_bytes":{},"tile_bytes":{},"last":{})", parcel.tiles->cut.size(), tile_bytes,
                 parcel.tiles->parts.size() <= 1);
  return head_of(wanted, {fields.data(), fields.size()}) + parcel.tiles->cut;
}

void Outbox::add_slice(Wanted wanted, Parcel parcel, std::string head, std::size_t part_bytes) {
  std::vector<ByteView> parts = parcel.tiles ? parcel.tiles->parts : std::vector<ByteView>();
  for (ByteView rest = parcel.slice.pixels; !rest.empty(); rest = rest.subspan(parts.back().size()))
    parts.push_back(rest.first(std::min(part_bytes, rest.size())));
  if (parts.empty()) parts.emplace_back();
  items_.push_back({std::move(wanted), std::make_shared<const Parcel>(std::move(parcel)), std::move(head),
                    std::move(parts)});
}

std::optional<Wanted> Outbox::remove(Items::iterator item) {
  if (item == items_.end()) return std::nullopt;
  Wanted wanted = std::move(item->wanted);
  items_.erase(item);
  return wanted;
}

std::optional<Wanted> Outbox::cancel(std::uint64_t id) {
  return remove(std::ranges::find_if(
      items_, [&](const Item& item) { return item.wanted.id == id && !item.holds_the_line(); }));
}

void Outbox::cancel_all() {
  items_.remove_if([](const Item& item) { return !item.holds_the_line(); });
}

void Outbox::hurry(std::uint64_t id) {
  for (Item& item : items_) {
    if (item.wanted.id == id) item.wanted.urgency = Urgency::foreground;
  }
}

std::uint64_t Outbox::floor(const std::string& scan) const {
  const auto found = floors_.find(scan);
  return found == floors_.end() ? 0 : found->second;
}

std::optional<Wanted> Outbox::take_outdated() {
  return remove(std::ranges::find_if(items_, [&](const Item& item) { return is_outdated(item); }));
}

bool Outbox::is_outdated(const Item& item) const {
  return item.sent == 0 && item.parcel->slice.scan->version < floor(item.wanted.scan);
}

// Of a pane's slices only the oldest can be chosen, and it is as urgent as any that waits behind it.
Urgency Outbox::urgency_of(std::uint32_t pane) const {
  Urgency most = Urgency::bulk;
  for (const Item& item : items_) {
    if (item.wanted.pane == pane) most = std::min(most, item.wanted.urgency);
  }
  return most;
}

Outbox::Items::iterator Outbox::choose() {
  return std::ranges::min_element(items_, {}, [&](const Item& item) {
    return std::tuple(!item.holds_the_line(), urgency_of(item.wanted.pane), served_at_.at(item.wanted.pane));
  });
}

std::optional<Outbox::Message> Outbox::next() {
  const auto item = choose();
  if (!texts_.empty() && (item == items_.end() || !item->holds_the_line())) {
    Message text{std::move(texts_.front())};
    texts_.pop_front();
    return text;
  }
  if (item == items_.end() || is_outdated(*item)) return std::nullopt;
  const Wanted& wanted = item->wanted;
  if (sent_bytes_ >= allowed_bytes_ && !item->holds_the_line() &&
      urgency_of(wanted.pane) != Urgency::foreground)
    return std::nullopt;
  const auto& scan = item->parcel->slice.scan;
  const bool first = item->sent == 0;
  if (first && (!described_ || described_->name != scan->name || described_->version != scan->version ||
                described_->layout_epoch < scan->layout_epoch)) {
    described_ = scan;
    floors_[scan->name] = scan->version;
    return Message{dump({{"type", "scan"}, {"scan", description_of(*scan)}})};
  }
  Message message{.payload = item->parts[item->sent++], .parcel = item->parcel};
  std::string joined;  // Tiles that were reordered are a part each, and are copied into larger messages.
  while (wanted.focus && !first && item->sent < item->parts.size() &&
         joined.size() + message.payload.size() < item->parcel->tiles->part_bytes)
    joined += text_of(std::exchange(message.payload, item->parts[item->sent++]));
  const bool last = item->sent == item->parts.size();
  if (first) {
    message.head = std::move(item->head);
  } else if (item->parcel->tiles) {
    message.head = head_of(wanted, last ? R"("last":true)" : R"("last":false)") + joined;
  }
  sent_bytes_ += message.head.size() + message.payload.size();
  served_at_.at(wanted.pane) = ++turn_;
  if (last) message.ends = remove(item);
  return message;
}

}  // namespace microtome::gateway
