// A file that gives a program its initial fields and levels. src/importing implements it.
#pragma once

#include <string>

#include "mesh/numbering.h"
#include "nudge/core.h"
#include "nudge/mesh_types.h"

namespace nudge::mesh {

struct PatchStage;

/// The methods are thread-safe, and throw Error.
class InitialData {
 public:
  virtual ~InitialData() = default;

  // These three do not need the file.
  virtual void check_program() const = 0;
  /// What determines the initial state, apart from the file's content.
  [[nodiscard]] virtual std::string describe_options() const = 0;
  /// False if the persistent `field` is left to the initializer.
  [[nodiscard]] virtual bool imports_field(Field field) const = 0;

  /// See Application::check_initial_data.
  [[nodiscard]] virtual std::string get_fingerprint() const = 0;
  /// True if a setup step has to refine the patch.
  [[nodiscard]] virtual bool has_finer_cells(const PatchLocation& location) const = 0;
  /// True if each box of the file is one patch of the mesh, as in an export.
  [[nodiscard]] virtual bool has_patches_as_boxes() const = 0;
  /// Sets the imported scalars in the descriptor of `stage`.
  virtual void read_scalars(PatchStage& stage) const = 0;
  /// Replaces values that the initializer has set.
  virtual void read_patch(const PatchStage& stage, PatchEditor& patch) const = 0;
  /// Frees the caches of read_patch if it was not called for a while. Cheap enough to call in every stage.
  virtual void release_idle_resources() const = 0;
};

}  // namespace nudge::mesh
