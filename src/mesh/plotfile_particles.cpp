#include "mesh/plotfile_particles.h"

#include <fmt/format.h>

#include <set>
#include <system_error>

namespace nudge::mesh {
namespace {

template <typename Number>
double load_as_double(const std::byte* bytes) {
  Number number{};
  std::memcpy(&number, bytes, sizeof(number));
  return static_cast<double>(number);
}

void append_elements(const detail::MemberLayout& member, const std::byte* particle, std::vector<double>& values) {
  static const std::map<std::string, double (*)(const std::byte*)> kLoaders{
      {"f8", load_as_double<double>},        {"f4", load_as_double<float>},
      {"i8", load_as_double<std::int64_t>},  {"i4", load_as_double<std::int32_t>},
      {"i2", load_as_double<std::int16_t>},  {"i1", load_as_double<std::int8_t>},
      {"u8", load_as_double<std::uint64_t>}, {"u4", load_as_double<std::uint32_t>},
      {"u2", load_as_double<std::uint16_t>}, {"u1", load_as_double<std::uint8_t>}};
  const auto load_element = member.type == "f8" ? load_as_double<double> : kLoaders.at(member.type);
  for (std::size_t element = 0; element < member.element_count; ++element)
    values.push_back(load_element(particle + member.offset + element * (member.type.back() - '0')));
}

/// Appends "_" to each name that an earlier one has, or that readers give the id or the position.
void make_attribute_names_distinct(std::vector<std::string>& names, int dimension_count) {
  std::set<std::string> earlier_names{"id", "cpu", "position_x", "position_y"};
  if (dimension_count == 3) earlier_names.insert("position_z");
  std::set<std::string> reserved_names(names.begin(), names.end());
  for (std::string& name : names) {
    if (earlier_names.insert(name).second) continue;
    while (!reserved_names.insert(name).second) name += '_';
  }
}

}  // namespace

std::ofstream open_plotfile_part(const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  return {path, std::ios::binary};
}

void close_plotfile_part(std::ofstream& file, const std::filesystem::path& directory) {
  file.close();
  if (!file)
    throw Error(fmt::format("cannot write in {}: {}", directory.string(), std::generic_category().message(errno)));
}

ParticleFileWriter::ParticleFileWriter(StoredSpecies species, int dimension_count,
                                       const std::filesystem::path& plotfile_directory)
    : species_(std::move(species)), dimension_count_(dimension_count), directory_(plotfile_directory / species_.name) {
  if (std::cmp_greater(species_.get_position_member().element_count, dimension_count))
    attribute_names_.emplace_back("position_2");
  for (const detail::MemberLayout& member : std::span(species_.members).subspan(2)) {
    for (std::size_t element = 0; element < member.element_count; ++element)
      attribute_names_.push_back(member.element_count == 1 ? member.name : fmt::format("{}_{}", member.name, element));
  }
  make_attribute_names_distinct(attribute_names_, dimension_count);
}

void ParticleFileWriter::add_patch(std::span<const std::vector<std::byte>> blocks) {
  if (species_.block >= blocks.size() || blocks[species_.block].size() % species_.size_bytes != sizeof(std::uint64_t))
    throw Error(fmt::format("a stored patch lacks the block of the particles '{}'", species_.name));
  const ConstBytes particles = get_stored_particles(ConstBytes(blocks[species_.block]));
  for (std::size_t offset = 0; offset < particles.size(); offset += species_.size_bytes) {
    const std::byte* particle = &particles[offset];
    integers_.push_back(static_cast<std::int32_t>(species_.get_id(particle) % (1U << 31U)));
    integers_.push_back(static_cast<std::int32_t>(species_.get_id(particle) >> 31U));
    append_elements(species_.get_position_member(), particle, reals_);
    for (const detail::MemberLayout& member : std::span(species_.members).subspan(2))
      append_elements(member, particle, reals_);
  }
}

void ParticleFileWriter::write_grid(int level_index) {
  if (level_index >= std::ssize(levels_)) levels_.resize(level_index + 1);
  Level& level = levels_[level_index];
  if (level.grids.empty())
    level.data_file = open_plotfile_part(directory_ / fmt::format("Level_{}/DATA_00000", level_index));
  level.grids.emplace_back(integers_.size() / 2, level.data_file.tellp());
  for (const ConstBytes bytes : {as_bytes(std::span(integers_)), as_bytes(std::span(reals_))})
    level.data_file.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  integers_.clear();
  reals_.clear();
}

void ParticleFileWriter::write_header() {
  std::size_t particle_count = 0;
  std::string grid_counts;
  std::string grids;
  for (Level& level : levels_) {
    close_plotfile_part(level.data_file, directory_);
    grid_counts += fmt::format("{}\n", level.grids.size());
    for (const auto& [count, offset] : level.grids) {
      particle_count += count;
      grids += fmt::format("0 {} {}\n", count, offset);
    }
  }
  std::ofstream file = open_plotfile_part(directory_ / "Header");
  file << fmt::format("Version_Two_Dot_Zero_double\n{}\n{}\n", dimension_count_, attribute_names_.size());
  for (const std::string& name : attribute_names_) file << name << "\n";
  // No further integers, the flag that ids are included, the particle count, the next id, and the finest level.
  file << fmt::format("0\n1\n{}\n0\n{}\n", particle_count, levels_.size() - 1) << grid_counts << grids;
  close_plotfile_part(file, directory_);
}

}  // namespace nudge::mesh
