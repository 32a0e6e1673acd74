#include "mesh/descriptor.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace nudge::mesh {

// The structs are stored and hashed as bytes, so they must have no padding.
static_assert(std::has_unique_object_representations_v<DescriptorHeader> && sizeof(DescriptorHeader) == 72);
static_assert(std::has_unique_object_representations_v<Link> && sizeof(Link) == 16);
static_assert(std::endian::native == std::endian::little);

Descriptor::Descriptor(const Program& program, const PatchLocation& location)
    : header{.location = location,
             .scalar_count = static_cast<std::uint8_t>(program.scalars.size()),
             .reduction_count = static_cast<std::uint8_t>(program.reductions.size())},
      scalars{},
      reduction_rounds{} {
  std::ranges::transform(program.scalars, scalars.begin(), &ScalarSpec::initial_value);
}

Descriptor::Descriptor(ConstBytes bytes) {
  const std::size_t size_bytes = bytes.size();
  const auto read_elements = [&](auto* elements, std::size_t count, std::size_t capacity) {
    const std::size_t part_size_bytes = count * sizeof(*elements);
    if (count > capacity || part_size_bytes > bytes.size()) {
      throw Error(fmt::format("a patch descriptor of {} bytes is not one of the mesh library", size_bytes));
    }
    std::memcpy(elements, bytes.data(), part_size_bytes);
    bytes = bytes.subspan(part_size_bytes);
  };
  read_elements(&header, 1, 1);
  if (header.version != kDescriptorVersion) {
    throw Error(fmt::format("a mesh descriptor has version {}, expected {}", header.version, kDescriptorVersion));
  }
  read_elements(scalars.data(), header.scalar_count, kMaxScalarCount);
  read_elements(reduction_rounds.data(), header.reduction_count, kMaxReductionCount);
  read_elements(links_.elements.data(), header.link_count, kMaxLinkCount);
  if (header.operation_state_size == 0) return;
  operation_state.resize(bytes.size() / sizeof(std::uint64_t));
  read_elements(operation_state.data(), header.operation_state_size, operation_state.size());
}

void Descriptor::store_to(PatchEditor& patch) const {
  thread_local std::vector<std::byte> bytes;
  bytes.resize(std::max(bytes.size(), sizeof(Descriptor) + std::span(operation_state).size_bytes()));
  std::size_t size_bytes = 0;
  const auto write_elements = [&](const auto* elements, std::size_t count) {
    std::memcpy(bytes.data() + size_bytes, elements, count * sizeof(*elements));
    size_bytes += count * sizeof(*elements);
  };
  DescriptorHeader stored_header = header;
  stored_header.operation_state_size = static_cast<std::uint32_t>(operation_state.size());
  write_elements(&stored_header, 1);
  write_elements(scalars.data(), header.scalar_count);
  write_elements(reduction_rounds.data(), header.reduction_count);
  write_elements(links_.elements.data(), header.link_count);
  if (!operation_state.empty()) write_elements(operation_state.data(), operation_state.size());
  patch.set_descriptor({bytes.data(), size_bytes});
}

void Descriptor::set_links(std::span<const Link> links) {
  if (links.size() > kMaxLinkCount) throw Error(fmt::format("a patch has {} neighbors", links.size()));
  header.link_count = static_cast<std::uint16_t>(links.size());
  std::ranges::copy(links, links_.elements.begin());
}

void Descriptor::reset_step_state() {
  header.cursor = {};
  for (ReductionRound& round : std::span(reduction_rounds).first(header.reduction_count)) {
    round.latest = 0;
    round.unplanned_regrids >>= ReductionRound::kBitsPerStep;
  }
}

}  // namespace nudge::mesh
