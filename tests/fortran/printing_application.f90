! Each task prints a block that it has not declared. It reads that in the print statement, or with
! `--set read_position=before`, ahead of it.
module printing_callbacks
  use nudge
  implicit none
  logical :: reads_before_print

contains

  subroutine initialize_patch(user_data, patch_id, patch) bind(c)
    type(c_ptr), value :: user_data, patch
    integer(c_int64_t), value :: patch_id
  end subroutine

  subroutine build_stage(user_data, stage, builder) bind(c)
    type(c_ptr), value :: user_data, builder
    type(nudge_stage), intent(in) :: stage
    call nudge_add_task(builder, 0_c_int32_t, 0_c_int64_t, NUDGE_COMPUTE)
  end subroutine

  subroutine run_task(user_data, stage, kernel, argument, task) bind(c)
    type(c_ptr), value :: user_data, task
    type(nudge_stage), intent(in) :: stage
    integer(c_int32_t), value :: kernel
    integer(c_int64_t), value :: argument
    type(nudge_bytes) :: bytes

    if (reads_before_print) bytes = nudge_read_block(task, 5_c_int32_t, 0_c_int64_t, NUDGE_WHOLE_BLOCK)
    print *, nudge_view_doubles(nudge_read_block(task, 5_c_int32_t, 0_c_int64_t, NUDGE_WHOLE_BLOCK))
  end subroutine

  subroutine finish_stage(user_data, stage, outcome) bind(c)
    type(c_ptr), value :: user_data, outcome
    type(nudge_stage), intent(in) :: stage
    call nudge_end_step(outcome)
  end subroutine

  subroutine create_application(options, setup, application) bind(c)
    type(nudge_options), intent(in) :: options
    type(c_ptr), value :: setup
    type(nudge_application), intent(inout) :: application

    reads_before_print = nudge_get_override(options, "read_position", "inside") == "before"
    application%step_count = 2
    application%initial_patch_count = 12
    application%initialize_patch = c_funloc(initialize_patch)
    application%build_stage = c_funloc(build_stage)
    application%run_task = c_funloc(run_task)
    application%finish_stage = c_funloc(finish_stage)
  end subroutine

end module

program printing_application
  use printing_callbacks
  implicit none
  integer :: exit_code

  exit_code = nudge_run_main(create_application)
  print *, "exit code", exit_code
  stop exit_code
end program
