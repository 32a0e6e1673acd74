#include "stored_run/series_table.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "base/history_gap.h"
#include "base/step_mark.h"
#include "platform/linux_process.h"

namespace nudge {
namespace {

/// Elements of the results of one round.
struct SeriesColumns {
  std::string name;
  std::uint64_t round = 0;
  std::uint64_t first_element = 0;
  std::size_t element_count = 1;
};

/// Keeps the columns NAME[0], NAME[1] and so on of a reduction with several elements apart from all others.
class SeriesNames {
 public:
  /// Returns false if `columns` would be confused with earlier ones.
  bool try_reserve_name(const SeriesColumns& columns) {
    const std::string& name = columns.name;
    const std::size_t bracket_offset = name.ends_with(']') ? name.rfind('[') : std::string::npos;
    const bool is_indexed = bracket_offset != std::string::npos;
    const bool is_confused = columns.element_count > 1
                                 ? indexed_stems_.contains(name)
                                 : is_indexed && vector_names_.contains(name.substr(0, bracket_offset));
    if (is_confused || !names_.insert(name).second) return false;
    if (columns.element_count > 1) {
      vector_names_.insert(name);
    } else if (is_indexed) {
      indexed_stems_.insert(name.substr(0, bracket_offset));
    }
    return true;
  }

 private:
  std::set<std::string> names_{"step"};
  std::set<std::string> vector_names_;
  std::set<std::string> indexed_stems_;  ///< The B of a single column B[0].
};

/// The scalars, then the reductions by round.
std::vector<SeriesColumns> list_series(const mesh::Configuration& configuration,
                                       const std::vector<ReductionResult>& results) {
  std::map<std::uint64_t, SeriesColumns> scalars;
  for (const auto& [name, index] : mesh::find_stored_indices(configuration, "amr.scalar.")) {
    scalars[index] = {name, mesh::kScalarRound, index};
  }
  std::map<std::uint64_t, SeriesColumns> reductions;
  for (const std::string prefix : {"reduction.", "amr.reduction."}) {
    for (const auto& [name, round] : mesh::find_stored_indices(configuration, prefix)) {
      // Only the mesh library gives the size, and up to release 0.2 it did not. Then only a result shows the lifetime.
      std::size_t element_count = 0;
      if (!absl::SimpleAtoi(mesh::get_entry(configuration, fmt::format("{}{}.stored_size", prefix, round)),
                            &element_count))
        element_count = results.empty() || !prefix.starts_with("amr.") ? 1 : 0;
      reductions[round] = {.name = name, .round = round, .element_count = element_count};
    }
  }
  for (const auto& [key, values] : results) {
    if ((key.round == mesh::kScalarRound && !scalars.empty()) || is_mark_round(key.round)) continue;
    if (!reductions.contains(key.round)) reductions[key.round] = {fmt::format("round_{}", key.round), key.round};
    std::size_t& element_count = reductions[key.round].element_count;
    element_count = std::max(element_count, values.size());
  }
  std::vector<SeriesColumns> series;
  SeriesNames names;
  for (auto* group : {&scalars, &reductions}) {
    for (auto& [index, columns] : *group) {
      if (columns.element_count == 0) continue;  // Its lifetime is kStep.
      while (!names.try_reserve_name(columns)) columns.name += '_';
      series.push_back(std::move(columns));
    }
  }
  return series;
}

std::vector<SeriesColumns> select_series(const std::vector<SeriesColumns>& series,
                                         const std::vector<std::string>& names) {
  std::vector<SeriesColumns> selected;
  for (const std::string& name : names) {
    const auto match = std::ranges::find(series, name, &SeriesColumns::name);
    if (match == series.end()) {
      throw_error("these steps have no scalar or persistent reduction '{}'. They have: {}", name,
                  fmt::join(std::views::transform(series, &SeriesColumns::name), ", "));
    }
    selected.push_back(*match);
  }
  return names.empty() ? series : selected;
}

std::string format_series_header(const std::vector<SeriesColumns>& series) {
  std::string line = "step";
  for (const SeriesColumns& columns : series) {
    for (std::size_t index = 0; index < columns.element_count; ++index) {
      const std::string name = columns.element_count == 1 ? columns.name : fmt::format("{}[{}]", columns.name, index);
      const bool needs_quotes = name.find_first_of(",\"\r\n") != std::string::npos;
      line += fmt::format(",{0}{1}{0}", needs_quotes ? "\"" : "", absl::StrReplaceAll(name, {{"\"", "\"\""}}));
    }
  }
  return line + '\n';
}

void append_series_row(const std::vector<SeriesColumns>& series, Step step,
                       std::span<const ReductionResult> step_results, std::string& text) {
  fmt::memory_buffer row;
  fmt::format_to(std::back_inserter(row), "{}", step.value);
  for (const auto& [name, round, first_element, element_count] : series) {
    const auto result = std::ranges::find(step_results, round, [](const auto& other) { return other.key.round; });
    for (std::size_t index = first_element; index < first_element + element_count; ++index) {
      const bool has_value = result != step_results.end() && index < result->values.size();
      fmt::format_to(std::back_inserter(row), ",{}",
                     has_value ? result->values[index] : std::numeric_limits<double>::quiet_NaN());
    }
  }
  text.append(row.data(), row.size()).push_back('\n');
}

}  // namespace

void SeriesTable::add_commit(const CommitRecord& commit) {
  if (is_history_gap(commit)) return print_to_stderr("{}{}\n", kWarningPrefix, describe_history_gap(commit));
  for (Step step = std::max(commit.previous_step + 1, first_step_); step <= std::min(commit.step, last_step_);
       step = step + 1) {
    steps_.push_back(step);
  }
  std::ranges::copy_if(commit.reductions, std::back_inserter(results_), [&](const ReductionResult& result) {
    return first_step_ <= result.key.step && result.key.step <= last_step_ && result.values.size() > 0;
  });
}

std::string SeriesTable::format_csv(const mesh::Configuration& configuration,
                                    const std::vector<std::string>& names) const {
  const std::vector<SeriesColumns> series = select_series(list_series(configuration, results_), names);
  std::string text = format_series_header(series);
  auto begin = results_.begin();
  for (const Step step : steps_) {
    const auto end = std::find_if(begin, results_.end(), [&](const auto& result) { return result.key.step > step; });
    append_series_row(series, step, {begin, end}, text);
    begin = end;
  }
  return text;
}

}  // namespace nudge
