#include "mesh/stage_exchange.h"

#include "mesh/component_signs.h"
#include "mesh/flux_update.h"
#include "mesh/kernel_operation.h"

namespace nudge::mesh {
namespace {

/// Sets `values`, which are a copy of `stage`, to twice its increments over `base`, as far as the cells stay valid.
void extrapolate_values(const Topology& topology, const FieldSpec& field, const InputView& base, const InputView& stage,
                        const OutputView& values) {
  if (field.restriction != Restriction::kMean) return;
  const Box unsent_box = field.grow_box(field.owned_box, -get_send_depth(topology, field));
  std::vector<double> components(field.component_count);
  const bool keeps_signs = needs_sign_limits(field);
  ExtrapolationLimiter limiter(field, base, stage);
  field.owned_box.for_each_index([&](const Index& cell) {
    if (unsent_box.contains_index(cell)) return;
    for (int component = 0; component < field.component_count; ++component)
      components[component] = 2 * *stage.get_address(cell, component) - *base.get_address(cell, component);
    if (field.is_admissible && !is_cell_admissible(field, components.data(), 1)) return;
    if (keeps_signs) limiter.limit_cell(cell, components);
    for (int component = 0; component < field.component_count; ++component)
      *values.get_address(cell, component) = components[component];
  });
}

/// Follows the values of the fields through the kernels of a substep.
class BaseTracker {
 public:
  [[nodiscard]] bool is_changed(Field field) const { return contains_handle(changed_fields_, field); }
  [[nodiscard]] std::optional<Field> find_base(Field field) const {
    const auto entry = bases_.find(field.index);
    return entry == bases_.end() ? std::nullopt : entry->second;
  }

  void apply_kernel(const Operation& kernel) {
    // Only a field that is read before it is written is known to be valid at the start of a substep.
    for (const Field field : kernel.accesses.read_fields) {
      if (!is_changed(field)) bases_[field.index] = field;
    }
    if (const std::optional<FluxStage> stage = find_flux_stage(kernel))
      bases_[stage->output.index] = find_base(stage->state);
    for (const Field field : kernel.accesses.written_fields) add_handle(changed_fields_, field);
  }

 private:
  std::vector<Field> changed_fields_;
  std::map<std::uint32_t, std::optional<Field>> bases_;
};

}  // namespace

BlockId reserve_substep_backup(Program& program, Field field) {
  return program.reserve_block(fmt::format("substep backup of field '{}'", program.fields[field.index].name));
}

void average_values(const FieldSpec& field, ConstBytes other, MutableBytes values) {
  if (field.restriction != Restriction::kMean) return;
  const double* next = view_field(field, other).origin;
  for (double& value : view_as<double>(values)) value = 0.5 * (value + *next++);
}

StageExchange::StageExchange(const Operation& kernel, std::vector<Field> fields, std::vector<Field> bases)
    : Operation("send_stage_halos"), kernel_(kernel), bases_(std::move(bases)) {
  accesses.read_fields = std::move(fields);
}

bool StageExchange::has_receivers(const PatchStage& stage) {
  return std::ranges::any_of(stage.get_links(), [&](const Link& link) {
    return link.is_finer() || (link.is_coarser() && stage.get_cursor().substep % 2 == 0);
  });
}

void StageExchange::compile(Program& program) {
  for (std::size_t slot = 0; slot < bases_.size(); ++slot) {
    base_backups_.push_back(reserve_substep_backup(program, bases_[slot]));
    stage_backups_.push_back(
        program.reserve_block(fmt::format("stage backup {} of operation {}", slot, index - scope.repeat_start)));
  }
  task_type_ = program.add_task_type(name, std::bind_front(&StageExchange::send_halos, this));
}

HaloExchange StageExchange::get_exchange(const PatchStage& stage, Receiver receiver) const {
  const MessageChannel channel(kernel_.index, stage.get_cursor().exchange_count,
                               stage.get_substep_time(receiver == kFinerAtMidpoint));
  return {stage, accesses.read_fields, channel,
          select_links(stage, receiver == kCoarser ? &Link::is_coarser : &Link::is_finer)};
}

void StageExchange::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  if (stage.get_cursor().substep % 2 == 0 && select_links(stage, &Link::is_coarser).any())
    declare_send_task(stage, builder, kCoarser);
  if (select_links(stage, &Link::is_finer).any()) declare_send_task(stage, builder, kFinerAtStart);
}

