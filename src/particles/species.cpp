#include "particles/species.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <set>

#include "particles/particle_region.h"
#include "particles/patch_faces.h"

namespace nudge::mesh {
namespace {

constexpr std::uint64_t kParticleIdLimit = std::uint64_t{1} << 62U;
constexpr std::uint64_t kSparseIdLimit = kParticleIdLimit / 16;

/// A name becomes a directory or a variable of a plotfile.
void check_identifier(std::string_view kind, const std::string& name) {
  const auto is_allowed = [](char letter) { return absl::ascii_isalnum(letter) || letter == '_'; };
  if (!name.empty() && std::ranges::all_of(name, is_allowed) && !name.starts_with("Level_") && name != "Header") return;
  throw Error(fmt::format(
      "'{}' is no valid name for {}; use letters, digits and underscores, and neither 'Header' nor 'Level_...'", name,
      kind));
}

std::size_t get_size_bytes(const detail::MemberLayout& member) {
  return member.element_count * std::stoul(member.type.substr(1));
}

/// Each run of equal codes as "type:count".
std::string format_member_types(const std::vector<std::string>& type_codes) {
  std::vector<std::string> words;
  for (auto first = type_codes.begin(); first != type_codes.end();) {
    const auto last = std::find_if(first, type_codes.end(), [&](const std::string& code) { return code != *first; });
    words.push_back(fmt::format("{}:{}", *first, last - first));
    first = last;
  }
  return fmt::to_string(fmt::join(words, " "));
}

/// An attribute may be added or omitted, but a name must keep its bytes, and named bytes their name.
bool are_conflicting(const detail::MemberLayout& left, const detail::MemberLayout& right) {
  if (left.name == right.name)
    return std::tie(left.type, left.element_count, left.offset) !=
           std::tie(right.type, right.element_count, right.offset);
  return left.offset < right.offset + get_size_bytes(right) && right.offset < left.offset + get_size_bytes(left);
}

}  // namespace

ParticleIdSource::ParticleIdSource(const PatchStage& stage, std::uint64_t first_counter, int task_index, int task_count)
    : task_index_(task_index), task_count_(task_count), next_counter_(first_counter + task_index) {
  const Topology& topology = stage.program.topology;
  const int max_level = topology.get_options().max_level;
  for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
    covered_slot_bits_[axis] = (max_level - stage.get_location().level) * topology.get_level_shifts()[axis];
    slot_strides_[axis] = slot_count_;
    first_slot_ +=
        slot_count_ * (static_cast<std::uint64_t>(stage.get_location().position[axis]) << covered_slot_bits_[axis]);
    slot_count_ *= topology.count_patches(max_level, axis);
  }
  first_dense_counter_ = std::max(first_counter, kSparseIdLimit / slot_count_);
}

ParticleId ParticleIdSource::issue_id() {
  if (next_counter_ >= first_dense_counter_) return issue_dense_id();
  end_counter_ = next_counter_ + 1;
  return std::exchange(next_counter_, next_counter_ + task_count_) * slot_count_ + first_slot_;
}

ParticleId ParticleIdSource::issue_dense_id() {
  std::uint64_t number = dense_id_count_++;  // Among the ids of all tasks.
  if (task_count_ > 1) number = task_index_ == 0 ? 2 * number : 2 * (number * (task_count_ - 1) + task_index_) - 1;
  std::uint64_t slot = first_slot_;
  for (int axis = 0; axis < 3; ++axis) {
    slot += slot_strides_[axis] * (number % (std::uint64_t{1} << covered_slot_bits_[axis]));
    number >>= covered_slot_bits_[axis];
  }
  const std::uint64_t counter = first_dense_counter_ + number;
  if (counter >= kParticleIdLimit / slot_count_) {
    throw Error(fmt::format(
        "a patch and its predecessors have used all their particle ids, because max_level allows {} patches that "
        "share 2^62 ids; continue with --from, and create the new particles in a new species",
        slot_count_));
  }
  end_counter_ = counter + 1;
  return counter * slot_count_ + slot;
}

