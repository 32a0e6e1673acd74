#pragma once

#include <clocale>
#include <locale>
#include <string>

namespace nudge {

/// Sets the process's C and C++ locales to "C" for its lifetime. CLI11 converts numbers with strtold and with streams,
/// so under the locale de_DE it would refuse "0.25", and convert "90m" to 5.4 seconds.
class ClassicLocaleScope {
 public:
  ClassicLocaleScope() = default;
  ClassicLocaleScope(const ClassicLocaleScope&) = delete;
  ClassicLocaleScope& operator=(const ClassicLocaleScope&) = delete;
  ~ClassicLocaleScope() {
    std::locale::global(previous_cpp_locale_);
    std::setlocale(LC_ALL, previous_c_locale_.c_str());
  }

 private:
  // In this order, because std::locale::global also sets the C locale.
  std::string previous_c_locale_ = std::setlocale(LC_ALL, nullptr);
  std::locale previous_cpp_locale_ = std::locale::global(std::locale::classic());
};

}  // namespace nudge
