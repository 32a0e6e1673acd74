// The values of `--set KEY=VALUE`, for a program that parses its input file itself. `Parameters` applies them already.
#pragma once

#include <filesystem>
#include <string>

namespace nudge {

/// Returns the VALUE of `--set key=VALUE`, or null. Only the function that creates the application gets values, and
/// only if `input_path` is its ApplicationOptions::workload_path. They are valid until it returns. The command then
/// fails if it has not asked for every KEY. VALUE becomes part of the run identity, unless the application's
/// configuration has an entry KEY.
[[nodiscard]] const std::string* find_input_override(const std::filesystem::path& input_path, const std::string& key);

namespace detail {

/// Keeps a --set value of `key` out of the run identity. For a key that the configuration covers in another way, or
/// that does not affect the output.
void exclude_override_from_identity(const std::string& key);

/// Makes the run identity check the file that the value of `key` names, also if that name reads as a number.
void declare_text_key(const std::string& key);

/// Throws Error for `--set key=`, which is what an unset shell variable gives. For a key that names an input file.
void refuse_empty_override(const std::string& key);

/// True if "value = " + `text` is a TOML document with one value and no comment. Other text is a string as it is.
[[nodiscard]] bool is_toml_value(const std::string& text);

}  // namespace detail
}  // namespace nudge
