#include "mesh/inherited_reductions.h"

#include <algorithm>
#include <string>

#include "mesh/patch_stage.h"

namespace nudge::mesh {
namespace {

/// The regrid_allowance of a program without a refinement criterion.
constexpr const char* kStaticMeshAllowance = "static mesh";
/// The allowance of a source that records none.
constexpr int kUnknownAllowance = kMaxReductionLag + 1;

std::string get_exponent_key(std::size_t index) { return fmt::format("amr.reduction.{}.cell_size_exponent", index); }

std::string get_allowance_key(std::size_t index) { return fmt::format("amr.reduction.{}.regrid_allowance", index); }

/// A later program may await it with a lag, whatever its options are here.
bool can_depend_on_regrids(const Program& program, const ReductionSpec& spec) {
  return program.topology.get_options().max_level > 0 && spec.op != ReductionOperator::kSum;
}

bool depends_on_regrids(const Program& program, const ReductionSpec& spec) {
  return can_depend_on_regrids(program, spec) && spec.lag > 0 && spec.cell_size_exponent != 0;
}

int count_allowance_steps(const ReductionOptions& options) {
  return options.cell_size_exponent.value_or(0) != 0 ? options.lag : 0;
}

/// The number of steps for whose regrids the source has scaled its results as `spec` would, or kUnknownAllowance.
int find_source_allowance(const ReductionSpec& spec, const Configuration& former, std::size_t former_index) {
  const auto allowance = former.find(get_allowance_key(former_index));
  const auto exponent = former.find(get_exponent_key(former_index));
  if (allowance != former.end() && allowance->second == kStaticMeshAllowance) return count_allowance_steps(spec);
  const ReductionOptions& source = spec.source_options ? *spec.source_options : spec;
  int step_count = count_allowance_steps(source);
  if (allowance != former.end()) {
    step_count = std::stoi(allowance->second);
  } else if (!spec.source_options) {
    // Without an exponent, a result is computed again after any regrid, which is right for every source.
    return spec.cell_size_exponent ? kUnknownAllowance : 0;
  }
  const std::optional<int> source_exponent =
      exponent != former.end() ? std::stoi(exponent->second) : source.cell_size_exponent;
  // A result that was scaled with another exponent is only stricter than an unscaled one.
  return spec.cell_size_exponent && source_exponent != spec.cell_size_exponent ? 0 : step_count;
}

[[noreturn]] void throw_unknown_allowance(const ReductionSpec& spec, Step lagged_step) {
  throw Error(fmt::format(
      "the source of --from does not record the lag and cell_size_exponent of reduction '{}', so its result of step {} "
      "may not allow for the regrid that follows it; pass the source's options to set_source_options, or choose a "
      "--from-step with no regrid within the lag",
      spec.name, lagged_step.value));
}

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
    if (const int exponent = spec.cell_size_exponent.value_or(0); exponent != 0)
      configuration[get_exponent_key(index)] = fmt::to_string(exponent);
  }
}

InheritedReductions::InheritedReductions(const Program& program, const Configuration& former) {
  const StoredIndices former_indices = find_stored_indices(former, "amr.reduction.");
  for (std::size_t index = 0; index < program.reductions.size(); ++index) {
    const ReductionSpec& spec = program.reductions[index];
    if (!depends_on_regrids(program, spec) || !former_indices.contains(spec.name)) continue;
    const std::size_t former_index = former_indices.at(spec.name);
    const Match match{index, former_index, find_source_allowance(spec, former, former_index)};
    const auto entry = former.find(get_allowance_key(former_index));
    const bool is_static = entry != former.end() && entry->second == kStaticMeshAllowance;
    const RegridSchedule schedule = is_static ? RegridSchedule{} : parse_regrid_schedule(former);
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

void forbid_setup_step(Cursor& cursor) {
  cursor.has_source_schedule = 1;
  cursor.attempt = 1;
}

void plan_inherited_reductions(PatchStage& stage) {
  const Program& program = stage.program;
  const Cursor cursor = std::exchange(stage.get_cursor(), {});
  if (cursor.attempt != 0 && stage.is_setup_step()) {
    throw Error(fmt::format(
        "the steps up to max_level = {0} refine the initial state, but the source of --from has started from another "
        "one, so they would mix the two; choose a --from-step of at least {0}, or give the source's import and "
        "refine_initial_state",
        program.count_setup_steps()));
  }
  const RegridSchedule source{cursor.iterations[0], cursor.iterations[1]};
  for (std::size_t index = 0; index < program.reductions.size(); ++index) {
    ReductionRound& round = stage.descriptor.reduction_rounds[index];
    if (round.latest == 0) continue;
    const bool is_unknown = round.latest == 1 + kUnknownAllowance;
    const int allowance_step_count = is_unknown ? 0 : static_cast<int>(round.latest) - 1;
    const int lag = program.reductions[index].lag;
    ReductionRound planned{};
    for (int offset = 0; offset < lag; ++offset) {
      if (std::cmp_less_equal(stage.step.value + offset, lag)) continue;
      const Step lagged_step = stage.step + offset - lag;
      const int regrid_count = source.count_regrids(lagged_step, lag - offset) +
                               program.get_regrid_schedule().count_regrids(stage.step, offset);
      if (is_unknown && source.count_regrids(lagged_step, lag) > 0)
        throw_unknown_allowance(program.reductions[index], lagged_step);
      const int unplanned_count = round.count_unplanned_regrids(offset) +
                                  std::max(regrid_count - source.count_regrids(lagged_step, allowance_step_count), 0);
      planned.unplanned_regrids |= std::min(unplanned_count, program.topology.get_options().max_level)
                                   << ReductionRound::kBitsPerStep * offset;
    }
    round = planned;
  }
}

}  // namespace nudge::mesh