SpeciesData::SpeciesData(const Program& program, std::string species_name, detail::SpeciesOptions options)
    : StoredSpecies{std::move(species_name), 0, options.size_bytes, std::move(options.members),
                    format_member_types(options.member_types)},
      index(list_species(program).size()),
      seed(options.seed),
      wall(std::move(options.wall)),
      connection(std::move(options.connection)) {
  check_identifier("a species", name);
  if (index == kMaxSpeciesCount) throw Error(fmt::format("a simulation has at most {} species", kMaxSpeciesCount));
  for (const SpeciesData* other : list_species(program)) {
    if (other->name == name) throw Error(fmt::format("two species have the name '{}'", name));
  }
  check_members(program, options.value_mask);
  for (std::size_t offset = 0; offset < options.value_mask.size(); ++offset) {
    if (options.value_mask[offset] != std::byte{0xff}) padding_masks_.emplace_back(offset, options.value_mask[offset]);
  }
}

void SpeciesData::check_members(const Program& program, const std::vector<std::byte>& value_mask) const {
  if (std::cmp_less(get_position_member().element_count, program.topology.get_dimension_count()))
    throw Error(fmt::format("the position of the particles '{}' has 2 coordinates, but the mesh has 3 axes", name));
  std::set<std::string> names;
  std::set<std::size_t> offsets;
  std::size_t named_bytes = 0;
  for (const detail::MemberLayout& member : members) {
    check_identifier("an attribute", member.name);
    if (!names.insert(member.name).second || !offsets.insert(member.offset).second) {
      throw Error(
          fmt::format("the attribute '{}' of the particles '{}' repeats a name or a member; 'position' and 'id' "
                      "need no attribute",
                      member.name, name));
    }
    named_bytes += get_size_bytes(member);
  }
  if (value_mask.empty() && named_bytes < size_bytes) {
    throw Error(fmt::format(
        "the attributes of the particles '{}' cover {} of {} bytes, and this compiler cannot tell whether the others "
        "are padding; list every member, and fill any padding with members",
        name, named_bytes, size_bytes));
  }
}

void SpeciesData::reserve_blocks(Program& program) {
  // An export selects both by name.
  if (std::ranges::count(program.fields, name, &FieldSpec::name) > 0)
    throw Error(fmt::format("a field and a species have the name '{}'", name));
  block = program.reserve_block(fmt::format("particles '{}'", name));
}

void SpeciesData::store_particles(PatchEditor& patch, std::span<const ConstBytes> parts,
                                  std::uint64_t id_counter) const {
  std::size_t total_bytes = sizeof(id_counter);
  for (const ConstBytes part : parts) total_bytes += part.size();
  // Otherwise the former bytes would be copied first.
  patch.resize_block(block, 0, Lifetime::kPersistent);
  const MutableBytes bytes = patch.resize_block(block, total_bytes, Lifetime::kPersistent);
  std::byte* next = bytes.data();
  for (const ConstBytes part : parts) next = std::copy_n(part.data(), part.size(), next);
  view_as<std::uint64_t>(bytes).back() = id_counter;
}

void SpeciesData::initialize_patch(const EditedPatch& patch) const {
  const ConstBytes former = patch.blocks.read_block(block);
  std::uint64_t id_counter = former.empty() ? 0 : get_id_counter(former);
  const std::vector<std::byte> particles = run_particle_initializer(patch, *this, id_counter);
  store_particles(patch.blocks, std::array{ConstBytes(particles)}, id_counter);
}

void SpeciesData::split_parent(const EditedPatch& parent, const EditedPatch& child) const {
  const ConstBytes bytes = parent.blocks.read_block(block);
  const ConstBytes particles = get_stored_particles(bytes);
  const detail::PositionBox bounds = get_position_bounds(child.stage.program.topology, child.stage.get_location());
  std::vector<ConstBytes> parts;
  for (std::size_t offset = 0; offset < particles.size() && !parent.stage.is_setup_step(); offset += size_bytes) {
    if (bounds.contains_position(get_position(&particles[offset])))
      parts.push_back(particles.subspan(offset, size_bytes));
  }
  store_particles(child.blocks, parts, get_id_counter(bytes));
}

std::vector<std::byte> SpeciesData::pack_child(const PatchStage& /*stage*/, const TaskContext& task) const {
  const ConstBytes bytes = task.read_block(block);
  return {bytes.begin(), bytes.end()};
}

void SpeciesData::merge_children(std::span<const PackedChild> children, PatchEditor& /*first_child*/,
                                 const EditedPatch& parent) const {
  std::vector<ConstBytes> parts;
  std::uint64_t id_counter = 0;
  for (const PackedChild& child : children) {
    parts.push_back(get_stored_particles(child.bytes));
    id_counter = std::max(id_counter, get_id_counter(child.bytes));
  }
  store_particles(parent.blocks, parts, id_counter);
}

