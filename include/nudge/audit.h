// Lets a library add its own checks to the tasks that the runtime audits.
#pragma once

namespace nudge {

/// True while this thread repeats a task on a private copy, as an audit or for `reference --check`. The task may then
/// run costly checks and throw Error, but its effects must stay the same.
[[nodiscard]] bool is_audit();

}  // namespace nudge
