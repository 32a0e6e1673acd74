/* The core API for C, and for other languages through C. Each function is the method of nudge/core.h that its comment
 * or its name gives, with the same contract.
 *
 * No function returns an error. One that fails, such as an undeclared access, unwinds the stack through the callback
 * and stops the run with the cause. So callbacks need unwind tables, which compilers emit by default on x86-64 and
 * AArch64 Linux. */
#pragma once

#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(readability-identifier-naming): C has no namespaces. */

/* As the size of a range: up to the end of the block. */
#define NUDGE_WHOLE_BLOCK UINT64_MAX

typedef enum nudge_lifetime { NUDGE_LIFETIME_PERSISTENT, NUDGE_LIFETIME_STEP } nudge_lifetime;
typedef enum nudge_operator { NUDGE_SUM, NUDGE_MIN, NUDGE_MAX } nudge_operator;
typedef enum nudge_task_kind { NUDGE_COMPUTE, NUDGE_COMMUNICATION } nudge_task_kind;

/* Handles that are valid until the callback returns. */
typedef struct nudge_setup nudge_setup;
typedef struct nudge_builder nudge_builder; /* StageBuilder */
typedef struct nudge_task nudge_task;       /* TaskContext */
typedef struct nudge_patch nudge_patch;     /* PatchEditor */
typedef struct nudge_outcome nudge_outcome; /* StageOutcome */

typedef struct nudge_input {
  const void* data;
  uint64_t size_bytes;
} nudge_input;

typedef struct nudge_output {
  void* data;
  uint64_t size_bytes;
} nudge_output;

typedef struct nudge_stage {
  uint64_t patch_id;
  uint64_t step;
  uint32_t stage_index;
  nudge_input descriptor;
} nudge_stage;

typedef struct nudge_options {
  const char* workload_path; /* Empty if none was given. */
  uint64_t scale;
  double cost_scale;
} nudge_options;

/* Callbacks run concurrently, and must treat `user_data` as read-only. */
typedef struct nudge_application {
  void* user_data;
  uint64_t step_count;
  uint64_t initial_patch_count;
  uint64_t (*get_initial_patch_id)(void* user_data, uint64_t index); /* If null, the id is the index. */
  void (*initialize_patch)(void* user_data, uint64_t patch_id, nudge_patch* patch);
  void (*build_stage)(void* user_data, const nudge_stage* stage, nudge_builder* builder);
  void (*run_task)(void* user_data, const nudge_stage* stage, uint32_t kernel, uint64_t argument, nudge_task* task);
  void (*finish_stage)(void* user_data, const nudge_stage* stage, nudge_outcome* outcome);
  void (*destroy_user_data)(void* user_data); /* May be null. */
} nudge_application;

/* Fills `application`, which starts as zero. May be called several times in one process. */
typedef void (*nudge_application_factory)(const nudge_options* options, nudge_setup* setup,
                                          nudge_application* application);

/* NOLINTEND(readability-identifier-naming) */

/* Parses the command line, runs the subcommand and returns the exit code. */
int nudge_run_main(int argc, char** argv, nudge_application_factory create_application);
/* Stops the run with `message`. Only for callbacks. Does not return. */
void nudge_raise_error(const char* message);

/* Records a setting that affects the output. Both functions copy their strings. */
void nudge_add_configuration(nudge_setup* setup, const char* name, const char* value);
void nudge_set_kernel_name(nudge_setup* setup, uint32_t kernel, const char* name);
/* The VALUE of `--set key=VALUE`, or null. Only for the factory, which must ask for every key that --set names. */
const char* nudge_find_override(const nudge_options* options, const char* key);

void nudge_add_task(nudge_builder* builder, uint32_t kernel, uint64_t argument, nudge_task_kind kind);
void nudge_declare_read(nudge_builder* builder, uint32_t block, uint64_t offset, uint64_t size_bytes);
void nudge_declare_write(nudge_builder* builder, uint32_t block, uint64_t offset, uint64_t size_bytes);
void nudge_declare_disjoint_write(nudge_builder* builder, uint32_t block, uint64_t offset, uint64_t size_bytes);
void nudge_declare_receive(nudge_builder* builder, uint64_t source_id, uint64_t tag);
void nudge_declare_send(nudge_builder* builder, uint64_t destination_id, uint64_t tag);
void nudge_declare_send_to_merge_target(nudge_builder* builder, uint64_t merge_target_id, uint64_t tag);
void nudge_declare_await(nudge_builder* builder, uint64_t step, uint64_t round);
void nudge_declare_contribution(nudge_builder* builder, uint64_t round, nudge_operator op, nudge_lifetime lifetime);
void nudge_allocate_scratch(nudge_builder* builder, uint32_t block, uint64_t size_bytes);

nudge_input nudge_read_block(const nudge_task* task, uint32_t block, uint64_t offset, uint64_t size_bytes);
nudge_output nudge_write_block(nudge_task* task, uint32_t block, uint64_t offset, uint64_t size_bytes);
nudge_output nudge_resize_block(nudge_task* task, uint32_t block, uint64_t size_bytes, nudge_lifetime lifetime);
nudge_input nudge_receive_message(const nudge_task* task, uint64_t source_id, uint64_t tag);
nudge_output nudge_send_message(nudge_task* task, uint64_t destination_id, uint64_t tag, uint64_t size_bytes);
/* The data is an array of double. */
nudge_input nudge_get_reduction(const nudge_task* task, uint64_t step, uint64_t round);
void nudge_contribute_values(nudge_task* task, uint64_t round, const double* values, uint64_t value_count);

void nudge_set_descriptor(nudge_patch* patch, const void* descriptor, uint64_t size_bytes);
nudge_input nudge_read_patch_block(const nudge_patch* patch, uint32_t block);
nudge_output nudge_write_patch_block(nudge_patch* patch, uint32_t block, uint64_t offset, uint64_t size_bytes);
nudge_output nudge_resize_patch_block(nudge_patch* patch, uint32_t block, uint64_t size_bytes, nudge_lifetime lifetime);
void nudge_move_patch_block(nudge_patch* patch, uint32_t block, nudge_lifetime lifetime, nudge_patch* source,
                            uint32_t source_block);

nudge_patch* nudge_get_patch(nudge_outcome* outcome);
/* StageOutcome::get_reduction. The data is an array of double. */
nudge_input nudge_get_awaited_reduction(const nudge_outcome* outcome, uint64_t step, uint64_t round);
void nudge_end_step(nudge_outcome* outcome);
void nudge_keep_step(nudge_outcome* outcome);
void nudge_end_run(nudge_outcome* outcome);
void nudge_retire_patch(nudge_outcome* outcome);
nudge_patch* nudge_spawn_patch(nudge_outcome* outcome, uint64_t patch_id);

#ifdef __cplusplus
}
#endif