DataConversion SpeciesData::plan_conversion(const Configuration& former) const {
  const std::vector<StoredSpecies> all_species = list_stored_species(former);
  const auto source = std::ranges::find(all_species, name, &StoredSpecies::name);
  if (source == all_species.end())
    return [this](PatchEditor& /*former*/, const EditedPatch& patch) { initialize_patch(patch); };
  const auto is_changed = [&](const detail::MemberLayout& member) {
    return std::ranges::any_of(source->members, std::bind_front(are_conflicting, member));
  };
  if (source->size_bytes != size_bytes || std::ranges::any_of(members, is_changed)) {
    throw Error(fmt::format(
        "the particles '{}' have {} bytes with the members '{}' there, and {} bytes with '{}' here. Rename the species "
        "to initialize it anew",
        name, source->size_bytes, source->format_members(), size_bytes, format_members()));
  }
  if (!source->member_types.empty() && source->member_types != member_types) {
    throw Error(fmt::format(
        "the members of the particles '{}' have the types '{}' there, and '{}' here. Rename the species to initialize "
        "it anew",
        name, source->member_types, member_types));
  }
  return [this, source_block = source->block](PatchEditor& former_patch, const EditedPatch& patch) {
    patch.blocks.move_block(block, Lifetime::kPersistent, former_patch, source_block);
  };
}

std::string SpeciesData::describe_particle(const std::byte* particle) const {
  const Point position = get_position(particle);
  return fmt::format("particle {} of '{}' at ({})", get_id(particle), name,
                     fmt::join(std::span(position).first(get_position_member().element_count), ", "));
}

void compact_particles(TaskContext& task, BlockId block, std::span<const ByteRange> residents,
                       std::vector<ConstBytes> additions, std::uint64_t id_counter) {
  std::uint64_t total_bytes = 0;
  for (const ByteRange& range : residents) total_bytes += range.size;
  for (const ConstBytes addition : additions) total_bytes += addition.size();
  const std::uint64_t block_bytes = total_bytes + sizeof(id_counter);
  MutableBytes bytes = task.write_block(block);
  if (bytes.size() < block_bytes) bytes = task.resize_block(block, block_bytes, Lifetime::kPersistent);
  for (const auto& [offset, size] : residents) {
    if (offset + size > total_bytes)
      additions.emplace_back(bytes.first(offset + size).subspan(std::max(offset, total_bytes)));
  }
  auto addition = additions.begin();
  const auto fill_gap = [&](std::uint64_t begin, std::uint64_t end) {
    while (begin < std::min(end, total_bytes)) {
      const std::size_t size = std::min(addition->size(), std::min(end, total_bytes) - begin);
      std::copy_n(addition->data(), size, &bytes[begin]);
      begin += size;
      *addition = addition->subspan(size);
      if (addition->empty()) ++addition;
    }
  };
  std::uint64_t gap_offset = 0;
  for (const auto& [offset, size] : residents) fill_gap(std::exchange(gap_offset, offset + size), offset);
  fill_gap(gap_offset, total_bytes);
  view_as<std::uint64_t>(task.resize_block(block, block_bytes, Lifetime::kPersistent)).back() = id_counter;
}

std::vector<SpeciesData*> list_species(const Program& program) {
  std::vector<SpeciesData*> all_species;
  for (const auto& data : program.patch_data) {
    if (auto* species = dynamic_cast<SpeciesData*>(data.get())) all_species.push_back(species);
  }
  return all_species;
}

SpeciesData& find_species(const Program& program, std::uint32_t index) {
  const std::vector<SpeciesData*> all_species = list_species(program);
  if (index >= all_species.size()) throw Error("a species belongs to another simulation");
  return *all_species[index];
}

std::uint32_t SimulationBase::add_species(std::string name, detail::SpeciesOptions options) {
  program_->check_changeable();
  program_->patch_data.push_back(std::make_unique<SpeciesData>(*program_, std::move(name), std::move(options)));
  return list_species(*program_).back()->index;
}

void SimulationBase::set_species_initializer(std::uint32_t species, ParticleFunction initializer) {
  find_species(*program_, species).initializer = std::move(initializer);
}

}  // namespace nudge::mesh
