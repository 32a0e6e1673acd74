! The core API for Fortran: the types and functions of nudge/nudge.h, which documents them.
!
! Handles are type(c_ptr). Unsigned integers are signed integers of the same size. Link the CMake target nudge::fortran,
! which compiles this file with the project's compiler and adds -frecursive.
module nudge
  use, intrinsic :: iso_c_binding
  implicit none
  private :: c_find_override, copy_c_string

  integer(c_int64_t), parameter :: NUDGE_WHOLE_BLOCK = -1
  integer(c_int), parameter :: NUDGE_LIFETIME_PERSISTENT = 0, NUDGE_LIFETIME_STEP = 1
  integer(c_int), parameter :: NUDGE_SUM = 0, NUDGE_MIN = 1, NUDGE_MAX = 2
  integer(c_int), parameter :: NUDGE_COMPUTE = 0, NUDGE_COMMUNICATION = 1

  !> Stands for nudge_input, which must not be written, and nudge_output.
  type, bind(c) :: nudge_bytes
    type(c_ptr) :: data
    integer(c_int64_t) :: size_bytes
  end type

  type, bind(c) :: nudge_stage
    integer(c_int64_t) :: patch_id, step
    integer(c_int32_t) :: stage_index
    type(nudge_bytes) :: descriptor
  end type

  type, bind(c) :: nudge_options
    type(c_ptr) :: workload_path
    integer(c_int64_t) :: scale
    real(c_double) :: cost_scale
  end type

  !> Set each callback to the c_funloc of a bind(c) procedure. It takes a nudge_stage by reference and all else by value.
  type, bind(c) :: nudge_application
    type(c_ptr) :: user_data
    integer(c_int64_t) :: step_count, initial_patch_count
    type(c_funptr) :: get_initial_patch_id, initialize_patch, build_stage, run_task, finish_stage, destroy_user_data
  end type

  abstract interface
    subroutine nudge_application_factory(options, setup, application) bind(c)
      import
      type(nudge_options), intent(in) :: options
      type(c_ptr), value :: setup
      type(nudge_application), intent(inout) :: application
    end subroutine
  end interface

  interface
    integer(c_int) function c_run_main(argc, argv, create_application) bind(c, name="nudge_run_main")
      import
      integer(c_int), value :: argc
      type(c_ptr), intent(in) :: argv(*)
      type(c_funptr), value :: create_application
    end function
    subroutine c_raise_error(message) bind(c, name="nudge_raise_error")
      import
      character(kind=c_char), intent(in) :: message(*)
    end subroutine
    subroutine c_add_configuration(setup, name, value) bind(c, name="nudge_add_configuration")
      import
      type(c_ptr), value :: setup
      character(kind=c_char), intent(in) :: name(*), value(*)
    end subroutine
    function c_find_override(options, key) result(value) bind(c, name="nudge_find_override")
      import
      type(nudge_options), intent(in) :: options
      character(kind=c_char), intent(in) :: key(*)
      type(c_ptr) :: value
    end function
    subroutine c_set_kernel_name(setup, kernel, name) bind(c, name="nudge_set_kernel_name")
      import
      type(c_ptr), value :: setup
      integer(c_int32_t), value :: kernel
      character(kind=c_char), intent(in) :: name(*)
    end subroutine

    subroutine nudge_add_task(builder, kernel, argument, kind) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int32_t), value :: kernel
      integer(c_int64_t), value :: argument
      integer(c_int), value :: kind
    end subroutine
    subroutine nudge_declare_read(builder, block, offset, size_bytes) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: offset, size_bytes
    end subroutine
    subroutine nudge_declare_write(builder, block, offset, size_bytes) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: offset, size_bytes
    end subroutine
    subroutine nudge_declare_disjoint_write(builder, block, offset, size_bytes) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: offset, size_bytes
    end subroutine
    subroutine nudge_declare_receive(builder, source_id, tag) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int64_t), value :: source_id, tag
    end subroutine
    subroutine nudge_declare_send(builder, destination_id, tag) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int64_t), value :: destination_id, tag
    end subroutine
    subroutine nudge_declare_send_to_merge_target(builder, merge_target_id, tag) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int64_t), value :: merge_target_id, tag
    end subroutine
    subroutine nudge_declare_await(builder, step, round) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int64_t), value :: step, round
    end subroutine
    subroutine nudge_declare_contribution(builder, round, op, lifetime) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int64_t), value :: round
      integer(c_int), value :: op, lifetime
    end subroutine
    subroutine nudge_allocate_scratch(builder, block, size_bytes) bind(c)
      import
      type(c_ptr), value :: builder
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: size_bytes
    end subroutine
    type(nudge_bytes) function nudge_read_block(task, block, offset, size_bytes) bind(c)
      import
      type(c_ptr), value :: task
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: offset, size_bytes
    end function
    type(nudge_bytes) function nudge_write_block(task, block, offset, size_bytes) bind(c)
      import
      type(c_ptr), value :: task
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: offset, size_bytes
    end function
    type(nudge_bytes) function nudge_resize_block(task, block, size_bytes, lifetime) bind(c)
      import
      type(c_ptr), value :: task
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: size_bytes
      integer(c_int), value :: lifetime
    end function
    type(nudge_bytes) function nudge_receive_message(task, source_id, tag) bind(c)
      import
      type(c_ptr), value :: task
      integer(c_int64_t), value :: source_id, tag
    end function
    type(nudge_bytes) function nudge_send_message(task, destination_id, tag, size_bytes) bind(c)
      import
      type(c_ptr), value :: task
      integer(c_int64_t), value :: destination_id, tag, size_bytes
    end function
    type(nudge_bytes) function nudge_get_reduction(task, step, round) bind(c)
      import
      type(c_ptr), value :: task
      integer(c_int64_t), value :: step, round
    end function
    subroutine nudge_contribute_values(task, round, values, value_count) bind(c)
      import
      type(c_ptr), value :: task
      integer(c_int64_t), value :: round, value_count
      real(c_double), intent(in) :: values(*)
    end subroutine
    subroutine nudge_set_descriptor(patch, descriptor, size_bytes) bind(c)
      import
      type(c_ptr), value :: patch, descriptor
      integer(c_int64_t), value :: size_bytes
    end subroutine
    type(nudge_bytes) function nudge_read_patch_block(patch, block) bind(c)
      import
      type(c_ptr), value :: patch
      integer(c_int32_t), value :: block
    end function
    type(nudge_bytes) function nudge_write_patch_block(patch, block, offset, size_bytes) bind(c)
      import
      type(c_ptr), value :: patch
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: offset, size_bytes
    end function
    type(nudge_bytes) function nudge_resize_patch_block(patch, block, size_bytes, lifetime) bind(c)
      import
      type(c_ptr), value :: patch
      integer(c_int32_t), value :: block
      integer(c_int64_t), value :: size_bytes
      integer(c_int), value :: lifetime
    end function
    subroutine nudge_move_patch_block(patch, block, lifetime, source, source_block) bind(c)
      import
      type(c_ptr), value :: patch, source
      integer(c_int32_t), value :: block, source_block
      integer(c_int), value :: lifetime
    end subroutine
    type(c_ptr) function nudge_get_patch(outcome) bind(c)
      import
      type(c_ptr), value :: outcome
    end function
    type(nudge_bytes) function nudge_get_awaited_reduction(outcome, step, round) bind(c)
      import
      type(c_ptr), value :: outcome
      integer(c_int64_t), value :: step, round
    end function
    subroutine nudge_end_step(outcome) bind(c)
      import
      type(c_ptr), value :: outcome
    end subroutine
    subroutine nudge_keep_step(outcome) bind(c)
      import
      type(c_ptr), value :: outcome
    end subroutine
    subroutine nudge_end_run(outcome) bind(c)
      import
      type(c_ptr), value :: outcome
    end subroutine
    subroutine nudge_retire_patch(outcome) bind(c)
      import
      type(c_ptr), value :: outcome
    end subroutine
    type(c_ptr) function nudge_spawn_patch(outcome, patch_id) bind(c)
      import
      type(c_ptr), value :: outcome
      integer(c_int64_t), value :: patch_id
    end function
  end interface

