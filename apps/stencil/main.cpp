// The `nudge` program: the runtime linked with the synthetic stencil application.
#include "nudge/main.h"

#include "stencil/application.h"

int main(int argc, char** argv) {
  return nudge::run_main(argc, argv, [](const nudge::ApplicationOptions& options) {
    const nudge::stencil::Workload workload = nudge::stencil::load_workload(options.workload_path);
    return nudge::stencil::create_application(workload, options.scale, options.cost_scale);
  });
}
