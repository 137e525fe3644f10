#include "control/names/search_index.h"

#include <gtest/gtest.h>

#include <random>

namespace microtome::control {
namespace {

using Entries = std::map<std::string, ScanEntry>;

template <std::size_t N>
std::string one_of(const std::array<const char*, N>& texts, std::mt19937_64& random) {
  return texts.at(random() % N);
}

ScanEntry any_entry(std::mt19937_64& random) {
  ScanEntry entry{
      {.name = one_of(std::array{"Knee-", "head-", "Übung-"}, random) + std::to_string(random() % 500)}};
  entry.replicated = random() % 100 != 0;
  if (random() % 10 == 0) {
    entry.commit.former_imports = {1 + (random() % 3), 0x100 + (random() % 3)};
    return entry;
  }
  Attributes attributes{{"series_uid", fmt::format("1.2.840.113619.{}", random())}};
  if (random() % 4 != 0) attributes["modality"] = one_of(std::array{"MR", "CT", "mr2"}, random);
  if (random() % 2 != 0)
    attributes["study_date"] = fmt::format("20{}-0{}-15", 10 + (random() % 9), 1 + (random() % 9));
  if (random() % 300 == 0) attributes["note"] = "Größe: KNEE";
  entry.commit.record = {{.name = entry.commit.name, .attributes = attributes}};
  return entry;
}

Search any_search(std::mt19937_64& random) {
  Search search{one_of(std::array{"", "", "", "head-", "Knee-3", "j"}, random),
                one_of(std::array{"", "", "", "Knee-31", "head-499", "zzz"}, random),
                random() % 3 == 0 ? 7U : 10'000U, one_of(std::array{"", "", "", "ÜB", "e-1", "9h"}, random)};
  constexpr std::array kConditions{"modality=mr",       "modality=",      "modality=M*",
                                   "absent=",           "absent=x",       "note=*",
                                   "*=*knee*",          "*=*GRÖSSE*",     "*=",
                                   "*=*840*",           "*=ct",           "study_date=2012..2014-03",
                                   "study_date=..2011", "series_uid=*77", "*=1.2.840.113619.12*"};
  for (std::size_t count = random() % 3; count > 0; --count)
    search.where.push_back(one_of(kConditions, random));
  if (random() % 10 == 0) search.former_import = random() % 2 == 0 ? kAnyImport : 1 + (random() % 4);
  return search;
}

std::vector<std::string> wanted(const Entries& entries, const Search& search, const Selection& selection) {
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries) {
    if (names.size() < search.limit && name.starts_with(search.prefix) && name > search.after &&
        (!entry.replicated || selection.takes(entry.commit)))
      names.push_back(name);
  }
  return names;
}

TEST(SearchIndex, FindsWhatReadingEveryEntryFindsAndASnapshotStaysAsItWas) {
  std::mt19937_64 random(8);
  SearchIndex index;
  Entries entries;
  std::size_t found = 0;
  for (int round = 0; round < 8; ++round) {
    const SearchIndex::Snapshot snapshot = index.snapshot();
    const Entries then = entries;
    for (int change = 0; change < 500; ++change) {
      const ScanEntry entry = any_entry(random);
      index.put(entries[entry.commit.name] = entry);
    }
    for (int question = 0; question < 60; ++question) {
      const Search search = any_search(random);
      const Selection selection = Selection::of(search).value();
      const std::vector<std::string> names = snapshot.find(search, selection);
      ASSERT_EQ(names, wanted(then, search, selection)) << dump(search);
      found += names.size();
    }
  }
  EXPECT_GT(found, 10'000);
}

TEST(SearchIndex, ThatIsMergedFromPagesInAnyOrderFindsAndChangesAsOneDoes) {
  std::mt19937_64 random(9);
  Entries entries;
  for (int count = 0; count < 2000; ++count) {
    const ScanEntry entry = any_entry(random);
    entries[entry.commit.name] = entry;
  }
  std::vector<SearchIndex> pages(1);
  std::erase_if(entries, [&](const auto& one) { return one.first < "Knee-2"; });  // These come only later.
  for (const auto& [name, entry] : entries) {
    if (random() % 200 == 0) pages.emplace_back();
    pages.back().put(entry);
  }
  std::ranges::shuffle(pages, random);
  SearchIndex index;
  for (SearchIndex& page : pages) index.merge(std::move(page));
  for (int question = 0; question < 200; ++question) {
    const Search search = any_search(random);
    const Selection selection = Selection::of(search).value();
    ASSERT_EQ(index.snapshot().find(search, selection), wanted(entries, search, selection)) << dump(search);
    for (int change = 0; change < 5; ++change) {
      const ScanEntry entry = any_entry(random);
      index.put(entries[entry.commit.name] = entry);
    }
  }
}

TEST(SearchIndex, OffersEveryNameWithADeletedVersionWhateverItsPresentAttributes) {
  SearchIndex index;
  index.put({{.name = "gone", .deleted = {Deleted{}}}, true});
  index.put({{.name = "here", .record = catalog::ScanRecord()}, true});
  const Search search{.limit = 9, .where = {"modality=ct"}, .deleted = true};
  EXPECT_EQ(index.snapshot().find(search, Selection::of(search).value()), std::vector<std::string>{"gone"});
}

}  // namespace
}  // namespace microtome::control
