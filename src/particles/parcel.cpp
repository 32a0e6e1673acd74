// An encoded parcel is the count of its sections, the offset of each and of the end, and the sections.
#include "particles/parcel.h"

namespace nudge::mesh {

void Parcel::clear() {
  for (std::vector<std::byte>& section : std::span(sections_).first(section_count_)) section.clear();
  section_count_ = 0;
}

std::size_t Parcel::get_size_bytes() const {
  std::size_t size_bytes = section_count_ == 0 ? 0 : (section_count_ + 2) * sizeof(std::uint64_t);
  for (const std::vector<std::byte>& section : std::span(sections_).first(section_count_)) size_bytes += section.size();
  return size_bytes;
}

void Parcel::encode_to(MutableBytes bytes) const {
  if (section_count_ == 0) return;
  const auto header = view_as<std::uint64_t>(bytes);
  header[0] = section_count_;
  header[1] = (section_count_ + 2) * sizeof(std::uint64_t);
  for (std::size_t section = 0; section < section_count_; ++section) {
    std::copy_n(sections_[section].data(), sections_[section].size(), bytes.data() + header[section + 1]);
    header[section + 2] = header[section + 1] + sections_[section].size();
  }
}

ConstBytes read_section(ConstBytes parcel, std::size_t section) {
  const auto header = view_as<std::uint64_t>(parcel);
  if (header.empty() || section >= header[0]) return {};
  return parcel.subspan(header[section + 1], header[section + 2] - header[section + 1]);
}

}  // namespace nudge::mesh
