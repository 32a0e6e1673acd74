! One leapfrog step of the wave equation on a block of n^3 cells with one layer of ghost cells.
! The velocity is the change of the height per step.
subroutine advance_wave(n, courant_number, height, velocity, new_height, new_velocity) bind(c)
  use iso_c_binding, only: c_double, c_int
  implicit none
  integer(c_int), value :: n
  real(c_double), value :: courant_number
  real(c_double), intent(in) :: height(0:n+1, 0:n+1, 0:n+1), velocity(n, n, n)
  real(c_double), intent(out) :: new_height(n, n, n), new_velocity(n, n, n)
  integer :: i, j, k
  do k = 1, n
    do j = 1, n
      do i = 1, n
        new_velocity(i, j, k) = velocity(i, j, k) + courant_number**2 * ( &
            height(i-1, j, k) + height(i+1, j, k) + height(i, j-1, k) + height(i, j+1, k) + &
            height(i, j, k-1) + height(i, j, k+1) - 6 * height(i, j, k))
        new_height(i, j, k) = height(i, j, k) + new_velocity(i, j, k)
      end do
    end do
  end do
end subroutine
