// The functions of nudge/nudge.h that forward to a method of nudge/core.h.
#include "c_api/handles.h"

using nudge::c_api::convert_enum;
using nudge::c_api::from_handle;
using nudge::c_api::to_handle;
using nudge::c_api::to_input;
using nudge::c_api::to_output;

void nudge_add_task(nudge_builder* builder, uint32_t kernel, uint64_t argument, nudge_task_kind kind) {
  from_handle(builder).add_task(kernel, argument, convert_enum(kind));
}
void nudge_declare_read(nudge_builder* builder, uint32_t block, uint64_t offset, uint64_t size_bytes) {
  from_handle(builder).reads(block, {offset, size_bytes});
}
void nudge_declare_write(nudge_builder* builder, uint32_t block, uint64_t offset, uint64_t size_bytes) {
  from_handle(builder).writes(block, {offset, size_bytes});
}
void nudge_declare_disjoint_write(nudge_builder* builder, uint32_t block, uint64_t offset, uint64_t size_bytes) {
  from_handle(builder).writes_disjoint(block, {offset, size_bytes});
}
void nudge_declare_receive(nudge_builder* builder, uint64_t source_id, uint64_t tag) {
  from_handle(builder).receives({source_id}, tag);
}
void nudge_declare_send(nudge_builder* builder, uint64_t destination_id, uint64_t tag) {
  from_handle(builder).sends({destination_id}, tag);
}
void nudge_declare_send_to_merge_target(nudge_builder* builder, uint64_t merge_target_id, uint64_t tag) {
  from_handle(builder).sends_to_merge_target({merge_target_id}, tag);
}
void nudge_declare_await(nudge_builder* builder, uint64_t step, uint64_t round) {
  from_handle(builder).awaits({{step}, round});
}
void nudge_declare_contribution(nudge_builder* builder, uint64_t round, nudge_operator op, nudge_lifetime lifetime) {
  from_handle(builder).contributes(round, convert_enum(op), convert_enum(lifetime));
}
void nudge_allocate_scratch(nudge_builder* builder, uint32_t block, uint64_t size_bytes) {
  from_handle(builder).allocate_scratch(block, size_bytes);
}

nudge_input nudge_read_block(const nudge_task* task, uint32_t block, uint64_t offset, uint64_t size_bytes) {
  return to_input(from_handle(task).read_block(block, {offset, size_bytes}));
}
nudge_output nudge_write_block(nudge_task* task, uint32_t block, uint64_t offset, uint64_t size_bytes) {
  return to_output(from_handle(task).write_block(block, {offset, size_bytes}));
}
nudge_output nudge_resize_block(nudge_task* task, uint32_t block, uint64_t size_bytes, nudge_lifetime lifetime) {
  return to_output(from_handle(task).resize_block(block, size_bytes, convert_enum(lifetime)));
}
nudge_input nudge_receive_message(const nudge_task* task, uint64_t source_id, uint64_t tag) {
  return to_input(from_handle(task).receive({source_id}, tag));
}
nudge_output nudge_send_message(nudge_task* task, uint64_t destination_id, uint64_t tag, uint64_t size_bytes) {
  return to_output(from_handle(task).send({destination_id}, tag, size_bytes));
}
nudge_input nudge_get_reduction(const nudge_task* task, uint64_t step, uint64_t round) {
  return to_input(std::as_bytes(from_handle(task).get_reduction({{step}, round})));
}
void nudge_contribute_values(nudge_task* task, uint64_t round, const double* values, uint64_t value_count) {
  from_handle(task).contribute(round, {values, value_count});
}

void nudge_set_descriptor(nudge_patch* patch, const void* descriptor, uint64_t size_bytes) {
  from_handle(patch).set_descriptor({static_cast<const std::byte*>(descriptor), size_bytes});
}
nudge_input nudge_read_patch_block(const nudge_patch* patch, uint32_t block) {
  return to_input(from_handle(patch).read_block(block));
}
nudge_output nudge_write_patch_block(nudge_patch* patch, uint32_t block, uint64_t offset, uint64_t size_bytes) {
  return to_output(from_handle(patch).write_block(block, {offset, size_bytes}));
}
nudge_output nudge_resize_patch_block(nudge_patch* patch, uint32_t block, uint64_t size_bytes,
                                      nudge_lifetime lifetime) {
  return to_output(from_handle(patch).resize_block(block, size_bytes, convert_enum(lifetime)));
}
void nudge_move_patch_block(nudge_patch* patch, uint32_t block, nudge_lifetime lifetime, nudge_patch* source,
                            uint32_t source_block) {
  from_handle(patch).move_block(block, convert_enum(lifetime), from_handle(source), source_block);
}

nudge_patch* nudge_get_patch(nudge_outcome* outcome) { return to_handle(from_handle(outcome).get_patch()); }
nudge_input nudge_get_awaited_reduction(const nudge_outcome* outcome, uint64_t step, uint64_t round) {
  return to_input(std::as_bytes(from_handle(outcome).get_reduction({{step}, round})));
}
void nudge_end_step(nudge_outcome* outcome) { from_handle(outcome).end_step(); }
void nudge_keep_step(nudge_outcome* outcome) { from_handle(outcome).keep_step(); }
void nudge_end_run(nudge_outcome* outcome) { from_handle(outcome).end_run(); }
void nudge_retire_patch(nudge_outcome* outcome) { from_handle(outcome).retire(); }
nudge_patch* nudge_spawn_patch(nudge_outcome* outcome, uint64_t patch_id) {
  return to_handle(from_handle(outcome).spawn({patch_id}));
}
