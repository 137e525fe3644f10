#include "control/names/search_index.h"

#include <algorithm>
#include <bitset>

namespace microtome::control {
namespace {

constexpr std::size_t kMaxRows = 255;  // So that a byte can number a column's values.
using Rows = std::bitset<kMaxRows>;

// A text for each row of a block. Most are often equal, or empty.
class Column {
 public:
  explicit Column(std::size_t rows = 0) : numbers_(rows) {}

  void insert_row(std::size_t row) {
    numbers_.insert(numbers_.begin() + static_cast<std::ptrdiff_t>(row), 0);
  }

  void set(std::size_t row, std::string_view text) {
    if (get(row) == text) return;
    if (const std::uint8_t old = std::exchange(numbers_[row], 0);
        old != 0 && std::ranges::count(numbers_, old) == 0)
      forget(old);
    // Names and UIDs differ at their ends, and comparing one byte there spares most full comparisons.
    const auto matches = [&](std::string_view known) {
      return known.size() == text.size() && (text.empty() || known.back() == text.back()) && known == text;
    };
    std::size_t number = 0;
    while (number < ends_.size() && !matches(value(number))) ++number;
    numbers_[row] = number < ends_.size() ? number : add(text);
  }

  [[nodiscard]] std::string_view get(std::size_t row) const { return value(numbers_[row]); }
  [[nodiscard]] bool blank() const { return texts_.empty(); }
  // False if no row's text contains `part`.
  [[nodiscard]] bool may_contain(std::string_view part) const {
    return ::memmem(texts_.data(), texts_.size(), part.data(), part.size()) != nullptr;
  }

  template <class Test>
  [[nodiscard]] Rows rows_where(Test test) const {
    std::bitset<kMaxRows + 1> passed;
    for (std::size_t number = 0; number < ends_.size(); ++number) {
      if (test(value(number))) passed.set(number);
    }
    Rows rows;
    if (passed.none()) return rows;
    for (std::size_t row = 0; row < numbers_.size(); ++row) rows[row] = passed[numbers_[row]];
    return rows;
  }

  [[nodiscard]] Column part(std::size_t first, std::size_t end) const {
    Column part(end - first);
    std::array<std::uint8_t, kMaxRows + 1> renumbered{};
    for (std::size_t row = first; row < end; ++row) {
      const std::uint8_t old = numbers_[row];
      if (old != 0 && renumbered.at(old) == 0) renumbered.at(old) = part.add(value(old));
      part.numbers_[row - first] = renumbered.at(old);
    }
    part.texts_.shrink_to_fit();
    part.ends_.shrink_to_fit();
    return part;
  }

 private:
  [[nodiscard]] std::string_view value(std::size_t number) const {
    const std::uint32_t start = number == 0 ? 0 : ends_[number - 1];
    return std::string_view(texts_).substr(start, ends_[number] - start);
  }

  std::uint8_t add(std::string_view text) {
    MT_CHECK(ends_.size() <= kMaxRows);
    ends_.push_back(texts_.append(text).size());
    return ends_.size() - 1;
  }

  void forget(std::uint8_t number) {
    const std::size_t bytes = value(number).size();
    texts_.erase(ends_[number - 1], bytes);
    ends_.erase(ends_.begin() + number);
    for (std::uint32_t& end : std::span(ends_).subspan(number)) end -= bytes;
    for (std::uint8_t& other : numbers_) other -= other > number ? 1 : 0;
  }

  std::string texts_;                   // The distinct values, one after another.
  std::vector<std::uint32_t> ends_{0};  // Of each in `texts_`. Value 0 is the empty one.
  std::vector<std::uint8_t> numbers_;   // Of each row's value.
};

struct State {
  bool current = false;  // The name has a current version.
  bool deleted = false;  // It has versions that can be brought back.
  bool unsettled =
      false;  // Its last change may yet be withdrawn or carried further, so any search may want it.
};

std::string hash_text(std::uint64_t hash) { return fmt::format("{:016x} ", hash); }

}  // namespace

// Its rows are in the order of their names.
class SearchIndex::Block {
 public:
  [[nodiscard]] std::size_t size() const { return states_.size(); }
  [[nodiscard]] std::string_view name(std::size_t row) const { return names_.get(row); }

  void put(const ScanEntry& entry) {
    const CommitRecord& commit = entry.commit;
    std::size_t row = size();
    while (row > 0 && name(row - 1) >= commit.name) --row;
    if (row == size() || name(row) != commit.name) insert_row(row, commit.name);
    states_[row] = {commit.record.has_value(), !commit.deleted.empty(),
                    !entry.replicated || commit.renaming()};
    std::string imports;
    for (const std::uint64_t hash : commit.former_imports) imports += hash_text(hash);
    former_imports_.set(row, imports);
    set_attributes(row, commit.record ? commit.record->info.attributes : Attributes());
  }

  [[nodiscard]] Block part(std::size_t first, std::size_t end) const {
    Block part;
    const auto states = std::span(states_).subspan(first, end - first);
    part.states_.assign(states.begin(), states.end());
    for (const auto column : kOwnColumns) part.*column = (this->*column).part(first, end);
    for (const auto& [key, column] : attributes_) {
      if (Column kept = column.part(first, end); !kept.blank())
        part.attributes_.emplace(key, std::move(kept));
    }
    return part;
  }

