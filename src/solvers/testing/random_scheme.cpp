#include "solvers/testing/random_scheme.h"

namespace nudge::mesh {

RandomScheme::RandomScheme(RandomMesh& mesh, Field state, FieldOptions options, FaceFlux get_flux)
    : mesh_(mesh),
      state_(state),
      options_(std::move(options)),
      get_flux_(std::move(get_flux)),
      integrator_(static_cast<Integrator>(mesh.draw_index("integrator", static_cast<int>(Integrator::kCount)))),
      is_subcycled_(mesh.draw_flag("subcycle")) {}

void RandomScheme::add_update(double dt) {
  SimulationBase& simulation = mesh_.simulation;
  const int control_flow = mesh_.draw_index("control_flow", 4);
  const bool is_retried = control_flow == 1;
  const auto get_dt = [=](const GlobalState& globals) {
    return is_retried && globals.get_attempt() == 0 ? -3 * dt : dt;
  };
  const auto add_integrator = [&] {
    integrator_ == Integrator::kFaceFields ? add_face_field_update(get_dt) : add_stages(get_dt);
  };
  const auto add_body = [&] { is_subcycled_ ? simulation.add_subcycle(add_integrator) : add_integrator(); };
  if (is_retried) {
    simulation.add_retry(add_body, [](Control& control) { return control.get_attempt() == 0; });
  } else if (control_flow == 2) {
    simulation.add_while([](Control& control) { return control.get_iteration() == 0; }, add_body);
  } else {
    add_body();
  }
}

void RandomScheme::set_fluxes(Region& region, Field input, int axis, const OutputView& flux, double factor) const {
  const InputView values = region.read(input);
  const PatchGeometry& geometry = region.get_geometry();
  region.for_each_face(axis, [&](const Index& face) {
    const double weight = factor * mesh_.get_face_weight(geometry, face, axis);
    for (int component = 0; component < options_.component_count; ++component) {
      flux(face, component) = weight * get_flux_(geometry, values, face, axis, component);
    }
  });
}

void RandomScheme::add_stages(const std::function<double(const GlobalState&)>& get_dt) {
  const int task_count = mesh_.draw_value("interior_tasks", {0, 0, 2});
  const auto add_stage = [&](Field input, Field output, double weight) {
    const auto compute_flux = [this, input](Region& region, int axis, const OutputView& flux) {
      set_fluxes(region, input, axis, flux, 1);
    };
    mesh_.simulation.add_flux_update("advance", state_, get_dt, compute_flux, {input, output, weight})
        .set_interior_task_count(task_count);
  };
  if (integrator_ == Integrator::kEuler) return add_stage(state_, state_, 1);

  FieldOptions stage_options = options_;
  if (mesh_.draw_flag("stage_inherits_options")) {
    stage_options = {.halo_width = options_.halo_width,
                     .component_count = options_.component_count,
                     .volume_weight = options_.volume_weight};
  }
  stage_options.lifetime = Lifetime::kStep;
  const Field stage = mesh_.add_field("stage", stage_options);
  add_stage(state_, stage, 1);
  if (integrator_ == Integrator::kThirdOrder) add_stage(stage, stage, 0.25);
  add_stage(stage, state_, integrator_ == Integrator::kHeun ? 0.5 : 2.0 / 3);
}

void RandomScheme::add_face_field_update(const std::function<double(const GlobalState&)>& get_dt) {
  std::vector<Field> fluxes(mesh_.dimension_count);
  for (int axis = 0; axis < mesh_.dimension_count; ++axis) {
    fluxes[axis] =
        mesh_.add_field("flux_" + std::to_string(axis),
                        {.component_count = options_.component_count, .face_axis = axis, .lifetime = Lifetime::kStep});
  }
  KernelBuilder flux_kernel = mesh_.simulation.add_kernel("compute_fluxes", [=, this](Region& region) {
    for (int axis = 0; axis < mesh_.dimension_count; ++axis) {
      set_fluxes(region, state_, axis, region.write(fluxes[axis]), get_dt(region) * region.get_step_fraction());
    }
  });
  KernelBuilder update_kernel = mesh_.simulation.add_kernel("apply_fluxes", [=, this](Region& region) {
    const PatchGeometry& geometry = region.get_geometry();
    const InputView values = region.read(state_);
    const OutputView output = region.write(state_);
    for (int axis = 0; axis < mesh_.dimension_count; ++axis) {
      const InputView flux = region.read(fluxes[axis]);
      region.for_each_cell([&](const Index& cell) {
        const double divisor =
            geometry.cell_size[axis] * mesh_.get_weight(geometry.get_cell_center(cell), geometry.cell_size);
        for (int component = 0; component < options_.component_count; ++component) {
          output(cell, component) = (axis == 0 ? values(cell, component) : output(cell, component)) +
                                    (flux(cell, component) - flux(shift_index(cell, axis, 1), component)) / divisor;
        }
      });
    }
  });
  flux_kernel.reads(state_);
  update_kernel.reads_local(state_).writes(state_);
  for (const Field flux : fluxes) {
    flux_kernel.writes(flux);
    update_kernel.reads_local(flux);
  }
  mesh_.simulation.add_flux_correction(state_, fluxes);
}

}  // namespace nudge::mesh
