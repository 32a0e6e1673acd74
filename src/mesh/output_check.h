// Finds the output values that user code leaves unwritten, by running it again on marked arrays.
// See journal/bugs/mesh/unwritten-output.md.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <functional>
#include <span>

#include "mesh/region.h"

namespace nudge::mesh {

/// Selects the tasks of one kernel whose outputs are checked. Thread-safe.
class OutputCheckSchedule {
 public:
  OutputCheckSchedule();

  /// True in an audit, in check mode, and unless this process has seen an earlier execution on the patch's level. So
  /// the run's first execution on each level is checked on every patch, whatever the placement.
  [[nodiscard]] bool select_task(const PatchStage& stage);

 private:
  std::array<std::atomic<std::uint64_t>, kMaxLevel + 1> first_executions_;  ///< By level.
};

/// Which values of an output must be written.
enum class WriteRequirement : std::uint8_t {
  kEveryValue,
  kWholeComponents,  ///< Each component is written either everywhere or nowhere.
  kEveryComponent,   ///< If one component is written everywhere, each is written somewhere.
};

/// Zeros are acceptable only in a temporary field in which they replace no other values.
[[nodiscard]] WriteRequirement find_write_requirement(const Program& program, const Operation& kernel, Field field);

/// Calls user code with the given arrays in place of its outputs, and discards its other effects. Its loops must not
/// be speculative while an OutputAccessObserver is active.
using OutputWriter = std::function<void(std::span<const MutableBytes> outputs)>;

/// True if the current kernel has turned a value into 0 in a field that it updates in place without ghost cells. Such a
/// kernel may have skipped the cells that do not change.
[[nodiscard]] bool has_new_zeros(const PatchStage& stage, const TaskContext& task, const RegionShape& shape,
                                 std::span<const MutableBytes> outputs);
/// Throws Error for a value of `shape` that the current kernel must write but does not. In check mode, also for a value
/// outside `shape` that it writes. `outputs` are its results, and `requirements` has one element for each.
/// `face_loop_axes` are those for which it has called for_each_face.
void check_written_cells(const PatchStage& stage, const RegionShape& shape, std::span<const MutableBytes> outputs,
                         std::span<const WriteRequirement> requirements, std::bitset<3> face_loop_axes,
                         const OutputWriter& run_kernel);
/// Throws Error if `compute_flux` writes a component of its one output, `flux` over `faces`, only in part.
void check_written_fluxes(const PatchStage& stage, const FieldSpec& flux, const Box& faces, bool has_face_loop,
                          const OutputWriter& compute_flux);
/// For the `values` of a face field, from an initializer that has looped over cells and not over those faces. Throws
/// Error if it has set a component in the last layer of cells, but at none of the patch's upper faces.
void check_initial_faces(const PatchStage& stage, const FieldSpec& field, ConstBytes values,
                         const OutputWriter& initialize);
[[noreturn]] void throw_unwritten_value(const PatchStage& stage, const FieldSpec& field, const Index& index,
                                        int component);

}  // namespace nudge::mesh
