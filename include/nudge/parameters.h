// User parameters from a TOML input file.
#pragma once

#include <filesystem>
#include <limits>
#include <map>
#include <memory>
#include <string>

namespace nudge {

/// A key is a dotted path, such as "blob.radius". A value of the wrong type or outside its range throws Error with the
/// key, the line and what is allowed. `--set KEY=VALUE` overrides the run's input file while the application is
/// created.
class Parameters {
 public:
  /// With an empty path, every key has its default value. Throws Error if the file is unreadable or not TOML.
  explicit Parameters(const std::filesystem::path& path = {});

  /// The notation of a number does not matter: both of these accept 1000, 1000.0 and 1e3.
  double get_number(const std::string& key, double default_value,
                    double min_value = std::numeric_limits<double>::lowest(),
                    double max_value = std::numeric_limits<double>::max());
  int get_integer(const std::string& key, int default_value, int min_value = std::numeric_limits<int>::min(),
                  int max_value = std::numeric_limits<int>::max());
  bool get_boolean(const std::string& key, bool default_value);
  /// If the value names a regular file, all nodes need the same content. So does a resume, if the first start saw it.
  std::string get_string(const std::string& key, const std::string& default_value);
  /// Returns the path of a data file, as given: a relative one starts at the working directory. The file's content
  /// becomes part of the run's identity, and its path does not. An empty path is no file. Throws Error if the file is
  /// unreadable.
  std::filesystem::path get_file(const std::string& key, const std::filesystem::path& default_path = {});

  /// Throws Error if the file has a key that was not read.
  void refuse_unknown_keys() const;
  /// The values that were returned, defaults included, for Application::get_configuration. For get_file, the
  /// hash_file of the file.
  [[nodiscard]] const std::map<std::string, std::string>& get_used_values() const { return used_values_; }

 private:
  struct Document;

  template <typename Value, typename Reader>
  Value get_value(const std::string& key, Value default_value, const Reader& read_value, const std::string& allowed);

  std::shared_ptr<const Document> document_;
  std::map<std::string, std::string> used_values_;
};

}  // namespace nudge
