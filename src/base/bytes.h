// Byte buffers, and little-endian fields in them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

namespace microtome {

static_assert(std::endian::native == std::endian::little);

using ByteView = std::span<const std::byte>;

inline ByteView bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// A growable buffer that does not zero new bytes. Move-only, so that no copy is accidental.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::size_t size) { resize(size); }
  explicit Bytes(ByteView bytes) { append(bytes); }
  Bytes(Bytes&& other) noexcept { *this = std::move(other); }
  Bytes& operator=(Bytes&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  [[nodiscard]] std::byte* data() { return data_.get(); }
  [[nodiscard]] const std::byte* data() const { return data_.get(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::span<std::byte> span() { return {data(), size_}; }
  [[nodiscard]] ByteView view() const { return {data(), size_}; }

  // Room for `count` bytes after the end. Write there, then `resize` to keep what was written.
  std::byte* spare(std::size_t count) {
    if (size_ + count > capacity_) {
      capacity_ = std::max(size_ + count, capacity_ * 2);
      auto larger = std::make_unique_for_overwrite<std::byte[]>(capacity_);
      std::copy_n(data(), size_, larger.get());
      data_ = std::move(larger);
    }
    return data() + size_;
  }
  void resize(std::size_t size) {
    if (size > size_) spare(size - size_);
    size_ = size;
  }
  void clear() { size_ = 0; }
  void append(ByteView bytes) {
    // In libstdc++ 12, std::ranges::copy from constant bytes is a loop, not a memmove.
    std::copy_n(bytes.data(), bytes.size(), spare(bytes.size()));
    size_ += bytes.size();
  }
  template <class T>
    requires std::is_trivially_copyable_v<T>
  void put(const T& value) {
    append(std::as_bytes(std::span(&value, 1)));
  }
  // Overwrites a field that `put` added at `offset`.
  template <class T>
  void patch(std::size_t offset, const T& value) {
    std::memcpy(data() + offset, &value, sizeof value);
  }

 private:
  std::unique_ptr<std::byte[]> data_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

// Reads untrusted bytes. Reading past the end gives zeros and makes `ok` false for good.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : rest_(bytes) {}

  ByteView take(std::size_t count) {
    if (count > rest_.size()) {
      ok_ = false;
      return rest_ = {};
    }
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }
  template <class T>
    requires std::is_trivially_copyable_v<T>
  T get() {
    T value{};
    if (const ByteView bytes = take(sizeof value); ok_) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }
  [[nodiscard]] ByteView rest() const { return rest_; }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool done() const { return rest_.empty(); }

 private:
  ByteView rest_;
  bool ok_ = true;
};

}  // namespace microtome
