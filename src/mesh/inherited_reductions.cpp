#include "mesh/inherited_reductions.h"

#include <algorithm>
#include <string>

#include "mesh/patch_stage.h"

namespace nudge::mesh {
namespace {

/// The regrid_allowance of a program without a refinement criterion.
constexpr const char* kStaticMeshAllowance = "static mesh";

std::string get_allowance_key(std::size_t index) { return fmt::format("amr.reduction.{}.regrid_allowance", index); }

/// A later program may await it with a lag, whatever its options are here.
bool can_depend_on_regrids(const Program& program, const ReductionSpec& spec) {
  return program.topology.get_options().max_level > 0 && spec.op != ReductionOperator::kSum;
}

bool depends_on_regrids(const Program& program, const ReductionSpec& spec) {
  return can_depend_on_regrids(program, spec) && spec.lag > 0 && spec.cell_size_exponent != 0;
}

int count_allowance_steps(const ReductionSpec& spec) { return spec.cell_size_exponent.value_or(0) != 0 ? spec.lag : 0; }

RegridSchedule parse_regrid_schedule(const Configuration& configuration) {
  const auto get_integer = [&](const char* key) {
    return static_cast<std::uint32_t>(std::stoul(configuration.at(key)));
  };
  return {get_integer("amr.regrid_interval"),
          configuration.at("amr.refine_initial_state") == "true" ? get_integer("amr.max_level") : 0};
}

}  // namespace

void add_regrid_allowances(const Program& program, Configuration& configuration) {
  for (std::size_t index = 0; index < program.reductions.size(); ++index) {
    const ReductionSpec& spec = program.reductions[index];
    if (!can_depend_on_regrids(program, spec)) continue;
    configuration[get_allowance_key(index)] =
        program.is_adaptive() ? fmt::to_string(count_allowance_steps(spec)) : kStaticMeshAllowance;
  }
}

InheritedReductions::InheritedReductions(const Program& program, const Configuration& former) {
  const StoredIndices former_indices = find_stored_indices(former, "amr.reduction.");
  for (std::size_t index = 0; index < program.reductions.size(); ++index) {
    const ReductionSpec& spec = program.reductions[index];
    if (!depends_on_regrids(program, spec) || !former_indices.contains(spec.name)) continue;
    // A source that records no allowance counts as adaptive, with the options of `spec`.
    Match match{index, former_indices.at(spec.name), count_allowance_steps(spec)};
    RegridSchedule schedule = parse_regrid_schedule(former);
    if (const auto entry = former.find(get_allowance_key(match.former_index)); entry != former.end()) {
      if (entry->second == kStaticMeshAllowance) {
        schedule = {};
      } else {
        match.allowance_step_count = std::stoi(entry->second);
      }
    }
    if (schedule != program.get_regrid_schedule() || match.allowance_step_count != count_allowance_steps(spec)) {
      source_schedule_ = schedule;
    }
    matches_.push_back(match);
  }
}

void InheritedReductions::convert_descriptor(const Descriptor& stored, Descriptor& descriptor) const {
  for (const Match& match : matches_) {
    ReductionRound& round = descriptor.reduction_rounds[match.index];
    // The source may itself have started with --from less than `lag` steps ago.
    round = stored.reduction_rounds.at(match.former_index);
    if (source_schedule_) round.latest = 1 + match.allowance_step_count;
  }
  if (!source_schedule_) return;
  descriptor.header.cursor = {.has_source_schedule = 1,
                              .iterations = {source_schedule_->interval, source_schedule_->setup_step_count}};
}

void plan_inherited_reductions(PatchStage& stage) {
  const Program& program = stage.program;
  const Cursor cursor = std::exchange(stage.get_cursor(), {});
  const RegridSchedule source{cursor.iterations[0], cursor.iterations[1]};
  for (std::size_t index = 0; index < program.reductions.size(); ++index) {
    ReductionRound& round = stage.descriptor.reduction_rounds[index];
    if (round.latest == 0) continue;
    const int allowance_step_count = static_cast<int>(round.latest) - 1;
    const int lag = program.reductions[index].lag;
    ReductionRound planned{};
    for (int offset = 0; offset < lag; ++offset) {
      if (std::cmp_less_equal(stage.step.value + offset, lag)) continue;
      const Step lagged_step = stage.step + offset - lag;
      const int regrid_count = source.count_regrids(lagged_step, lag - offset) +
                               program.get_regrid_schedule().count_regrids(stage.step, offset);
      const int unplanned_count = round.count_unplanned_regrids(offset) +
                                  std::max(regrid_count - source.count_regrids(lagged_step, allowance_step_count), 0);
      planned.unplanned_regrids |= std::min(unplanned_count, program.topology.get_options().max_level)
                                   << ReductionRound::kBitsPerStep * offset;
    }
    round = planned;
  }
}

}  // namespace nudge::mesh
