// Control functions, loops and retries.
#pragma once

#include "mesh/program.h"

namespace nudge::mesh {

/// Makes each retry also restore the temporary fields that its body changes and that are live at its start. Call it
/// after Operation::compile, so that these backups do not change the ids of persistent blocks.
void compile_temporary_backups(Program& program);

}  // namespace nudge::mesh