void StageExchange::declare_midpoint_task(const PatchStage& stage, StageBuilder& builder) const {
  declare_send_task(stage, builder, kFinerAtMidpoint);
}

void StageExchange::declare_send_task(const PatchStage& stage, StageBuilder& builder, Receiver receiver) const {
  builder.add_task(task_type_, receiver, TaskKind::kCommunication);
  for (std::size_t slot = 0; slot < bases_.size(); ++slot) {
    const Field field = accesses.read_fields[slot];
    if (receiver == kFinerAtMidpoint) {
      builder.reads(stage_backups_[slot]).reads(get_current_block(bases_[slot]));
    } else {
      builder.reads(get_current_block(field)).reads(base_backups_[slot]);
    }
    if (receiver == kFinerAtStart)
      builder.creates(stage_backups_[slot], stage.program.fields[field.index].get_size_bytes());
  }
  get_exchange(stage, receiver).declare_sends(builder);
}

void StageExchange::send_halos(const PatchStage& stage, TaskContext& task) const {
  const auto receiver = static_cast<Receiver>(task.get_argument());
  const bool is_midpoint = receiver == kFinerAtMidpoint;
  thread_local std::array<std::vector<double>, kMaxFieldCount> buffers;
  std::vector<InputView>& sources = get_source_list();
  for (std::size_t slot = 0; slot < bases_.size(); ++slot) {
    const Field field = accesses.read_fields[slot];
    const FieldSpec& spec = stage.program.fields[field.index];
    const ConstBytes values = task.read_block(is_midpoint ? stage_backups_[slot] : get_current_block(field));
    const ConstBytes base = task.read_block(is_midpoint ? get_current_block(bases_[slot]) : base_backups_[slot]);
    if (receiver == kFinerAtStart)
      std::copy_n(values.data(), values.size(), task.write_block(stage_backups_[slot]).data());
    buffers[slot].assign(view_as<double>(values).begin(), view_as<double>(values).end());
    const MutableBytes scaled = as_writable_bytes(std::span(buffers[slot]));
    // At the midpoint, (B + B_end) / 2 + (Y - B) / 2 is the mean of Y and B_end.
    receiver == kCoarser ? extrapolate_values(stage.program.topology, spec, view_field(spec, base),
                                              view_field(spec, values), view_field(spec, scaled))
                         : average_values(spec, base, scaled);
    sources.push_back(view_field(spec, ConstBytes(scaled)));
  }
  get_exchange(stage, receiver).send_halos(task, sources);
}

std::vector<const StageExchange*> insert_stage_exchanges(const Program& program, OperationList& body) {
  std::vector<const StageExchange*> exchanges;
  BaseTracker tracker;
  for (auto position = body.begin(); position != body.end(); ++position) {
    Operation& kernel = **position;
    // Other operations correct what a kernel has written, or take effect at the end of the substep.
    if (dynamic_cast<const KernelOperation*>(&kernel) == nullptr) continue;
    std::vector<Field> fields, bases;
    for (const Field field : kernel.accesses.halo_fields) {
      if (!tracker.is_changed(field) || field.index >= program.fields.size()) continue;
      if (program.fields[field.index].halo_width == 0) continue;
      const std::optional<Field> base = tracker.find_base(field);
      if (!base) {
        throw Error(fmt::format(
            "kernel '{0}' is inside add_subcycle and reads the ghost cells of '{1}', which an earlier kernel of the "
            "substep writes. Other levels need '{1}' at the start of the substep, but no kernel reads it before that "
            "one; use reads_local, update '{1}' in place or by add_flux_update, or compute it at the substep's end",
            kernel.name, program.fields[field.index].name));
      }
      fields.push_back(field);
      bases.push_back(*base);
    }
    tracker.apply_kernel(kernel);
    if (fields.empty()) continue;
    kernel.has_stage_exchange = true;
    auto exchange = std::make_unique<StageExchange>(kernel, std::move(fields), std::move(bases));
    exchanges.push_back(exchange.get());
    position = body.insert(position, std::move(exchange)) + 1;
  }
  return exchanges;
}

}  // namespace nudge::mesh
