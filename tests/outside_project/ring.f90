! The program of ring.c in Fortran. It calls every procedure of the module, and must give the same digests.
module ring
  use nudge
  implicit none

  integer, parameter :: i8 = c_int64_t
  integer(i8), parameter :: ring_size = 6, id_stride = 3, id_count = ring_size*id_stride, tag = 5, round = 7
  integer, parameter :: value_block = 0, scratch_block = 1, next_value_block = 2
  integer, parameter :: send_kernel = 0, gather_kernel = 1, update_kernel = 2, retire_kernel = 3
  integer, target :: planted_fault
  logical :: has_marks

contains

  real(c_double) function get_double(bytes)
    type(nudge_bytes), intent(in) :: bytes
    real(c_double), pointer :: values(:)
    values => nudge_view_doubles(bytes)
    get_double = values(1)
  end function

  subroutine set_double(bytes, value)
    type(nudge_bytes), intent(in) :: bytes
    real(c_double), intent(in) :: value
    real(c_double), pointer :: values(:)
    values => nudge_view_doubles(bytes)
    values(1) = value
  end subroutine

  logical function is_child(stage)
    type(nudge_stage), intent(in) :: stage
    is_child = stage%descriptor%size_bytes > 0
  end function

  integer(i8) function get_destination_id(stage)
    type(nudge_stage), intent(in) :: stage
    get_destination_id = modulo(stage%patch_id + id_stride, id_count)
    if (is_child(stage)) get_destination_id = transfer(get_double(stage%descriptor), 0_i8)
  end function

  integer(i8) function get_source_id(stage, slot)
    type(nudge_stage), intent(in) :: stage
    integer(i8), intent(in) :: slot
    get_source_id = modulo(stage%patch_id - id_stride, id_count)
    if (slot == 1) get_source_id = stage%patch_id + 1 + modulo(stage%step, 2_i8)
  end function

  integer(i8) function get_initial_patch_id(user_data, patch_index) bind(c)
    type(c_ptr), value :: user_data
    integer(i8), value :: patch_index
    get_initial_patch_id = id_stride*patch_index
  end function

  subroutine initialize_patch(user_data, patch_id, patch) bind(c)
    type(c_ptr), value :: user_data, patch
    integer(i8), value :: patch_id
    call set_double(nudge_resize_patch_block(patch, value_block, 8_i8, NUDGE_LIFETIME_PERSISTENT), -1d0)
    call set_double(nudge_write_patch_block(patch, value_block, 0_i8, 8_i8), real(patch_id, c_double))
  end subroutine

  subroutine build_stage(user_data, stage, builder) bind(c)
    type(c_ptr), value :: user_data, builder
    type(nudge_stage), intent(in) :: stage
    integer(i8) :: slot

    call nudge_add_task(builder, merge(retire_kernel, send_kernel, is_child(stage)), 0_i8, NUDGE_COMMUNICATION)
    call nudge_declare_read(builder, value_block, 0_i8, NUDGE_WHOLE_BLOCK)
    call nudge_declare_contribution(builder, round, NUDGE_MAX, NUDGE_LIFETIME_STEP)
    if (is_child(stage)) then
      call nudge_declare_send_to_merge_target(builder, get_destination_id(stage), tag)
      return
    end if
    call nudge_declare_send(builder, get_destination_id(stage), tag)

    call nudge_allocate_scratch(builder, scratch_block, 16_i8)
    do slot = 0, min(stage%step - 1, 1_i8)
      call nudge_add_task(builder, gather_kernel, slot, NUDGE_COMPUTE)
      call nudge_declare_receive(builder, get_source_id(stage, slot), tag)
      call nudge_declare_disjoint_write(builder, scratch_block, 8*slot, 8_i8)
    end do
    call nudge_add_task(builder, update_kernel, 0_i8, NUDGE_COMPUTE)
    call nudge_declare_read(builder, scratch_block, 0_i8, 16_i8)
    call nudge_declare_write(builder, next_value_block, 0_i8, NUDGE_WHOLE_BLOCK)
    call nudge_declare_await(builder, stage%step, round)
  end subroutine

  subroutine run_task(user_data, stage, kernel, slot, task) bind(c)
    type(c_ptr), value :: user_data, task
    type(nudge_stage), intent(in) :: stage
    integer(c_int32_t), value :: kernel
    integer(i8), value :: slot
    real(c_double) :: value

    select case (kernel)
    case (send_kernel, retire_kernel)
      value = get_double(nudge_read_block(task, merge(scratch_block, value_block, c_associated(user_data)), 0_i8, 8_i8))
      call set_double(nudge_send_message(task, get_destination_id(stage), tag, 8_i8), value)
      call nudge_contribute_values(task, round, [value], 1_i8)
    case (gather_kernel)
      value = get_double(nudge_receive_message(task, get_source_id(stage, slot), tag))
      call set_double(nudge_write_block(task, scratch_block, 8*slot, 8_i8), value)
    case default
      value = sum(nudge_view_doubles(nudge_read_block(task, scratch_block, 0_i8, 16_i8)))
      value = value + get_double(nudge_get_reduction(task, stage%step, round))
      call set_double(nudge_resize_block(task, next_value_block, 8_i8, NUDGE_LIFETIME_STEP), value)
    end select
  end subroutine

  subroutine finish_stage(user_data, stage, outcome) bind(c)
    type(c_ptr), value :: user_data, outcome
    type(nudge_stage), intent(in), target :: stage
    type(c_ptr) :: patch, child
    real(c_double) :: value

    if (has_marks .and. stage%step == 2) call nudge_keep_step(outcome)
    if (has_marks .and. stage%step == 7) call nudge_end_run(outcome)
    if (is_child(stage)) then
      call nudge_retire_patch(outcome)
      return
    end if
    patch = nudge_get_patch(outcome)
    child = nudge_spawn_patch(outcome, stage%patch_id + 1 + modulo(stage%step + 1, 2_i8))
    value = get_double(nudge_read_patch_block(patch, value_block))
    value = value - get_double(nudge_get_awaited_reduction(outcome, stage%step, round))
    call nudge_set_descriptor(child, c_loc(stage%patch_id), 8_i8)
    call set_double(nudge_resize_patch_block(child, value_block, 8_i8, NUDGE_LIFETIME_PERSISTENT), value)
    call nudge_move_patch_block(patch, value_block, NUDGE_LIFETIME_PERSISTENT, patch, next_value_block)
    call nudge_end_step(outcome)
  end subroutine

  subroutine create_application(options, setup, application) bind(c)
    type(nudge_options), intent(in) :: options
    type(c_ptr), value :: setup
    type(nudge_application), intent(inout) :: application

    if (nudge_get_workload_path(options) == "invalid") call nudge_raise_error("the workload is invalid")
    if (nudge_get_workload_path(options) == "undeclared") application%user_data = c_loc(planted_fault)
    call nudge_add_configuration(setup, "ring_size", "6")
    has_marks = nudge_get_override(options, "marks", "off") == "on"
    call nudge_set_kernel_name(setup, send_kernel, "send_value")
    application%step_count = 10
    application%initial_patch_count = ring_size
    application%get_initial_patch_id = c_funloc(get_initial_patch_id)
    application%initialize_patch = c_funloc(initialize_patch)
    application%build_stage = c_funloc(build_stage)
    application%run_task = c_funloc(run_task)
    application%finish_stage = c_funloc(finish_stage)
  end subroutine

end module

program main
  use ring
  implicit none
  stop nudge_run_main(create_application), quiet=.true.
end program
