#include "mesh/plotfile_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

namespace nudge::mesh {
namespace {

/// yt strips these from both ends of a name.
constexpr std::array kUnicodeSpaces{"\u0085", "\u00a0", "\u1680", "\u2000", "\u2001", "\u2002", "\u2003",
                                    "\u2004", "\u2005", "\u2006", "\u2007", "\u2008", "\u2009", "\u200a",
                                    "\u2028", "\u2029", "\u202f", "\u205f", "\u3000"};
constexpr std::string_view kVtkVectorPrefix = "amrexvec_";
/// VTK takes the array with this name for its own flags of hidden cells.
constexpr std::string_view kVtkGhostArrayName = "vtkGhostType";
constexpr std::array kVtkAxisSuffixes{"_x", "_y", "_z"};

struct PlotVariable {
  std::string name;
  const FieldSpec* field;
};

/// VTK joins amrexvec_B_x, amrexvec_B_y and amrexvec_B_z into the vector B. It also applies half of that rule to a name
/// with only the prefix or a suffix: it shortens the name, or takes the missing components from the first variable.
std::string escape_incomplete_vector(const std::string& name, const std::set<std::string>& all_names) {
  const bool has_prefix = name.starts_with(kVtkVectorPrefix);
  const bool has_suffix = std::ranges::any_of(kVtkAxisSuffixes, [&](auto suffix) { return name.ends_with(suffix); });
  const std::string stem = name.substr(0, name.rfind('_'));
  const bool is_complete_vector =
      has_prefix && has_suffix && stem.size() > kVtkVectorPrefix.size() &&
      !all_names.contains(stem.substr(kVtkVectorPrefix.size())) &&
      std::ranges::all_of(kVtkAxisSuffixes, [&](auto suffix) { return all_names.contains(stem + suffix); });
  return is_complete_vector ? name : fmt::format("{}{}{}", has_prefix ? "_" : "", name, has_suffix ? "_" : "");
}

std::vector<PlotVariable> list_variables(std::span<const FieldSpec> fields) {
  std::vector<PlotVariable> variables;
  std::set<std::string> names;
  for (const FieldSpec& field : fields) {
    if (field.lifetime != Lifetime::kPersistent) continue;
    const std::string word = convert_to_word(field.name);
    for (int component = 0; component < field.component_count; ++component) {
      variables.push_back({field.component_count == 1 ? word : fmt::format("{}_{}", word, component), &field});
      names.insert(variables.back().name);
    }
  }
  for (PlotVariable& variable : variables) {
    variable.name = escape_incomplete_vector(variable.name, names);
    if (variable.name == kVtkGhostArrayName) variable.name += '_';
  }
  return variables;
}

}  // namespace

// VTK splits the header at white space, and yt decodes it.
std::string convert_to_word(const std::string& name) {
  using Json = nlohmann::json;
  auto word = Json::parse(Json(name).dump(-1, ' ', false, Json::error_handler_t::replace)).get<std::string>();
  std::ranges::replace_if(
      word, [](unsigned char character) { return character == ' ' || absl::ascii_iscntrl(character); }, '_');
  for (const char* space : kUnicodeSpaces) absl::StrReplaceAll({{space, "_"}}, &word);
  return word.empty() ? "unnamed" : word;
}

void check_variable_names(std::span<const FieldSpec> fields) {
  std::map<std::string, const FieldSpec*> fields_by_variable;
  for (const auto& [variable_name, field] : list_variables(fields)) {
    if (field->name.empty()) {
      throw Error(fmt::format("the persistent field with index {} has an empty name; exports need a name for it",
                              field - fields.data()));
    }
    if (const auto [entry, is_new] = fields_by_variable.emplace(variable_name, field); !is_new) {
      throw Error(fmt::format("the fields '{}' and '{}' both give the plotfile variable '{}'; rename one of them",
                              entry->second->name, field->name, variable_name));
    }
  }
}

std::vector<std::string> list_variable_names(std::span<const FieldSpec> fields) {
  std::vector<std::string> names;
  for (PlotVariable& variable : list_variables(fields)) names.push_back(std::move(variable.name));
  std::set<std::string> reserved_names(names.begin(), names.end());
  std::set<std::string> earlier_names;
  for (std::string& name : names) {
    if (earlier_names.insert(name).second) continue;
    const std::string repeated_name = name;
    for (int suffix = 2; !reserved_names.insert(name).second; ++suffix) {
      name = escape_incomplete_vector(fmt::format("{}_{}", repeated_name, suffix), {});
    }
  }
  return names;
}

}  // namespace nudge::mesh
