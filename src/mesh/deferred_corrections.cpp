#include "mesh/deferred_corrections.h"

#include "mesh/flux_correction.h"
#include "mesh/flux_update.h"
#include "mesh/kernel_operation.h"
#include "mesh/stage_correction.h"

namespace nudge::mesh {
namespace {

/// The uncorrected fluxes in each field.
class FluxTerms {
 public:
  explicit FluxTerms(const Program& program) : program_(program) {}

  /// Passes the terms of the state and the input on to the output, and adds that of `update`.
  void apply_update(const Operation& update) {
    const FluxStage stage = find_flux_stage(update).value();
    std::vector<FluxTerm> terms;
    for (const auto& [field, weight] : {std::pair(stage.state, 1 - stage.weight), {stage.input, stage.weight}}) {
      for (const FluxTerm& term : terms_[field.index]) {
        if (weight != 0) terms.push_back({term.update, weight * term.weight});
      }
    }
    terms.push_back({&update});
    terms_[stage.output.index] = merge_terms(terms);
  }

  void apply_kernel(const KernelOperation& kernel) {
    const Accesses& accesses = kernel.accesses;
    if (accesses.written_fields.empty()) return;
    for (const Field field : accesses.read_fields) {
      if (terms_[field.index].empty() || kernel.allows_uncorrected_fields) continue;
      throw Error(fmt::format(
          "kernel '{0}' reads '{1}' inside add_subcycle before its flux correction, which follows the last halo "
          "exchange of the substep. If the kernel only adds terms to '{1}' or derives other quantities from it, "
          "declare allow_uncorrected_fields(). Combine stages with the options of add_flux_update",
          kernel.name, program_.fields[field.index].name));
    }
    for (const Field field : accesses.written_fields) {
      if (!contains_handle(accesses.read_fields, field)) terms_.erase(field.index);
    }
  }

  void append_corrections(OperationList& operations) const {
    for (const auto& [index, terms] : terms_) {
      if (terms.empty()) continue;
      std::unique_ptr<FluxCorrection> correction = create_flux_update_correction(program_, {index}, terms);
      correction->follows_stages = true;
      operations.push_back(std::move(correction));
    }
  }

 private:
  static std::vector<FluxTerm> merge_terms(std::span<const FluxTerm> terms) {
    std::vector<FluxTerm> merged;
    for (const FluxTerm& term : terms) {
      const auto match = std::ranges::find(merged, term.update, &FluxTerm::update);
      if (match == merged.end()) {
        merged.push_back(term);
      } else {
        match->weight += term.weight;
      }
    }
    return merged;
  }

  const Program& program_;
  std::map<std::uint32_t, std::vector<FluxTerm>> terms_;  ///< By field index.
};

/// Groups the flux updates of a substep into Runge-Kutta methods.
class StageTracker {
 public:
  /// Returns the first stage of the method of the flux update `kernel`, or null if it gets no StageCorrection.
  const Operation* find_first_stage(const Operation& kernel) {
    const FluxStage stage = find_flux_stage(kernel).value();
    const Operation* first = nullptr;
    for (const Field field : kernel.accesses.read_fields) {
      const auto entry = first_stages_.find(field.index);
      if (entry != first_stages_.end() && find_flux_stage(*entry->second).value().state == stage.state)
        first = entry->second;
    }
    // Any other update has fluxes of different times on the two levels.
    if (first == nullptr && stage.output != stage.state && !kernel.has_stage_exchange) first = &kernel;
    first_stages_.erase(stage.output.index);
    if (stage.output == stage.state)
      std::erase_if(first_stages_, [&](const auto& entry) { return entry.second == first; });
    if (first != nullptr && stage.output != stage.state) first_stages_[stage.output.index] = first;
    return first;
  }

 private:
  std::map<std::uint32_t, const Operation*> first_stages_;  ///< By the index of a stage field.
};

}  // namespace

void defer_flux_corrections(const Program& program, OperationList& body) {
  auto end =
      std::find_if(body.rbegin(), body.rend(), [](const auto& kernel) { return kernel->has_stage_exchange; }).base();
  if (end == body.begin()) return;
  const Operation& last_kernel = **(end - 1);
  if (end != body.end() && is_flux_update_correction(**end)) ++end;
  OperationList operations;
  FluxTerms terms(program);
  StageTracker stages;
  for (auto& operation : std::span(body.begin(), end)) {
    if (is_flux_update_correction(*operation)) {
      const Operation& update = *operations.back();
      terms.apply_update(update);
      if (const Operation* first_update = stages.find_first_stage(update))
        operations.push_back(std::make_unique<StageCorrection>(program, update, *first_update));
      continue;
    }
    if (dynamic_cast<const FluxCorrection*>(operation.get()) != nullptr) {
      throw Error(fmt::format(
          "add_flux_correction is inside add_subcycle, and precedes the halo exchange of kernel '{}'; sum the fluxes "
          "of all stages with their weights, and correct the state after that kernel",
          last_kernel.name));
    }
    const auto* kernel = dynamic_cast<const KernelOperation*>(operation.get());
    if (kernel != nullptr && !find_flux_stage(*kernel)) terms.apply_kernel(*kernel);
    operations.push_back(std::move(operation));
  }
  terms.append_corrections(operations);
  std::move(end, body.end(), std::back_inserter(operations));
  body = std::move(operations);
}

}  // namespace nudge::mesh
