// The names of a plotfile's variables, chosen so that every reader resolves each name to the same values.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "mesh/transfer.h"

namespace nudge::mesh {

/// Returns `name` as one word of valid UTF-8, and "unnamed" if it is empty.
[[nodiscard]] std::string convert_to_word(const std::string& name);

/// Throws Error if a persistent field has an empty name, or if two persistent fields would have a variable of the same
/// name. Other fields are ignored.
void check_variable_names(std::span<const FieldSpec> fields);

/// Returns a distinct name for each component of each persistent field. A stored run may have fields that
/// check_variable_names refuses: an empty name becomes "unnamed", and a repeated one gets the suffix "_2", "_3", ....
[[nodiscard]] std::vector<std::string> list_variable_names(std::span<const FieldSpec> fields);

}  // namespace nudge::mesh
