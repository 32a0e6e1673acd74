#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <map>
#include <sstream>
#include <system_error>

#include "nudge/input_number.h"
#include "nudge/input_overrides.h"
#include "nudge/types.h"
#include "stencil/workload.h"
#include "stencil/workload_keys.h"

namespace nudge::stencil {
namespace {

constexpr std::uintmax_t kMaxFileBytes = 16 << 20;
constexpr double kMaxValuesPerPatch = 1 << 29;

[[noreturn]] void throw_at(const toml::source_region& source, std::string_view message) {
  throw Error(fmt::format("{}, line {}: {}", source.path ? *source.path : "workload", source.begin.line, message));
}

std::string format_node(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (node.is_array_of_tables()) return "an array of tables";
  if (node.is_floating_point()) return fmt::format("{}", node.ref<double>());
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::none);
  return text.str();
}

template <typename Number>
std::optional<Number> convert_number(const toml::node& node, Range<Number> range) {
  return detail::read_input_number(node, range.min, range.max);
}

/// Reads the keys of one table into their members, and reports the keys that no call asked for.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string prefix, std::string_view source_name)
      : table_(&table), prefix_(std::move(prefix)), source_name_(source_name) {}

  template <typename Member, typename Number>
  void operator()(std::string_view key, Member& member, Range<Number> range) {
    const toml::node* node = find_key(key);
    if (node == nullptr) return;
    const std::optional<Number> value = convert_number(*node, range);
    const char* type_name = std::is_integral_v<Number> ? "an integer" : "a number";
    if (!value) refuse_value(key, fmt::format("{} from {} to {}", type_name, range.min, range.max));
    member = *value;
  }

  void operator()(std::string_view key, std::array<int, 2>& member, IntegerRange range) {
    const toml::node* node = find_key(key);
    if (node == nullptr) return;
    const toml::array* array = node->as_array();
    const bool is_pair = array != nullptr && array->size() == 2;
    const auto min = is_pair ? convert_number((*array)[0], range) : std::nullopt;
    const auto max = is_pair ? convert_number((*array)[1], range) : std::nullopt;
    if (!min || !max || *min > *max) {
      refuse_value(key, fmt::format("[min, max], integers with {} <= min <= max <= {}", range.min, range.max));
    }
    member = {static_cast<int>(*min), static_cast<int>(*max)};
  }

  void operator()(std::string_view key, DtReduction& member) {
    const toml::node* node = find_key(key);
    if (node == nullptr) return;
    const auto* name = std::ranges::find(kDtReductionNames, node->value_or(std::string_view()));
    if (name == kDtReductionNames.end()) {
      refuse_value(key, fmt::format("one of \"{}\"", fmt::join(kDtReductionNames, "\", \"")));
    }
    member = static_cast<DtReduction>(name - kDtReductionNames.begin());
  }

  /// Marks `key` as known. Returns null if the table does not have it.
  const toml::node* find_table(std::string_view key) {
    known_keys_.push_back(key);
    return table_->get(key);
  }

  /// As find_table, for a value, which --set may override.
  const toml::node* find_key(std::string_view key) {
    const toml::node* node = find_table(key);
    const std::string* text = find_input_override(source_name_, prefix_ + std::string(key));
    if (text == nullptr) return node;
    detail::exclude_override_from_identity(prefix_ + std::string(key));  // The configuration has the parsed value.
    toml::table parsed = detail::is_toml_value(*text) ? toml::parse("value = " + *text) : toml::table{{"value", *text}};
    return overrides_.emplace(key, std::move(parsed)).first->second.get("value");
  }

  void refuse_unknown_keys() const {
    for (const auto& [key, value] : *table_) {
      if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
      throw_at(key.source(),
               fmt::format("unknown key {}{}; allowed here: {}", prefix_, key.str(), fmt::join(known_keys_, ", ")));
    }
  }

  /// If `key` is absent, the error is about its default, and points to the table.
  [[noreturn]] void refuse_value(std::string_view key, std::string_view allowed) const {
    if (const auto entry = overrides_.find(key); entry != overrides_.end()) {
      throw Error(
          fmt::format("--set: {}{} is {}; allowed: {}", prefix_, key, format_node(entry->second.at("value")), allowed));
    }
    const toml::node* node = table_->get(key);
    throw_at(node != nullptr ? node->source() : table_->source(),
             fmt::format("{}{} is {}; allowed: {}", prefix_, key, node != nullptr ? format_node(*node) : "not set",
                         allowed));
  }

  [[nodiscard]] bool has_key(std::string_view key) const { return table_->contains(key) || overrides_.contains(key); }
  [[nodiscard]] std::string_view get_source_name() const { return source_name_; }

 private:
  const toml::table* table_;
  std::string prefix_;
  std::string_view source_name_;
  std::vector<std::string_view> known_keys_;
  std::map<std::string_view, toml::table> overrides_;
};