contains

  !> Passes the program's command line to the runtime, and returns the exit code.
  integer function nudge_run_main(create_application)
    procedure(nudge_application_factory) :: create_application
    type :: c_string
      character(kind=c_char, len=:), allocatable :: text
    end type
    type(c_string), allocatable, target :: arguments(:)
    type(c_ptr), allocatable :: argv(:)
    integer :: argument_count, argument_index, length

    argument_count = command_argument_count()
    allocate (arguments(0:argument_count), argv(0:argument_count + 1))
    argv = c_null_ptr
    do argument_index = 0, argument_count
      call get_command_argument(argument_index, length=length)
      arguments(argument_index)%text = repeat(" ", length)//c_null_char
      call get_command_argument(argument_index, arguments(argument_index)%text(1:length))
      argv(argument_index) = c_loc(arguments(argument_index)%text)
    end do
    nudge_run_main = c_run_main(int(argument_count + 1, c_int), argv, c_funloc(create_application))
  end function

  subroutine nudge_raise_error(message)
    character(*), intent(in) :: message
    call c_raise_error(trim(message)//c_null_char)
  end subroutine

  subroutine nudge_add_configuration(setup, name, value)
    type(c_ptr), intent(in) :: setup
    character(*), intent(in) :: name, value
    call c_add_configuration(setup, trim(name)//c_null_char, trim(value)//c_null_char)
  end subroutine

  subroutine nudge_set_kernel_name(setup, kernel, name)
    type(c_ptr), intent(in) :: setup
    integer(c_int32_t), intent(in) :: kernel
    character(*), intent(in) :: name
    call c_set_kernel_name(setup, kernel, trim(name)//c_null_char)
  end subroutine

  function nudge_get_workload_path(options) result(path)
    type(nudge_options), intent(in) :: options
    character(:), allocatable :: path
    path = copy_c_string(options%workload_path)
  end function

  !> Returns the VALUE of `--set key=VALUE`, or `default_value`.
  function nudge_get_override(options, key, default_value) result(value)
    type(nudge_options), intent(in) :: options
    character(*), intent(in) :: key, default_value
    character(:), allocatable :: value
    type(c_ptr) :: address

    address = c_find_override(options, trim(key)//c_null_char)
    value = default_value
    if (c_associated(address)) value = copy_c_string(address)
  end function

  function copy_c_string(address) result(text)
    type(c_ptr), intent(in) :: address
    character(:), allocatable :: text
    character(kind=c_char), pointer :: characters(:)
    integer :: length

    call c_f_pointer(address, characters, [huge(length)])
    length = 0
    do while (characters(length + 1) /= c_null_char)
      length = length + 1
    end do
    text = transfer(characters(1:length), repeat(" ", length))
  end function

  !> Returns the bytes as an array, without copying. For other types and shapes, call c_f_pointer on bytes%data.
  function nudge_view_doubles(bytes) result(values)
    type(nudge_bytes), intent(in) :: bytes
    real(c_double), pointer, contiguous :: values(:)
    real(c_double), target, save :: empty_array(0)

    values => empty_array
    if (bytes%size_bytes > 0) call c_f_pointer(bytes%data, values, [bytes%size_bytes/c_sizeof(0.0_c_double)])
  end function

end module
