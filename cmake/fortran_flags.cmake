# The flags of each Fortran compiler, by its CMake id. The first puts local arrays on the stack: otherwise the compiler
# makes them static, and concurrent tasks share them. The others turn off contraction into FMA.
set(NUDGE_FORTRAN_COMPILER_IDS GNU Intel IntelLLVM NVHPC PGI Flang LLVMFlang Cray XL NAG Fujitsu)
set(NUDGE_FORTRAN_FLAGS_GNU -frecursive -ffp-contract=off)
set(NUDGE_FORTRAN_FLAGS_Intel -recursive -fp-model=precise -no-fma)
set(NUDGE_FORTRAN_FLAGS_IntelLLVM ${NUDGE_FORTRAN_FLAGS_Intel})
set(NUDGE_FORTRAN_FLAGS_NVHPC -Mrecursive -Kieee -Mnofma)
set(NUDGE_FORTRAN_FLAGS_PGI ${NUDGE_FORTRAN_FLAGS_NVHPC})
set(NUDGE_FORTRAN_FLAGS_Flang -Mrecursive -ffp-contract=off)
# It follows Fortran 2018, in which every procedure is recursive.
set(NUDGE_FORTRAN_FLAGS_LLVMFlang -ffp-contract=off)
set(NUDGE_FORTRAN_FLAGS_Cray -eR -hnofma)
set(NUDGE_FORTRAN_FLAGS_XL -qnosave -qfloat=nomaf)
set(NUDGE_FORTRAN_FLAGS_NAG -recursive -Wc,-ffp-contract=off)
set(NUDGE_FORTRAN_FLAGS_Fujitsu -Kauto,threadsafe -Knofp_contract)

if(CMAKE_Fortran_COMPILER_LOADED AND NOT DEFINED NUDGE_FORTRAN_FLAGS_${CMAKE_Fortran_COMPILER_ID}
   AND NOT NUDGE_FORTRAN_IS_RECURSIVE)
  message(FATAL_ERROR "Nudge does not know the equivalent of -frecursive for the Fortran compiler "
                      "'${CMAKE_Fortran_COMPILER_ID}', and without it concurrent tasks share local arrays. Add it to "
                      "CMAKE_Fortran_FLAGS, and pass -DNUDGE_FORTRAN_IS_RECURSIVE=ON.")
endif()
