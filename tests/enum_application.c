/* A C program that passes one integer as an enumeration. The environment variables ENUM_ARGUMENT and ENUM_VALUE select
 * the argument and its value; all other enumerations are 0. The value 1 makes a string argument null. */
#include <nudge/nudge.h>
#include <stdlib.h>
#include <string.h>

static int get_value(const char* argument) {
  const char* selected_argument = getenv("ENUM_ARGUMENT");
  return selected_argument != NULL && strcmp(selected_argument, argument) == 0 ? atoi(getenv("ENUM_VALUE")) : 0;
}

static const char* get_string(const char* argument) { return get_value(argument) ? NULL : "text"; }

static void initialize_patch(void* user_data, uint64_t id, nudge_patch* patch) {
  nudge_resize_patch_block(patch, 0, 8, get_value("resize_patch_block"));
}

static void build_stage(void* user_data, const nudge_stage* stage, nudge_builder* builder) {
  nudge_add_task(builder, 0, 0, get_value("add_task"));
  nudge_declare_write(builder, 1, 0, NUDGE_WHOLE_BLOCK);
  nudge_declare_contribution(builder, 0, get_value("contribution_operator"), get_value("contribution_lifetime"));
}

static void run_task(void* user_data, const nudge_stage* stage, uint32_t kernel, uint64_t argument, nudge_task* task) {
  nudge_resize_block(task, 1, 8, get_value("resize_block"));
}

static void finish_stage(void* user_data, const nudge_stage* stage, nudge_outcome* outcome) {
  nudge_move_patch_block(nudge_get_patch(outcome), 0, get_value("move_patch_block"), nudge_get_patch(outcome), 1);
  nudge_end_step(outcome);
}

static void create_application(const nudge_options* options, nudge_setup* setup, nudge_application* application) {
  if (get_value("error_message")) nudge_raise_error(NULL);
  nudge_add_configuration(setup, get_string("configuration_name"), get_string("configuration_value"));
  nudge_set_kernel_name(setup, 0, get_string("kernel_name"));
  if (get_value("override_key")) nudge_find_override(options, NULL);
  application->step_count = 2;
  application->initial_patch_count = 3;
  application->initialize_patch = initialize_patch;
  application->build_stage = build_stage;
  application->run_task = run_task;
  application->finish_stage = finish_stage;
}

int main(int argc, char** argv) { return nudge_run_main(argc, argv, create_application); }