// The constraints between keys.

void check_constraints(const MeshSettings& mesh, const TableReader& reader) {
  if (mesh.patch_cells % 2 != 0) reader.refuse_value("patch_cells", "an even integer from 2 to 16384");
  if (mesh.halo_width > mesh.patch_cells) {
    reader.refuse_value("halo_width", fmt::format("an integer from 1 to {} (mesh.patch_cells)", mesh.patch_cells));
  }
  if (std::pow(mesh.patch_cells, mesh.dimensions) * mesh.fields > kMaxValuesPerPatch) {
    reader.refuse_value("patch_cells", fmt::format("patch_cells^dimensions x fields up to {}", kMaxValuesPerPatch));
  }
}

void check_constraints(const StepSettings& /*steps*/, const TableReader& /*reader*/) {}

void check_constraints(const CostSettings& cost, const TableReader& reader) {
  if (cost.min_ms > cost.max_ms && !reader.has_key("min_ms")) {
    reader.refuse_value("max_ms", fmt::format("a number from {} (cost.min_ms) to {}", cost.min_ms, kCostRange.max));
  }
  if (cost.min_ms > cost.max_ms || (cost.min_ms == 0 && cost.max_ms > 0)) {
    reader.refuse_value("min_ms", fmt::format("a number above 0 and up to {} (cost.max_ms)", cost.max_ms));
  }
}

void check_constraints(const PayloadSettings& payload, const TableReader& reader) {
  if (payload.modified_kib > payload.size_kib) {
    reader.refuse_value("modified_kib", fmt::format("an integer from 0 to {} (payload.size_kib)", payload.size_kib));
  }
}

void check_constraints(const FlareSettings& flare, const TableReader& reader) {
  if (!reader.has_key("area_fraction")) reader.refuse_value("area_fraction", "a number from 0 to 1 (required)");
  if (flare.radius.has_value() == flare.count.has_value()) {
    reader.refuse_value("radius", "exactly one of radius and count in each [[flares]] table");
  }
}

template <typename Settings>
void read_table(const toml::table& table, std::string prefix, const TableReader& root, Settings& settings) {
  TableReader reader(table, std::move(prefix), root.get_source_name());
  visit_keys(settings, reader);
  reader.refuse_unknown_keys();
  check_constraints(settings, reader);
}

void read_flares(TableReader& root, Workload& workload) {
  const toml::node* node = root.find_table("flares");
  if (node == nullptr) return;
  const toml::array* tables = node->as_array();
  if (tables == nullptr || !(tables->empty() || tables->is_array_of_tables())) {
    root.refuse_value("flares", "tables that each start with [[flares]]");
  }
  for (const toml::node& table : *tables) {
    std::string prefix = fmt::format("flares[{}].", workload.flares.size());
    read_table(*table.as_table(), std::move(prefix), root, workload.flares.emplace_back());
  }
}

toml::table parse_toml(std::string_view toml_text, std::string_view source_name) {
  try {
    return toml::parse(toml_text, source_name);
  } catch (const toml::parse_error& error) {
    throw Error(fmt::format("{}, line {}: invalid TOML: {}", source_name, std::max(error.source().begin.line, 1U),
                            error.description()));
  }
}

}  // namespace

Workload parse_workload(std::string_view toml_text, std::string_view source_name) {
  const toml::table document = parse_toml(toml_text, source_name);
  Workload workload;
  TableReader root(document, "", source_name);
  visit_keys(workload, root);
  read_flares(root, workload);
  visit_tables(workload, [&](std::string_view name, auto& settings) {
    const toml::node* node = root.find_table(name);
    if (node != nullptr && !node->is_table())
      root.refuse_value(name, fmt::format("one table that starts with [{}]", name));
    const toml::table empty_table;
    read_table(node != nullptr ? *node->as_table() : empty_table, fmt::format("{}.", name), root, settings);
  });
  root.refuse_unknown_keys();
  return workload;
}

Workload load_workload(const std::filesystem::path& path) {
  if (path.empty()) throw Error("no workload file was given; workloads/campaign.toml is an example");
  const auto create_error = [&](std::string_view cause) {
    return Error(fmt::format("cannot read the workload file {}: {}", path.string(), cause));
  };
  std::error_code error;
  const std::uintmax_t size_bytes = std::filesystem::file_size(path, error);
  if (error) throw create_error(error.message());
  if (size_bytes > kMaxFileBytes) throw create_error(fmt::format("it is larger than {} bytes", kMaxFileBytes));
  std::string text(size_bytes, '\0');
  if (!std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text))) {
    throw create_error(std::generic_category().message(errno));
  }
  return parse_workload(text, path.string());
}

}  // namespace nudge::stencil
