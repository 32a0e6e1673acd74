/* A ring of patches that calls every function of the C API. ring.f90 is the same program in Fortran.
 *
 * A ring patch's next value is the sum of its left neighbor's value, that of the child that it spawned last step,
 * and the global maximum. A child sends its value to its parent and retires. The workload path "undeclared"
 * plants an undeclared access, and "invalid" is refused. */
#include <nudge/nudge.h>
#include <stddef.h>
#include <string.h>

enum { kRingSize = 6, kIdStride = 3, kIdCount = kRingSize * kIdStride };
enum { kValue, kScratch, kNextValue };
enum { kSend, kGather, kUpdate, kRetire };

static double get_double(nudge_input input) { return *(const double*)input.data; }
static void set_double(nudge_output output, double value) { *(double*)output.data = value; }

static uint64_t get_left_id(uint64_t id) { return (id + kIdCount - kIdStride) % kIdCount; }
static uint64_t get_right_id(uint64_t id) { return (id + kIdStride) % kIdCount; }
static uint64_t get_child_id(uint64_t id, uint64_t step) { return id + 1 + step % 2; }
static int is_child(const nudge_stage* stage) { return stage->descriptor.size_bytes > 0; }
static uint64_t get_parent_id(const nudge_stage* stage) {
  uint64_t id = 0;
  memcpy(&id, stage->descriptor.data, sizeof(id));
  return id;
}

static uint64_t get_initial_patch_id(void* user_data, uint64_t index) { return kIdStride * index; }

static void initialize_patch(void* user_data, uint64_t id, nudge_patch* patch) {
  nudge_resize_patch_block(patch, kValue, 8, NUDGE_LIFETIME_PERSISTENT);
  set_double(nudge_write_patch_block(patch, kValue, 0, 8), (double)id);
}

static void build_stage(void* user_data, const nudge_stage* stage, nudge_builder* builder) {
  const uint64_t id = stage->patch_id;
  nudge_add_task(builder, is_child(stage) ? kRetire : kSend, 0, NUDGE_COMMUNICATION);
  nudge_declare_read(builder, kValue, 0, NUDGE_WHOLE_BLOCK);
  nudge_declare_contribution(builder, 7, NUDGE_MAX, NUDGE_LIFETIME_STEP);
  if (is_child(stage)) {
    nudge_declare_send_to_merge_target(builder, get_parent_id(stage), 5);
    return;
  }
  nudge_declare_send(builder, get_right_id(id), 5);

  nudge_allocate_scratch(builder, kScratch, 16);
  for (uint64_t slot = 0; slot < (stage->step > 1 ? 2 : 1); ++slot) {
    nudge_add_task(builder, kGather, slot, NUDGE_COMPUTE);
    nudge_declare_receive(builder, slot == 0 ? get_left_id(id) : get_child_id(id, stage->step), 5);
    nudge_declare_disjoint_write(builder, kScratch, 8 * slot, 8);
  }
  nudge_add_task(builder, kUpdate, 0, NUDGE_COMPUTE);
  nudge_declare_read(builder, kScratch, 0, 16);
  nudge_declare_write(builder, kNextValue, 0, NUDGE_WHOLE_BLOCK);
  nudge_declare_await(builder, stage->step, 7);
}

static void run_task(void* user_data, const nudge_stage* stage, uint32_t kernel, uint64_t slot, nudge_task* task) {
  const uint64_t id = stage->patch_id;
  if (kernel == kSend || kernel == kRetire) {
    const double value = get_double(nudge_read_block(task, user_data == NULL ? kValue : kScratch, 0, 8));
    set_double(nudge_send_message(task, kernel == kSend ? get_right_id(id) : get_parent_id(stage), 5, 8), value);
    nudge_contribute_values(task, 7, &value, 1);
  } else if (kernel == kGather) {
    const uint64_t source_id = slot == 0 ? get_left_id(id) : get_child_id(id, stage->step);
    set_double(nudge_write_block(task, kScratch, 8 * slot, 8), get_double(nudge_receive_message(task, source_id, 5)));
  } else {
    const double* gathered = nudge_read_block(task, kScratch, 0, 16).data;
    const double maximum = get_double(nudge_get_reduction(task, stage->step, 7));
    set_double(nudge_resize_block(task, kNextValue, 8, NUDGE_LIFETIME_STEP), gathered[0] + gathered[1] + maximum);
  }
}

static int has_marks;

static void finish_stage(void* user_data, const nudge_stage* stage, nudge_outcome* outcome) {
  if (has_marks && stage->step == 2) nudge_keep_step(outcome);
  if (has_marks && stage->step == 7) nudge_end_run(outcome);
  if (is_child(stage)) {
    nudge_retire_patch(outcome);
    return;
  }
  nudge_patch* patch = nudge_get_patch(outcome);
  nudge_patch* child = nudge_spawn_patch(outcome, get_child_id(stage->patch_id, stage->step + 1));
  const double maximum = get_double(nudge_get_awaited_reduction(outcome, stage->step, 7));
  const double value = get_double(nudge_read_patch_block(patch, kValue));
  nudge_set_descriptor(child, &stage->patch_id, sizeof(stage->patch_id));
  set_double(nudge_resize_patch_block(child, kValue, 8, NUDGE_LIFETIME_PERSISTENT), value - maximum);
  nudge_move_patch_block(patch, kValue, NUDGE_LIFETIME_PERSISTENT, patch, kNextValue);
  nudge_end_step(outcome);
}

static void create_application(const nudge_options* options, nudge_setup* setup, nudge_application* application) {
  if (strcmp(options->workload_path, "invalid") == 0) nudge_raise_error("the workload is invalid");
  nudge_add_configuration(setup, "ring_size", "6");
  const char* marks = nudge_find_override(options, "marks");
  has_marks = marks != NULL && strcmp(marks, "on") == 0;
  nudge_set_kernel_name(setup, kSend, "send_value");
  static int planted_fault;
  *application =
      (nudge_application){.user_data = strcmp(options->workload_path, "undeclared") == 0 ? &planted_fault : NULL,
                          .step_count = 10,
                          .initial_patch_count = kRingSize,
                          .get_initial_patch_id = get_initial_patch_id,
                          .initialize_patch = initialize_patch,
                          .build_stage = build_stage,
                          .run_task = run_task,
                          .finish_stage = finish_stage};
}

int main(int argc, char** argv) { return nudge_run_main(argc, argv, create_application); }
