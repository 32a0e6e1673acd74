#include "base/testing/mutation.h"

#include <algorithm>

namespace nudge {

Buffer mutate_bytes(const Buffer& original, std::mt19937_64& random) {
  Buffer result = Buffer::copy_from(original.get_bytes());
  for (std::uint64_t count = random() % 4 + 1; count > 0; --count) {
    const MutableBytes rest = result.get_mutable_bytes().subspan(random() % result.size());
    const MutableBytes range = rest.first(std::min<std::size_t>(rest.size(), 1U << (random() % 8)));
    std::ranges::fill(range, static_cast<std::byte>(random() % 2 == 0 ? random() : 0xff));
  }
  return result;
}

}  // namespace nudge
