// Times three ways to give the heat kernel its ghost cells, without the runtime. See journal/mesh-staging.md.
// Usage: staging_designs PATCH_CELLS SLAB_PLANES THREADS. Each thread has its own periodic cube of 192^3 cells.
#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <thread>
#include <vector>

#include "kernels.h"

namespace {

using Values = std::vector<double>;
enum class Design { kWholePatch, kSlabs, kStoredGhosts };

struct View {
  double& operator()(int i, int j, int k) const { return origin[i + j * row + k * plane]; }
  double* origin;
  std::ptrdiff_t row, plane;
};

struct Patch {
  Values values;
  std::array<std::array<Values, 6>, 2> halos;  ///< By the parity of the step, then by face.
};

template <int N>
class Cube {
 public:
  Cube(Design design, int slab_planes) : design_(design), slab_planes_(design == Design::kSlabs ? slab_planes : N) {
    spare_.assign(design == Design::kStoredGhosts ? kPaddedSize : N * N * N, 1);
    Patch patch{spare_};
    for (auto& halos : patch.halos) halos.fill(Values(N * N, 1));
    patches_.assign(kSide * kSide * kSide, patch);
  }

  void run_step(int step) {
    for (int index = 0; index < kSide * kSide * kSide; ++index) update_patch(index, step % 2);
  }

 private:
  static constexpr int kSide = 192 / N, kRow = N + 4, kPlane = kRow * (N + 2), kPaddedSize = kPlane * (N + 2) + 8;

  static View view_padded(Values& values) { return {&values[kPlane + kRow + 2], kRow, kPlane}; }
  View view_block(Values& values) const {
    return design_ == Design::kStoredGhosts ? view_padded(values) : View{values.data(), N, N * N};
  }

  /// Calls function(face, offset, cell) for the layers at `depth` from the faces, within the planes `begin` to `end`.
  static void for_each_face_cell(const View view, int depth, int begin, int end, const auto& function) {
    for (int side = 0; side < 2; ++side) {
      const int layer = side == 0 ? depth : N - 1 - depth;
      for (int k = begin; k < end; ++k) {
        for (int j = 0; j < N; ++j) function(side, j + k * N, view(layer, j, k));
        for (int i = 0; i < N; ++i) function(2 + side, i + k * N, view(i, layer, k));
      }
      if (side == 0 ? begin > 0 : end < N) continue;
      for (int j = 0; j < N; ++j) {
        for (int i = 0; i < N; ++i) function(4 + side, i + j * N, view(i, j, layer));
      }
    }
  }

  [[gnu::flatten]] void update_patch(int index, int parity) {
    Patch& patch = patches_[index];
    std::array<double*, 6> received, sent;
    for (int face = 0, stride = 1; face < 6; stride *= face++ % 2 == 1 ? kSide : 1) {
      const int position = index / stride % kSide, other = (position + (face % 2 == 1 ? 1 : kSide - 1)) % kSide;
      received[face] = patch.halos[parity][face].data();
      sent[face] = patches_[index + (other - position) * stride].halos[1 - parity][face ^ 1].data();
    }
    const View stored = view_block(patch.values), output = view_block(spare_);
    std::uint64_t carries = 0;
    for (int begin = 0; begin < N; begin += slab_planes_) {
      const int end = begin + slab_planes_;
      View input = stored;
      if (design_ != Design::kStoredGhosts) {
        input = view_padded(staged_);
        input.origin -= begin * kPlane;
        for (int k = std::max(begin - 1, 0); k < std::min(end + 1, N); ++k) {
          for (int j = 0; j < N; ++j) {
#pragma GCC ivdep
            for (int i = 0; i < N; ++i) input(i, j, k) = stored(i, j, k) + 0.0;
          }
        }
      }
      for_each_face_cell(input, -1, begin, end,
                         [&](int face, int offset, double& cell) { cell = received[face][offset]; });
      std::memset(&output(0, 0, begin), 0, slab_planes_ * output.plane * sizeof(double));
      for (int k = begin; k < end; ++k) {
        for (int j = 0; j < N; ++j) {
#pragma GCC ivdep
          for (int i = 0; i < N; ++i) kernels::diffuse_cell(input, output, i, j, k);
        }
      }
      const double* written = &output(0, 0, begin);
      for (int offset = 0; offset < slab_planes_ * output.plane; ++offset) {
        carries |= (std::bit_cast<std::uint64_t>(written[offset]) & 0x7FFULL << 52U) + (1ULL << 52U);
      }
      for_each_face_cell(output, 0, begin, end, [&](int face, int offset, double& cell) { sent[face][offset] = cell; });
    }
    if (carries >> 63U != 0) std::abort();
    patch.values.swap(spare_);
  }

  Design design_;
  int slab_planes_;
  std::vector<Patch> patches_;
  Values spare_, staged_ = Values(kPaddedSize);
};

double get_thread_time_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

/// The designs alternate, so that a busy machine slows them alike.
template <int N>
void time_designs(int slab_planes) {
  constexpr int kStepCount = 40;
  std::array cubes{Cube<N>(Design::kWholePatch, 0), Cube<N>(Design::kSlabs, slab_planes),
                   Cube<N>(Design::kStoredGhosts, 0)};
  std::array<double, 3> times_ns{};
  for (int step = 0; step < kStepCount; ++step) {
    for (std::size_t design = 0; design < cubes.size(); ++design) {
      const double start_s = get_thread_time_s();
      cubes[design].run_step(step);
      times_ns[design] += 1e9 * (get_thread_time_s() - start_s) / (kStepCount * 192.0 * 192 * 192);
    }
  }
  std::printf("ns a cell: whole patch %.2f, slabs %.2f, stored ghosts %.2f\n", times_ns[0], times_ns[1], times_ns[2]);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const int patch_cells = std::atoi(argv[1]);
  const auto run_thread = patch_cells == 16   ? time_designs<16>
                          : patch_cells == 32 ? time_designs<32>
                                              : time_designs<64>;
  std::vector<std::jthread> threads(std::atoi(argv[3]));
  for (std::jthread& thread : threads) thread = std::jthread(run_thread, std::atoi(argv[2]));
}
