#include "importing/netcdf_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "mesh/plotfile_names.h"

namespace nudge::mesh {

std::string convert_to_netcdf_name(const std::string& name) {
  // The library's limit is 256 bytes. A name may get a suffix, and invalid UTF-8 triples its size.
  constexpr std::size_t kMaxNameBytes = 80;
  std::string word = convert_to_word(name.substr(0, kMaxNameBytes));
  std::ranges::replace(word, '/', '_');
  if (absl::ascii_ispunct(word[0]) && word[0] != '_') word.insert(word.begin(), '_');
  return word;
}

NetcdfNames::NetcdfNames(int dimension_count, std::span<const FieldSpec> fields) {
  names_.insert(kNetcdfAxisNames.begin(), kNetcdfAxisNames.begin() + dimension_count);
  for (const FieldSpec& field : fields) {
    NetcdfFieldNames& names = field_names_.emplace_back();
    if (field.lifetime != Lifetime::kPersistent) continue;
    names.variable = reserve_name(field.name);
    if (field.component_count > 1) names.component_dimension = reserve_name(names.variable + "_component");
  }
}

std::string NetcdfNames::reserve_name(const std::string& name) {
  std::string word = convert_to_netcdf_name(name);
  while (!names_.insert(word).second) word += '_';
  return word;
}

}  // namespace nudge::mesh