  [[nodiscard]] Rows candidates(const Search& search, const Filter& filter) const {
    const Rows unsettled = rows_in(&State::unsettled);
    if (search.former_import == kAnyImport)
      return unsettled | former_imports_.rows_where([](std::string_view hashes) { return !hashes.empty(); });
    if (search.former_import != 0)
      return unsettled | containing(former_imports_, hash_text(search.former_import));
    Rows rows = rows_in(search.deleted ? &State::deleted : &State::current);
    if (rows.any() && !filter.name_part().empty()) rows &= containing(folded_names_, filter.name_part());
    // The attributes of deleted versions are not kept here.
    for (const Filter::Condition& condition : filter.conditions()) {
      if (rows.any() && !search.deleted) rows &= meeting(condition);
    }
    return unsettled | rows;
  }

 private:
  void insert_row(std::size_t row, const std::string& name) {
    states_.emplace(states_.begin() + static_cast<std::ptrdiff_t>(row));
    for (const auto column : kOwnColumns) (this->*column).insert_row(row);
    for (auto& [key, column] : attributes_) column.insert_row(row);
    names_.set(row, name);
    folded_names_.set(row, Filter::fold(name));
  }

  void set_attributes(std::size_t row, const Attributes& attributes) {
    for (auto& [key, column] : attributes_) {
      if (!attributes.contains(key)) column.set(row, "");
    }
    for (const auto& [key, value] : attributes)
      attributes_.try_emplace(key, size()).first->second.set(row, Filter::fold(value));
    std::erase_if(attributes_, [](const auto& column) { return column.second.blank(); });
  }

  [[nodiscard]] Rows rows_in(bool State::* state) const {
    Rows rows;
    for (std::size_t row = 0; row < size(); ++row) rows[row] = states_[row].*state;
    return rows;
  }

  static Rows containing(const Column& column, std::string_view part) {
    if (!column.may_contain(part)) return {};
    return column.rows_where([&](std::string_view text) { return text.contains(part); });
  }

  [[nodiscard]] Rows meeting(const Filter::Condition& condition) const {
    const auto fits = [&](std::string_view value) { return condition.fits(value); };
    if (!condition.key.empty()) {
      const auto column = attributes_.find(condition.key);
      if (column == attributes_.end()) return fits("") ? Rows().set() : Rows();
      return column->second.may_contain(condition.literal) ? column->second.rows_where(fits) : Rows();
    }
    Rows rows;
    if (folded_names_.may_contain(condition.literal)) rows = folded_names_.rows_where(fits);
    for (const auto& [key, column] : attributes_) {
      if (condition.looks_at(key) && column.may_contain(condition.literal))
        rows |= column.rows_where([&](std::string_view value) { return !value.empty() && fits(value); });
    }
    return rows;
  }

  std::vector<State> states_;
  Column names_;
  Column folded_names_;
  Column former_imports_;
  std::map<std::string, Column> attributes_;  // Of the current versions, with folded values.

  static constexpr std::array kOwnColumns{&Block::names_, &Block::folded_names_, &Block::former_imports_};
};

void SearchIndex::put(const ScanEntry& entry) {
  const std::string& name = entry.commit.name;
  if (slots_.empty()) slots_[name] = {std::make_shared<Block>()};
  if (name < slots_.begin()->first) {
    auto first = slots_.extract(slots_.begin());
    first.key() = name;
    slots_.insert(std::move(first));
  }
  Slot& slot = std::prev(slots_.upper_bound(name))->second;
  if (slot.shared) slot = {std::make_shared<Block>(*slot.block)};
  slot.block->put(entry);
  if (slot.block->size() < kMaxRows) return;
  const auto upper = std::make_shared<Block>(slot.block->part(kMaxRows / 2, kMaxRows));
  slots_[std::string(upper->name(0))] = {upper};
  *slot.block = slot.block->part(0, kMaxRows / 2);
}

void SearchIndex::merge(SearchIndex other) {
  slots_.merge(other.slots_);
  MT_CHECK(other.slots_.empty());
}

SearchIndex::Snapshot SearchIndex::snapshot() {
  std::vector<std::shared_ptr<const Block>> blocks;
  blocks.reserve(slots_.size());
  for (auto& [lowest, slot] : slots_) {
    slot.shared = true;
    blocks.push_back(slot.block);
  }
  return Snapshot(std::move(blocks));
}

std::vector<std::string> SearchIndex::Snapshot::find(const Search& search, const Selection& selection) const {
  const std::string lowest = std::max(search.prefix, search.after + '\0');
  const auto beyond = [&](std::string_view name) {
    return name >= lowest && !name.starts_with(search.prefix);
  };
  const auto before = [&](const auto& block) { return block->name(block->size() - 1) < lowest; };
  std::vector<std::string> names;
  for (auto next = std::ranges::partition_point(blocks_, before); next != blocks_.end(); ++next) {
    const Block& block = **next;
    if (beyond(block.name(0))) break;
    const Rows rows = block.candidates(search, selection.filter());
    for (std::size_t row = 0; rows.any() && row < block.size(); ++row) {
      if (!rows[row] || block.name(row) < lowest) continue;
      if (beyond(block.name(row))) return names;
      names.emplace_back(block.name(row));
      if (names.size() >= search.limit) return names;
    }
  }
  return names;
}

}  // namespace microtome::control
